package node

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/replica/mesh"
	"github.com/airpact/airpact/internal/rules/charter"
)

// lineage is a pool as its own nodes know it. Each provider has one node.
type lineage struct {
	*charter.Charter
	t       *testing.T
	signers map[string]string // the name of each provider's present key, if that is not its id
	dirs    map[string]string
	stale   error // of every read
	visits  atomic.Int32
}

func lineageOf(t *testing.T, c *charter.Charter) *lineage {
	l := &lineage{Charter: c, t: t, signers: map[string]string{}, dirs: map[string]string{}}
	for _, id := range idsOf(c) {
		l.signers[id], l.dirs[id] = id, t.TempDir()
	}
	return l
}

// newKeys signs an update of both a provider's key and its node's.
func (l *lineage) newKeys(id string) *charter.Update {
	u, name := l.ProposeUpdate(l.Provider(id)), fmt.Sprint(id, " at ", l.Version)
	u.Key, u.Nodes[0].Key = publicOf(name), publicOf("node of "+name)
	u.Sign(keyOf(l.signers[id]))
	l.signers[id] = name
	require.NoError(l.t, KeepUpdates(l.dirs[id], u))
	return u
}

func (l *lineage) rekeyed(ids string) *lineage {
	for id := range strings.FieldsSeq(ids) {
		var err error
		l.Charter, err = l.Updated(l.newKeys(id))
		require.NoError(l.t, err)
	}
	return l
}

func (l *lineage) succeeded(ids string, hasForfeited bool) *lineage {
	var updates []*charter.Update
	for id := range strings.FieldsSeq(ids) {
		updates = append(updates, l.newKeys(id))
	}
	var err error
	l.Charter, err = l.Succeeded(updates, hasForfeited)
	require.NoError(l.t, err)
	return l
}

func (l *lineage) fresh(context.Context) (*charter.Charter, error) { return l.Charter, l.stale }

// hears says on whose word, and in which round, a node of l stops while some providers answer from another pool.
func (l *lineage) hears(other *lineage, answering string) (verdict string) {
	p := &parting{removal: &removalNote{}, fresh: l.fresh}
	p.removal.known.Store(&removal{})
	p.visit = func(ctx context.Context, to mesh.Peer) (net.Conn, ed25519.PublicKey, error) {
		l.visits.Add(1)
		if !strings.Contains(answering, to.Provider) {
			return nil, nil, net.ErrClosed
		}
		near, far := net.Pipe()
		go answerParting(ctx, far, other.fresh, other.dirs[to.Provider])
		return near, other.Provider(to.Provider).Nodes[0].Key, nil
	}
	synctest.Test(l.t, func(t *testing.T) {
		for round := 1; round <= patientRounds && verdict == ""; round++ {
			if by := p.witnesses(t.Context()); by != nil {
				verdict = fmt.Sprint(by, " in round ", round)
			}
		}
	})
	return verdict
}

func TestASuccessorStopsOnTheWordOfTwoProvidersThatItLeftBehind(t *testing.T) {
	all := amendedBy(t, "e").last()
	withoutDE := without(t, without(t, all, "d"), "e")
	successor := lineageOf(t, all).succeeded("d e", false)
	old := lineageOf(t, withoutDE).rekeyed("a a b c")
	require.Equal(t, "[a c] in round 1", successor.hears(old, "a c"))
	require.Empty(t, successor.hears(old, "a"), "one may lie")
	require.Empty(t, old.hears(successor, "d e"), "a pool that has not forfeited asks nobody")
	require.Equal(t, "[a b] in round 5", successor.hears(lineageOf(t, all), "a b"), "the notices should stop that pool first")
	require.Equal(t, "[a b] in round 1", successor.succeeded("d", false).hears(old, "a b"), "a second successor")

	old.dirs["a"] = old.dirs["b"]
	require.Empty(t, successor.hears(old, "a b"), "nothing leads to the key at a's address")
}

func TestASuccessorWithNoMajorityShowsItsNoticesAndHeedsNoAnswer(t *testing.T) {
	all := amendedBy(t, "e").last()
	successor, old := lineageOf(t, all).succeeded("d e", false), lineageOf(t, all)
	successor.stale = replica.ErrNoMajority
	require.Empty(t, successor.hears(old, "a b c"))
	require.EqualValues(t, 3*patientRounds, successor.visits.Load())
}

func TestOfTwoSuccessorsTheSmallerStopsFirst(t *testing.T) {
	all := amendedBy(t, "e").last()
	side := func(founders, removed string, hasForfeited bool) *lineage {
		c := all
		for id := range strings.FieldsSeq(removed) {
			c = without(t, c, id)
		}
		return lineageOf(t, c).rekeyed(founders).succeeded(founders, hasForfeited)
	}
	three, two := side("a b c", "d e", true), side("d e", "", false)
	require.Equal(t, "[a b] in round 1", two.hears(three, "a b"))
	require.Equal(t, "[d e] in round 5", three.hears(two, "d e"))
	require.Empty(t, side("a b", "d e", false).hears(two, "d e"), "their removal was certified")

	first, second := side("a b", "c d", true), side("c d", "a b", true)
	require.Equal(t, "[c d] in round 5", first.hears(second, "c d"))
	require.Equal(t, "[a b] in round 1", second.hears(first, "a b"))
}

func TestAHistoryKeepsEveryStepFromAnOldKeyToThePresentNodes(t *testing.T) {
	first := founded(t)
	l := lineageOf(t, first)
	for i := range 100 {
		if i%20 == 0 {
			l.rekeyed("a")
		}
		u := l.ProposeUpdate(l.Provider("a"))
		u.Nodes[0].Key = publicOf(fmt.Sprint("node ", i))
		u.Sign(keyOf(l.signers["a"]))
		var err error
		l.Charter, err = l.Updated(u)
		require.NoError(t, err)
		require.NoError(t, KeepUpdates(l.dirs["a"], u))
	}
	history := readKeyHistory(l.dirs["a"])
	require.Len(t, history, 5+latestUpdates)
	require.Contains(t, history.nodeKeys(*first.Provider("a")), publicOf("node 99"))
	require.NotContains(t, history[1:].nodeKeys(*first.Provider("a")), publicOf("node 99"))
}

func TestAnyNumberOfQuestionsShareOneReadASecondThatBeginsAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, reads := time.Now(), 0
		shared := freshRead(func(context.Context) (*charter.Charter, error) {
			reads++
			return &charter.Charter{Version: uint64(time.Since(start))}, nil
		}).sharedOnceASecond()
		var asking sync.WaitGroup
		for range 300 {
			asking.Go(func() {
				asked := time.Since(start)
				if c, err := shared(t.Context()); err != nil || c.Version < uint64(asked) {
					t.Errorf("a question at %v got %v, %v", asked, c, err)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		asking.Wait()
		require.Equal(t, 4, reads)
	})
}

// Each has only the other's word, which a liar could give with no split at all.
func TestKnownIssueTwoLoneSuccessorsBothGoOn(t *testing.T) {
	a, b := lineageOf(t, founded(t)).succeeded("a", false), lineageOf(t, founded(t)).succeeded("b", false)
	known.Issue(t, a.hears(b, "b")+b.hears(a, "a") != "", "neither successor stops")
}
