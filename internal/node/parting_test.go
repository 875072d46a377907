package node

import (
	"context"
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
		elsewhere, dismissed, want []string
		certifies, amended         bool
	}{
		"the removed pair":            {elsewhere: []string{"d", "e"}, want: []string{"d", "e"}},
		"one that went over":          {elsewhere: []string{"b", "e"}, want: []string{"b", "e"}},
		"one alone":                   {elsewhere: []string{"d"}},
		"one that is dismissed":       {elsewhere: []string{"d", "e"}, dismissed: []string{"e"}},
		"a removal that is certified": {elsewhere: []string{"d", "e"}, certifies: true},
		"an admission meanwhile":      {elsewhere: []string{"b", "c"}, amended: true},
	} {
		t.Run(name, func(t *testing.T) {
			note := &removalNote{}
			note.known.Store(&removal{Before: before, ForfeitedAt: 9})
			if c.certifies {
				note.known.Store(&removal{Before: before})
			}
			present := own
			p := &parting{removal: note, dismissed: c.dismissed}
			p.fresh = func(context.Context) (*charter.Charter, error) {
				was := present
				if c.amended {
					present = charterOf(2, "a b c d e")
				}
				return was, nil
			}
			p.visit = func(ctx context.Context, to mesh.Peer) (net.Conn, error) {
				theirs := own
				if slices.Contains(c.elsewhere, to.Provider) {
					theirs = before
				}
				near, far := net.Pipe()
				go (&parting{fresh: func(context.Context) (*charter.Charter, error) { return theirs, nil }}).answer(ctx, far)
				return near, nil
			}
			synctest.Test(t, func(t *testing.T) { require.Equal(t, c.want, p.witnesses(t.Context())) })
		})
	}
}

// witnessesOfThree returns whose word stops a node of a and b, which have removed c. One provider says that its pool lists all three.
func witnessesOfThree(t *testing.T, own *charter.Charter, elsewhere string, dismissed ...string) (by []string) {
	before, note := charterOf(0, "a b c"), &removalNote{}
	note.known.Store(&removal{Before: before, ForfeitedAt: 9})
	p := &parting{removal: note, dismissed: dismissed, fresh: func(context.Context) (*charter.Charter, error) { return own, nil }}
	p.visit = func(ctx context.Context, to mesh.Peer) (net.Conn, error) {
		theirs := own
		if to.Provider == elsewhere {
			theirs = before
		}
		near, far := net.Pipe()
		go (&parting{fresh: func(context.Context) (*charter.Charter, error) { return theirs, nil }}).answer(ctx, far)
		return near, nil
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

// forfeited returns a node that has been through some amendments of a pool of a, b, c and d, and forfeited at the first.
// Each step removes the provider that it names, or else admits it.
func forfeited(t *testing.T, steps string) *parting {
	before := founded(t)
	own := before
	for id := range strings.FieldsSeq(steps) {
		if own.Provider(id) != nil {
			own = without(t, own, id)
			continue
		}
		a := own.Propose()
		node := charter.Node{Name: id + "1", PeerAddr: id + ":1", Key: publicOf(id + "1")}
		a.Charter.Providers = append(a.Charter.Providers, charter.Provider{ID: id, Key: publicOf(id), Nodes: []charter.Node{node}})
		for _, p := range a.Charter.Providers {
			a.Sign(p.ID, keyOf(p.ID))
		}
		var err error
		own, err = own.Amended(a)
		require.NoError(t, err)
	}
	p := &parting{removal: &removalNote{}, changes: changeFolder(t.TempDir())}
	p.removal.known.Store(&removal{Before: before, ForfeitedAt: 9})
	p.fresh = func(context.Context) (*charter.Charter, error) { return own, nil }
	require.NoError(t, p.changes.save(own))
	return p
}

// stopsOnTheWordOf reports whether a node stops if one provider says that its pool lists a stranger, and no other answers.
func stopsOnTheWordOf(t *testing.T, p *parting, id string) (stops bool) {
	p.visit = func(ctx context.Context, to mesh.Peer) (net.Conn, error) {
		if to.Provider != id {
			return nil, net.ErrClosed
		}
		near, far := net.Pipe()
		go (&parting{fresh: func(context.Context) (*charter.Charter, error) { return charterOf(0, "a stranger"), nil }}).answer(ctx, far)
		return near, nil
	}
	synctest.Test(t, func(t *testing.T) { stops = p.witnesses(t.Context()) != nil })
	return stops
}

func TestOnlyTheWordOfOneThatLeftThreeIsEnoughInAPoolThatHadAlreadyForfeited(t *testing.T) {
	for steps, believed := range map[string]string{"d": "", "d c": "c", "d c e e": "c e", "d e c": "", "d c e f e": "c"} {
		p := forfeited(t, steps)
		for id := range strings.FieldsSeq("a b c d e f") {
			require.Equal(t, strings.Contains(believed, id), stopsOnTheWordOf(t, p, id), "%s after %s", id, steps)
		}
	}
}

func TestKnownIssueANodeThatLacksAChangeOfTheCharterMissesALaterForkOfThree(t *testing.T) {
	p := forfeited(t, "d c")
	require.NoError(t, os.Remove(p.changes.file(p.removal.get().Before.Version+1)))
	known.Issue(t, stopsOnTheWordOf(t, p, "c"), "the node goes on, although the one that was removed from three still clears flights")
}

// The honest provider on the other side of a fork says the same, and then the pool must not run.
func TestKnownIssueALiarThatWasRemovedFromThreeStopsTheOtherTwo(t *testing.T) {
	known.Issue(t, witnessesOfThree(t, charterOf(1, "a b"), "c") == nil, "one removed provider's word has stopped the node")
}

func TestAForfeitIsKeptUntilTheLogIsCertifiedThatFar(t *testing.T) {
	dir := t.TempDir()
	after := func(log replica.Status) uint64 {
		note, err := openRemovalNote(dir)
		require.NoError(t, err)
		if note.follow(log, false) {
			require.NoError(t, note.write())
		}
		note, err = openRemovalNote(dir)
		require.NoError(t, err)
		return note.get().ForfeitedAt
	}
	require.EqualValues(t, 9, after(replica.Status{Certified: 8, ForfeitedAt: 9}))
	require.EqualValues(t, 9, after(replica.Status{}), "the disk is lost")
	require.Zero(t, after(replica.Status{Certified: 9}))
	require.NoFileExists(t, within(dir, removalFile))
}
