package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/replica/wire"
)

// longStalls is the longest stall of the benchmarks, and leavesWithin is time enough to notice such stalls and to move.
const longStalls, leavesWithin = 500 * time.Millisecond, 6 * time.Second

var threeInThree = shape{parties: 3, nodes: 3, roundTrip: 30 * time.Millisecond, zoned: true}

// slowestWrite returns the longest wait of writes that some nodes take in turn for a while.
func (w *world) slowestWrite(during time.Duration, nodes []*node) (slowest time.Duration) {
	w.t.Helper()
	var writes []*fate
	for end := w.now + during; w.now < end; w.run(20 * time.Millisecond) {
		writes = append(writes, nodes[len(writes)%len(nodes)].write())
	}
	w.run(time.Second)
	for _, f := range writes {
		require.Positive(w.t, f.took, "a write got no answer: %v", f.err)
		slowest = max(slowest, f.took)
	}
	return slowest
}

// crowdedFor runs a pool, and returns for how long its leaders saw a majority of the seats in one zone.
func (w *world) crowdedFor(during time.Duration) (crowded time.Duration) {
	const step = 10 * time.Millisecond
	for end := w.now + during; w.now < end; w.run(step) {
		if w.leader() != nil && w.spread()[0] > w.parties/2 {
			crowded += step
		}
	}
	return crowded
}

func TestASeatThatKeepsStallingGoesToItsSteadySibling(t *testing.T) {
	t.Parallel()
	for seed := range effort.Pick[uint64](1, 2, 20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newMeteredPool(t, seed, fifteen)
			slow := append([]*node{w.followers()[0]}, w.leader())[seed%2]
			mirrors := allBut(w.nodesOf(slow.party), slow)
			w.stall(longStalls, slow)
			w.stall(longStalls, mirrors[0])
			require.True(t, w.seats(leavesWithin, mirrors[1]), w.describe())
			w.run(time.Second)
			require.Less(t, w.slowestWrite(2*time.Second, allBut(allBut(w.all, slow), mirrors[0])), 2*w.roundTrip)
		})
	}
}

// Every clearance then waits for the one that stalls.
func TestASeatThatKeepsStallingMovesWhileAProviderIsDown(t *testing.T) {
	w := newMeteredPool(t, 1, fifteen)
	slow, absent := w.followers()[0], w.followers()[1].party
	w.stopParty(absent)
	w.stall(200*time.Millisecond, slow)
	w.run(leavesWithin)
	require.NotContains(t, w.holders(), slow)
}

func TestARivalFillsTheZoneThatAStallingSeatLeaves(t *testing.T) {
	t.Parallel()
	for seed := range effort.Pick[uint64](1, 2, 20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newMeteredPool(t, seed, []shape{threeInThree, threeZones}[seed%2])
			slow := w.byName["c0"] // It is alone in its zone.
			w.stall(longStalls, slow)
			require.Less(t, w.crowdedFor(leavesWithin), 1500*time.Millisecond)
			require.NotContains(t, w.holders(), slow)
			require.Len(t, w.spread(), 3)
		})
	}
}

func TestTheLastSeatStaysInAZoneThatKeepsStallingAndItsMirrorsDoWithoutIt(t *testing.T) {
	w := newMeteredPool(t, 1, threeZones)
	for _, n := range w.inZone("z0") {
		w.stall(longStalls, n)
	}
	require.Zero(t, w.crowdedFor(2*leavesWithin))
	require.Len(t, slices.DeleteFunc(w.holders(), func(n *node) bool { return n.zone != "z0" }), 1)
	require.Less(t, w.slowestWrite(3*time.Second, append(w.inZone("z1"), w.inZone("z2")...)), 4*w.roundTrip)
}

func TestAMirrorThatReachesNoRivalStillUsesItsStallingSeat(t *testing.T) {
	w := newMeteredPool(t, 1, threeZones)
	mirror := w.byName["c1"]
	for _, n := range w.all {
		w.cut[[2]*node{mirror, n}], w.cut[[2]*node{n, mirror}] = n.party != "c", n.party != "c"
	}
	w.stall(longStalls, w.inZone("z2")...)
	require.False(t, w.runUntil(2*leavesWithin, func() bool { return w.now >= mirror.core.AvailableUntil() }))
}

