package node

import (
	"context"
	"crypto/ed25519"
	"net"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/mesh"
	"github.com/airpact/airpact/internal/rules/charter"
)

func charterOf(amendments uint64, ids string) *charter.Charter {
	c := &charter.Charter{Amendments: amendments}
	for id := range strings.FieldsSeq(ids) {
		c.Providers = append(c.Providers, charter.Provider{ID: id, Nodes: []charter.Node{{Name: id}}})
	}
	return c
}

func TestOnlyTwoProvidersWordOfAnotherPoolStopsANodeThatHasForfeited(t *testing.T) {
	before, own := charterOf(0, "a b c d e"), charterOf(1, "a b c")
	for name, c := range map[string]struct {
		elsewhere, dismissed, silent, want []string
		certifies, amended                 bool
	}{
		"the removed pair":                    {elsewhere: []string{"d", "e"}, want: []string{"d", "e"}},
		"one that went over":                  {elsewhere: []string{"b", "e"}, want: []string{"b", "e"}},
		"one alone":                           {elsewhere: []string{"d"}},
		"the last of each side":               {elsewhere: []string{"d"}, silent: []string{"b", "e"}, want: []string{"d"}},
		"one that stays, beside a silent one": {elsewhere: []string{"c"}, silent: []string{"b"}},
		"one alone, beside silent leavers":    {elsewhere: []string{"d"}, silent: []string{"a", "e"}},
		"one that is dismissed":               {elsewhere: []string{"d", "e"}, dismissed: []string{"e"}},
		"a removal that is certified":         {elsewhere: []string{"d", "e"}, certifies: true},
		"an admission meanwhile":              {elsewhere: []string{"b", "c"}, amended: true},
	} {
		t.Run(name, func(t *testing.T) {
			note := &removalNote{}
			left := leavers{}.after(before, own)
			note.known.Store(&removal{Before: before, ForfeitedAt: 9, Left: left})
			if c.certifies {
				note.known.Store(&removal{Before: before, Left: left})
			}
			present := own
			p := &parting{removal: note, provider: "a", dismissed: c.dismissed}
			p.fresh = func(context.Context) (*charter.Charter, error) {
				was := present
				if c.amended {
					present = charterOf(2, "a b c d e")
				}
				return was, nil
			}
			p.visit = func(ctx context.Context, to mesh.Peer) (net.Conn, ed25519.PublicKey, error) {
				if slices.Contains(c.silent, to.Provider) {
					return nil, nil, net.ErrClosed
				}
				theirs := own
				if slices.Contains(c.elsewhere, to.Provider) {
					theirs = before
				}
				near, far := net.Pipe()
				go answerParting(ctx, far, func(context.Context) (*charter.Charter, error) { return theirs, nil }, "")
				return near, to.Key, nil
			}
			synctest.Test(t, func(t *testing.T) { require.Equal(t, c.want, p.witnesses(t.Context())) })
		})
	}
}

// witnessesOfThree returns whose word stops a node of a and b, which have removed c. One provider says that its pool lists all three.
func witnessesOfThree(t *testing.T, own *charter.Charter, elsewhere string, dismissed ...string) (by []string) {
	before, note := charterOf(0, "a b c"), &removalNote{}
	note.known.Store(&removal{Before: before, ForfeitedAt: 9, Left: leavers{}.after(before, charterOf(1, "a b"))})
	p := &parting{removal: note, dismissed: dismissed, fresh: func(context.Context) (*charter.Charter, error) { return own, nil }}
	p.visit = func(ctx context.Context, to mesh.Peer) (net.Conn, ed25519.PublicKey, error) {
		theirs := own
		if to.Provider == elsewhere {
			theirs = before
		}
		near, far := net.Pipe()
		go answerParting(ctx, far, func(context.Context) (*charter.Charter, error) { return theirs, nil }, "")
		return near, to.Key, nil
	}
	synctest.Test(t, func(t *testing.T) { by = p.witnesses(t.Context()) })
	return by
}

func TestTheWordOfTheOneRemovedFromThreeStopsANodeThatHasForfeited(t *testing.T) {
	for _, own := range []*charter.Charter{charterOf(1, "a b"), charterOf(3, "a b f g")} {
		require.Equal(t, []string{"c"}, witnessesOfThree(t, own, "c"))
		require.Nil(t, witnessesOfThree(t, own, "c", "c"), "it is dismissed")
		require.Nil(t, witnessesOfThree(t, own, "b"), "it stays")
		require.Nil(t, witnessesOfThree(t, own, ""), "the removed one has followed its removal")
	}
}

// amendedBy returns a pool of a, b, c and d, and its charter after each step. A step removes the provider that it names, or else admits it.
func amendedBy(t *testing.T, steps string) trail {
	charters := trail{founded(t)}
	for id := range strings.FieldsSeq(steps) {
		own := charters.last()
		if own.Provider(id) != nil {
			charters = append(charters, without(t, own, id))
			continue
		}
		a := own.Propose()
		node := charter.Node{Name: id + "1", PeerAddr: id + ":1", Key: publicOf(id + "1")}
		a.Charter.Providers = append(a.Charter.Providers, charter.Provider{ID: id, Key: publicOf(id), Nodes: []charter.Node{node}})
		for _, p := range a.Charter.Providers {
			a.Sign(p.ID, keyOf(p.ID))
		}
		next, err := own.Amended(a)
		require.NoError(t, err)
		charters = append(charters, next)
	}
	return charters
}

