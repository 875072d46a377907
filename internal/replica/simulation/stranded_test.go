package simulation

// These tests have an election leave a seat in a later term, while the pool needs it in order to certify.

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
	"github.com/airpact/airpact/internal/rules/charter"
)

// withNoSeatToSpare runs a test on pools of three, and on pools of five that lack a provider.
func withNoSeatToSpare(t *testing.T, seeds uint64, test func(*testing.T, *world)) {
	t.Parallel()
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newPatientPool(t, seed, shape{parties: 3 + 2*int(seed%2), nodes: 1 + int(seed/2%2), roundTrip: 30 * time.Millisecond})
			if w.parties == 5 {
				w.stopParty(w.followers()[w.rand.IntN(4)].party)
			}
			test(t, w)
		})
	}
}

func (w *world) slowDisksOf(party string) {
	w.inParty(party, func(n *node) { n.syncTakes, n.cachesWrites = 800*time.Millisecond, true })
}

// longestUncertified runs a pool, and returns the longest time in which a node certified nothing.
func (w *world) longestUncertified(n *node, during time.Duration) (longest time.Duration) {
	certified, at := n.status().Certified, w.now
	for end := w.now + during; w.now < end; w.run(100 * time.Millisecond) {
		longest = max(longest, w.now-at)
		if now := n.status().Certified; now > certified {
			certified, at = now, w.now
		}
	}
	return longest
}

func TestAPoolGoesOnCertifyingWithOneProvidersSlowDisks(t *testing.T) {
	withNoSeatToSpare(t, effort.Pick[uint64](4, 12, 100), func(t *testing.T, w *world) {
		seats := w.shuffledSeats()
		w.slowDisksOf(seats[0].party)
		require.Less(t, w.longestUncertified(seats[1], 12*time.Second), 5*time.Second)
	})
}

func TestALeaderGivesWayToAStrandedSeatThatItNeeds(t *testing.T) {
	withNoSeatToSpare(t, effort.Pick[uint64](4, 12, 100), func(t *testing.T, w *world) {
		leader, stranded := w.leader(), w.followers()[0]
		w.strand(stranded)
		if w.percent(50) {
			w.slowDisksOf(stranded.party)
		}
		require.Less(t, w.longestUncertified(leader, 12*time.Second), 5*time.Second)
	})
}

func TestARemovalJustAfterADiskHasSlowedIsCertified(t *testing.T) {
	t.Parallel()
	for seed := range effort.Pick[uint64](4, 12, 200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newPatientPool(t, seed, shape{parties: 3, nodes: 1 + int(seed%2), roundTrip: 30 * time.Millisecond})
			seats := w.shuffledSeats()
			w.slowDisksOf(seats[0].party)
			w.run(w.upTo(2 * time.Second))
			w.amend(seats[1], func(c *charter.Charter) { c.Remove(seats[0].party) })
			require.True(t, w.runUntil(15*time.Second, func() bool { return w.newest != w.charter }))
			w.requireCertified(10*time.Second, w.members())
		})
	}
}

func TestASeatThatAlwaysSaysThatItIsStrandedGetsFewElections(t *testing.T) {
	effort.NeedsFull(t)
	w := newPatientPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: 30 * time.Millisecond})
	honest, liar := w.leader(), w.followers()[1]
	liar.says = func(to *node, env *wire.Envelope) *wire.Envelope {
		if env.Status != nil {
			env.Status.Term, env.Status.Acked = to.status().Term+ledger.TermStep, false
		}
		return env
	}
	w.judge.dishonest = true
	require.Less(t, w.longestStall(2*time.Minute), 3*time.Second)
	elections, term := 0, honest.status().Term
	for range 60 {
		if w.run(time.Second); honest.status().Term > term {
			elections, term = elections+1, honest.status().Term
		}
	}
	require.LessOrEqual(t, elections, 6)
}
