package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
)

// eachMeteredBook runs a test on books that have so many nodes for each seat, with the leader first. All three are holders.
func eachMeteredBook(t *testing.T, nodes int, test func(t *testing.T, w *world, a, b, c *node)) {
	t.Parallel()
	for seed := range effort.Pick[uint64](1, 2, 40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := bookOfThree
			s.nodes = nodes
			w := newMeteredPool(t, seed, s)
			a, b, c := w.leader(), w.followers()[0], w.followers()[1]
			w.requireHolders(a, b, c)
			test(t, w, a, b, c)
		})
	}
}

// None of these stalls is as long as a write waits for a steady holder.
func TestAHolderThatKeepsStallingHoldsUpNoWriteAndSoonReturns(t *testing.T) {
	eachMeteredBook(t, 1, func(t *testing.T, w *world, a, b, c *node) {
		end := w.stall(90*time.Millisecond, c)
		w.run(5 * time.Second)
		before := w.witness.petitions
		longest, _ := w.longestWait(b, 10*time.Second)
		require.Less(t, longest, 20*time.Millisecond)
		require.Equal(t, before, w.witness.petitions)

		end()
		require.True(t, w.runUntil(8500*time.Millisecond, func() bool { return c.status().Holder }))
		w.requireHolders(a, b, c)
	})
}

func TestAHolderThatKeepsStallingStandsInForOneThatDies(t *testing.T) {
	eachMeteredBook(t, 1, func(t *testing.T, w *world, a, b, c *node) {
		w.stall(90*time.Millisecond, c)
		w.requireHolders(a, b)
		b.crash(true)
		longest, _ := w.longestWait(a, 2*time.Second)
		require.Less(t, longest, 500*time.Millisecond)
		w.requireHolders(a, c)
	})
}

func TestNodesThatStallTogetherKeepTheirRoles(t *testing.T) {
	eachMeteredBook(t, 2, func(t *testing.T, w *world, _, _, _ *node) {
		for _, n := range w.all {
			n.syncTakes = 5 * time.Millisecond
		}
		before := w.witness.petitions
		w.startLoad(10 * time.Millisecond)
		w.stall(500*time.Millisecond, w.all...)
		require.False(t, w.runUntil(20*time.Second, func() bool {
			return slices.ContainsFunc(w.all, func(n *node) bool { return w.now >= n.pausedUntil && n.status().Stalls })
		}))
		require.Equal(t, before, w.witness.petitions)
	})
}

// The nodes never run for as long as a write waits for a holder.
func TestALeaderThatKeepsBeingStoppedDropsADeadHolder(t *testing.T) {
	w, a, b, c := newBook(t)
	c.crash(true)
	for range 10 {
		a.write()
		w.run(60 * time.Millisecond)
		a.pausedUntil, b.pausedUntil = w.now+120*time.Millisecond, w.now+120*time.Millisecond
		w.run(120 * time.Millisecond)
	}
	require.Len(t, w.witness.holding.Holders, 2)
}

func TestASeatOfABookThatKeepsStallingGoesToASpareNode(t *testing.T) {
	eachMeteredBook(t, 2, func(t *testing.T, w *world, a, b, c *node) {
		spare := w.all[slices.IndexFunc(w.all, func(n *node) bool { return n != c && n.party == c.party })]
		w.stall(500*time.Millisecond, c)
		w.requireHolders(a, b, spare)
		w.run(time.Second)
		before := w.witness.petitions
		longest, _ := w.longestWait(spare, 10*time.Second)
		require.Less(t, longest, 20*time.Millisecond)
		require.Equal(t, before, w.witness.petitions)
		require.True(t, w.runUntil(5*time.Second, func() bool { return c.status().Stalls }))
	})
}