// forfeited returns a node that has adopted some charters and forfeited. It has then lost some files, and restarted.
func forfeited(t *testing.T, charters trail, lost ...string) *parting {
	dir := t.TempDir()
	note, err := openRemovalNote(dir, charters[0])
	require.NoError(t, err)
	for i, c := range charters[1:] {
		require.NoError(t, note.changes().save(c))
		note.noteChange(charters[i], c)
	}
	note.follow(replica.Status{ForfeitedAt: 9}, false)
	require.NoError(t, note.write())
	for _, name := range lost {
		require.NoError(t, os.RemoveAll(within(dir, name)))
	}
	note, err = openRemovalNote(dir, charters.last())
	require.NoError(t, err)
	return &parting{removal: note, provider: "a", fresh: func(context.Context) (*charter.Charter, error) { return charters.last(), nil }}
}

// believedAlone returns each provider whose word of a stranger stops a node, while all the others list the node's own pool.
func believedAlone(t *testing.T, p *parting) string {
	var believed []string
	for id := range strings.FieldsSeq("a b c d e f") {
		p.visit = func(ctx context.Context, to mesh.Peer) (net.Conn, ed25519.PublicKey, error) {
			theirs := p.fresh
			if to.Provider == id {
				theirs = func(context.Context) (*charter.Charter, error) { return charterOf(0, "a stranger"), nil }
			}
			near, far := net.Pipe()
			go answerParting(ctx, far, theirs, "")
			return near, to.Key, nil
		}
		synctest.Test(t, func(t *testing.T) { believed = append(believed, p.witnesses(t.Context())...) })
	}
	return strings.Join(believed, " ")
}

func TestOnlyTheWordOfOneThatLeftThreeIsEnoughInAPoolThatHadAlreadyForfeited(t *testing.T) {
	for steps, believed := range map[string]string{"d": "", "d c": "c", "d c e e": "c e", "d e c": "", "d c e f e": "c"} {
		charters := amendedBy(t, steps)
		require.Equal(t, believed, believedAlone(t, forfeited(t, charters)), steps)
		require.Equal(t, believed, believedAlone(t, forfeited(t, charters, leaversFile)), "%s, under an earlier release", steps)
		require.Equal(t, believed, believedAlone(t, forfeited(t, trail{charters[0], charters.last()})), "%s, at once", steps)
	}
}

func TestANodeThatLacksAChangeOfTheCharterStopsForALaterForkOfThree(t *testing.T) {
	require.Equal(t, "c e", believedAlone(t, forfeited(t, amendedBy(t, "d c e e"), changesDir)))
	require.Equal(t, "c d", believedAlone(t, forfeited(t, amendedBy(t, "d c"), changesDir, leaversFile)), "either may have left last")
	require.Empty(t, believedAlone(t, forfeited(t, amendedBy(t, "d"), changesDir, leaversFile)))
}

// removedNodes returns those that a node asks although its charter lacks them.
func removedNodes(p *parting) (nodes []mesh.Peer) {
	own, _ := p.fresh(context.Background())
	_, removed := p.whomToAsk(own)
	for _, l := range removed {
		for _, listed := range l.Provider.Nodes {
			nodes = append(nodes, mesh.Peer{Name: listed.Name, Key: listed.Key})
		}
	}
	return nodes
}

// The node has joined since, or a snapshot has taken it past both the admission and the removal.
func TestANodeThatNeverKnewARemovedProviderAsksIt(t *testing.T) {
	for steps, believed := range map[string]string{"d": "", "d c": "c", "d c e e": "c e", "d e c": "", "d c c": ""} {
		last := amendedBy(t, steps).last()
		p := forfeited(t, trail{last})
		p.removal.learnLeavers(last, 0)
		require.Equal(t, believed, believedAlone(t, p), steps)
		require.Contains(t, removedNodes(p), mesh.Peer{Name: "d1", Key: publicOf("d1")}, steps)
	}
}

func TestARemovalThatANodeHasSeenCertifiedGivesNoSay(t *testing.T) {
	charters := amendedBy(t, "d c")
	p := forfeited(t, trail{charters.last()})
	p.removal.learnLeavers(charters.last(), charters[1].Version)
	require.Equal(t, []mesh.Peer{{Name: "c1", Key: publicOf("c1")}}, removedNodes(p))
}

func TestOnlyANodeThatHasForfeitedAsksRemovedNodes(t *testing.T) {
	p := forfeited(t, amendedBy(t, "d c d"))
	require.Equal(t, []mesh.Peer{{Name: "c1", Key: publicOf("c1")}}, removedNodes(p))
	p.removal.follow(replica.Status{Certified: 9}, false)
	require.Empty(t, removedNodes(p))
	p.removal.follow(replica.Status{Certified: 9}, true)
	require.NoError(t, p.removal.write())
	require.NoFileExists(t, within(p.removal.dir, leaversFile))
}

// The honest provider on the other side of a fork says the same, and then the pool must not run.
func TestKnownIssueALiarThatWasRemovedFromThreeStopsTheOtherTwo(t *testing.T) {
	known.Issue(t, witnessesOfThree(t, charterOf(1, "a b"), "c") == nil, "one removed provider's word has stopped the node")
}

func TestAForfeitIsKeptUntilTheLogIsCertifiedThatFar(t *testing.T) {
	dir := t.TempDir()
	after := func(log replica.Status) uint64 {
		note, err := openRemovalNote(dir, nil)
		require.NoError(t, err)
		if note.follow(log, false) {
			require.NoError(t, note.write())
		}
		note, err = openRemovalNote(dir, nil)
		require.NoError(t, err)
		return note.get().ForfeitedAt
	}
	require.EqualValues(t, 9, after(replica.Status{Certified: 8, ForfeitedAt: 9}))
	require.EqualValues(t, 9, after(replica.Status{}), "the disk is lost")
	require.Zero(t, after(replica.Status{Certified: 9}))
	require.NoFileExists(t, within(dir, removalFile))
}