func TestANodeThatKeepsStallingIsAnHeirOnlyIfTheSpreadNeedsIt(t *testing.T) {
	w := newMeteredPool(t, 1, threeZones)
	for _, n := range w.inZone("z2") {
		w.stall(200*time.Millisecond, n)
	}
	w.run(3 * time.Second)
	w.byName["c0"].crash(false) // It was alone in that zone.
	require.True(t, w.runUntil(leavesWithin, func() bool { return w.leader() != nil && len(w.spread()) == 2 }))
	require.Greater(t, w.crowdedFor(8*time.Second), 7*time.Second, "a steady heir might have come")
	w.run(leavesWithin)
	require.Len(t, w.spread(), 3)
}

func TestADeadSeatGoesToTheSteadierSibling(t *testing.T) {
	w := newMeteredPool(t, 1, fifteen)
	seat := w.followers()[0]
	first, second := w.byName[seat.party+"1"], w.byName[seat.party+"2"]
	w.stall(100*time.Millisecond, first)
	w.run(3 * time.Second)
	seat.crash(false)
	require.True(t, w.runUntil(leavesWithin, func() bool { return first.status().Voter || second.status().Voter }))
	require.True(t, second.status().Voter)
}

func TestNoSeatIsOfferedForOnePause(t *testing.T) {
	w := newMeteredPool(t, 1, fifteen)
	offers := w.offers()
	w.followers()[0].pausedUntil = w.now + 700*time.Millisecond
	w.run(leavesWithin)
	require.Empty(t, offers)
}

// Machines that stall apart can differ by chance in the first second. That has moved one seat in a hundred.
func TestAHostThatStarvesEveryNodeSetsOffNoRoundOfHandovers(t *testing.T) {
	t.Parallel()
	for seed := range effort.Pick[uint64](2, 2, 40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newMeteredPool(t, seed, fifteen)
			offers, apart := w.offers(), seed%2 == 0
			if apart {
				for _, n := range w.all {
					w.stall(longStalls, n)
				}
			} else {
				w.stall(longStalls, w.all...)
			}
			w.run(effort.Pick(leavesWithin, leavesWithin, time.Minute))
			require.True(t, len(offers) == 0 || apart && len(offers) == 1, "%d seats were offered", len(offers))
		})
	}
}

func TestARestartedMirrorDoesNotTakeItselfForSteadierThanItsSeat(t *testing.T) {
	w := newMeteredPool(t, 1, fifteen)
	end := w.stall(longStalls, w.all...)
	w.run(2 * leavesWithin)
	end()
	seat := w.holders()[0]
	mirror := allBut(w.nodesOf(seat.party), seat)[0]
	mirror.crash(false)
	mirror.start()
	w.run(2 * time.Second)
	asksRivals := false
	mirror.says = func(to *node, env *wire.Envelope) *wire.Envelope {
		asksRivals = asksRivals || to.party != mirror.party && env.Status.GetListen()
		return env
	}
	w.run(time.Second)
	require.False(t, asksRivals)
}

// Handovers for stalls meet every other fault here.
func TestSchedulesWithStallingMachines(t *testing.T) {
	t.Parallel()
	eachSeed(t, 12, func(t *testing.T, seed uint64) {
		w := newMeteredPool(t, seed, []shape{threeInThree, threeZones, {parties: 4, nodes: 2, roundTrip: time.Millisecond}}[seed%3])
		w.verbose = effort.Replaying()
		x := &nemesis{world: w, backups: map[*node]*vfs.MemFS{}, damaged: map[string]bool{}}
		endZone := func() {}
		if seed%6 == 1 { // One seat cannot move, so its mirrors go round it.
			endZone = w.stall(longStalls, w.inZone("z2")...)
			w.run(leavesWithin)
		}
		for range 4 {
			end := w.stall(longStalls, x.target())
			w.run(500*time.Millisecond + w.upTo(1500*time.Millisecond))
			x.strike()
			w.run(w.upTo(2 * time.Second))
			end()
		}
		endZone()
		x.heal()
		w.startAll()
		w.run(3 * time.Second)
		w.requireWhole()
	})
}

// An entry is certified only once all three hold it, and the one that stalls has no sibling.
func TestKnownIssueAStallingNodeThatEveryEntryNeedsSlowsAll(t *testing.T) {
	w := newMeteredPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: 30 * time.Millisecond})
	slow := w.followers()[0]
	w.stall(longStalls, slow)
	w.run(leavesWithin)
	slowest := w.slowestWrite(3*time.Second, allBut(w.all, slow))
	known.Issue(t, slowest < 4*w.roundTrip, "a write at a sound provider took %v", slowest)
}
