package node

import (
	"bytes"
	"crypto/ed25519"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
)

func keyOf(name string) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed([]byte(name + strings.Repeat(".", ed25519.SeedSize-len(name))))
}

func publicOf(name string) ed25519.PublicKey { return keyOf(name).Public().(ed25519.PublicKey) }

// founded returns a pool of a, b, c and d, with nodes a1 and so on.
func founded(t *testing.T) *charter.Charter {
	var providers []charter.Provider
	for _, id := range []string{"a", "b", "c", "d"} {
		node := charter.Node{Name: id + "1", PeerAddr: id + ":1", Key: publicOf(id + "1")}
		providers = append(providers, charter.Provider{ID: id, Key: publicOf(id), Nodes: []charter.Node{node}})
	}
	c, err := charter.New("pool", 0, providers)
	require.NoError(t, err)
	return c
}

func rotated(t *testing.T, c *charter.Charter, id, key string) *charter.Charter {
	u := c.ProposeUpdate(c.Provider(id))
	u.Nodes[0].Key = publicOf(key)
	u.Sign(keyOf(id))
	next, err := c.Updated(u)
	require.NoError(t, err)
	return next
}

func without(t *testing.T, c *charter.Charter, id string) *charter.Charter {
	a := c.Propose()
	a.Charter.Providers = slices.DeleteFunc(a.Charter.Providers, func(p charter.Provider) bool { return p.ID == id })
	for _, p := range c.Providers {
		a.Sign(p.ID, keyOf(p.ID))
	}
	next, err := c.Amended(a)
	require.NoError(t, err)
	return next
}

func exchange(h changeFolder, base *charter.Charter) trail {
	type ends struct {
		io.Reader
		io.Writer
	}
	var question, answer bytes.Buffer
	readChanges(ends{&answer, &question}, base)
	h.send(ends{&question, &answer})
	return readChanges(ends{&answer, io.Discard}, base)
}

func TestAHistoryIsTakenAsFarAsItIsWellSigned(t *testing.T) {
	first := founded(t)
	second := rotated(t, first, "b", "new")
	third := without(t, second, "d")
	fourth := rotated(t, third, "c", "newer")
	h := changeFolder(t.TempDir())
	require.NoError(t, h.save(fourth))
	require.True(t, slices.EqualFunc(trail{second, third, fourth}, exchange(h, first), (*charter.Charter).Equal))
	require.True(t, slices.EqualFunc(trail{fourth}, exchange(h, third), (*charter.Charter).Equal))
	require.Empty(t, exchange(h, fourth))

	line, err := os.ReadFile(h.file(4))
	require.NoError(t, err)
	for _, bad := range []string{strings.Replace(string(line), `"c:1"`, `"x:1"`, 1), "{}\n", "{\"update\":", strings.Repeat(" ", maxChangeBytes) + string(line)} {
		require.NoError(t, os.WriteFile(h.file(4), []byte(bad), 0o600))
		require.True(t, exchange(h, first).last().Equal(third))
	}
	require.NoError(t, h.save(fourth))
	require.True(t, exchange(h, first).last().Equal(fourth))
}

func TestALiarsTrailNeitherLastsNorShutsOutTheTrueOne(t *testing.T) {
	first := founded(t)
	truth := trail{rotated(t, first, "b", "new")}
	lie := trail{rotated(t, first, "d", "x")}
	lie = append(lie, rotated(t, lie.last(), "d", "y"))
	require.Empty(t, lie.after(truth.last()), "the log ends it")
	require.Equal(t, lie[1:], lie.after(lie[0].Clone()))

	taken := 0
	for range 100 {
		if lie.next([]trail{lie, truth, nil}).last() == truth.last() {
			taken++
		}
	}
	require.Positive(t, taken, "the longer one does not always win")

	amended := append(slices.Clip(truth), without(t, truth.last(), "d"))
	require.Equal(t, amended, trail(nil).next([]trail{lie, amended, truth}))
	require.Equal(t, amended, amended.next([]trail{lie, truth, nil}))
	require.Equal(t, lie, lie.next([]trail{lie[:1]}), "a peer that lags sets no one back")
}

func TestATrailStopsBeforeAPoolOfTwoOrTheLossOfTheNodesKey(t *testing.T) {
	first := founded(t)
	three := without(t, first, "d")
	two := without(t, three, "c")
	require.Equal(t, trail{three}, trail{three, two}.usable(first, "a", "a1", publicOf("a1")))
	require.Equal(t, trail{three}, trail{three, rotated(t, three, "a", "new")}.usable(first, "a", "a1", publicOf("a1")))
	require.Empty(t, trail{three}.usable(first, "d", "d1", publicOf("d1")))
	require.Len(t, trail{rotated(t, two, "b", "new")}.usable(two, "a", "a1", publicOf("a1")), 1)
}

// relisted gives a provider nodes of these names, each with the key of its name.
func relisted(t *testing.T, c *charter.Charter, id string, names ...string) *charter.Charter {
	u := c.ProposeUpdate(c.Provider(id))
	u.Nodes = nil
	for _, name := range names {
		u.Nodes = append(u.Nodes, charter.Node{Name: name, PeerAddr: id + ":1", Key: publicOf(name)})
	}
	u.Sign(keyOf(id))
	next, err := c.Updated(u)
	require.NoError(t, err)
	return next
}

func TestATrailCannotGiveARetiredNodeToARival(t *testing.T) {
	first := founded(t)
	for _, retired := range []*charter.Charter{relisted(t, first, "a", "a2"), without(t, first, "a")} {
		adopted := relisted(t, retired, "d", "d1", "a1")
		require.Empty(t, trail{retired, adopted}.usable(first, "a", "a1", publicOf("a1")))
		require.Empty(t, trail{adopted}.usable(retired, "a", "a1", publicOf("a1")))
	}
}

func TestATrailNamesOnlyRivalsAndMovesNoName(t *testing.T) {
	peers := func(present, contacts *charter.Charter) (list []string) {
		for _, p := range listedPeers(present, contacts, "a", []byte("secret")) {
			require.Equal(t, publicOf(p.Name), p.Key)
			list = append(list, p.Provider+"/"+p.Name)
		}
		return list
	}
	first := founded(t)
	later := relisted(t, relisted(t, relisted(t, first, "b", "b2"), "d", "d1", "b1"), "a", "a1", "a2")
	require.Equal(t, []string{"a/a1", "b/b2", "c/c1", "d/d1"}, peers(first, rotated(t, later, "a", "thief")))
	require.Equal(t, []string{"a/a1", "a/a2", "b/b2", "c/c1", "d/d1", "d/b1"}, peers(later, later))

	alone, err := charter.New("pool", 0, first.Providers[:1])
	require.NoError(t, err)
	require.Equal(t, []string{"a/a1", "a/a2"}, peers(alone, relisted(t, alone, "a", "a1", "a2")))
}

func TestATrailGivesASiblingsKeyOnlyUnderItsSeal(t *testing.T) {
	first, secret := founded(t), []byte("secret")
	for sealedWith, want := range map[string]string{"secret": "new", "a guess": "a1"} {
		later := rotated(t, first, "a", "new").Clone()
		later.Providers[0].Nodes[0] = later.Providers[0].Nodes[0].Sealed([]byte(sealedWith))
		require.Equal(t, publicOf(want), listedPeers(first, later, "a", secret)[0].Key)
		later.Providers[0].Nodes[0].Key = publicOf("thief")
		require.Equal(t, publicOf("a1"), listedPeers(first, later, "a", secret)[0].Key)
	}
}
