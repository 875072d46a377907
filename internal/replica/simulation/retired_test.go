package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/wire"
)

// A seat tries to move while another seat's node is retired and a third is cut off. Only two
// other seats would hold the move. If it went ahead and both were then restored, the retired
// node could answer their recovery, which would go on without the new holder and lose its answers.
func TestARetiredNodeIsNoWitnessOfAMoveWhileASeatLacksIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, shape{parties: 5, nodes: 3, roundTrip: 30 * time.Millisecond})
	w.startAll()
	w.run(3 * time.Second)
	b := w.leader()
	w.requireAnswer(b)
	w.run(time.Second)
	var rest []*node
	for _, s := range b.seats().Current {
		if s.Node != b.name {
			rest = append(rest, w.byName[s.Node])
		}
	}
	a, d, e := rest[0], rest[2], rest[3]
	heir := w.byName[a.party+"1"]
	for _, n := range w.all {
		if n != b && n != heir && !slices.Contains(rest, n) {
			n.crash(false)
		}
	}
	w.run(time.Second)
	a.crash(false)
	b.hears = func(from *node, env *wire.Envelope) bool {
		if claim := env.Claim; len(claim) > 0 {
			b.hears, env.Claim = nil, nil
			for _, n := range w.all {
				for _, m := range []*node{d, e} {
					w.cut[[2]*node{n, m}], w.cut[[2]*node{m, n}] = true, true
				}
			}
			w.after(0, func() { w.retire(b, e) })
			w.after(20*time.Millisecond, func() {
				b.do(func(k *core.Core) { k.Receive(from.name, w.stamp(&wire.Envelope{Claim: claim})) })
				a.start()
			})
		}
		return true
	}
	moved := func() bool { return b.seats().OfParty(a.party).Node == heir.name && len(b.seats().Outgoing) == 0 }
	require.False(t, w.runUntil(15*time.Second, moved), "the seat moved with two witnesses")
	require.Greater(t, w.newest.Version, w.charter.Version, "the node was never retired")
	clear(w.cut)
	require.True(t, w.runUntil(30*time.Second, moved), "the move did not end once the third was back")
	w.requireAnswer(b)
}

// A claim is logged just behind the retirement of a third seat's node, which leaves one witness.
// If the seat moved and that witness were restored, it and the retired node could elect a leader.
func TestInAPoolOfThreeNoSeatMovesBeforeARetiredOne(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 2, roundTrip: 30 * time.Millisecond})
	leader, old, retired := w.leader(), w.followers()[0], w.followers()[1]
	successor := w.byName[retired.party+"1"]
	successor.says = withoutClaims
	leader.hears = func(from *node, env *wire.Envelope) bool {
		if claim := env.Claim; len(claim) > 0 {
			leader.hears, env.Claim = nil, nil
			w.cutOff(retired, w.all...)
			w.after(0, func() { w.retire(leader, retired) })
			w.after(10*time.Millisecond, func() {
				leader.do(func(k *core.Core) { k.Receive(from.name, w.stamp(&wire.Envelope{Claim: claim})) })
				require.True(t, leader.status().Moving, "the claim was not logged")
			})
		}
		return true
	}
	old.do((*core.Core).Leave)
	w.run(3 * time.Second)
	require.False(t, retired.listedIn(w.newest))
	require.Equal(t, old.name, leader.seats().OfParty(old.party).Node, "the seat moved with one witness")
	w.requireAnswer(leader)

	successor.says = nil
	require.True(t, w.runUntil(10*time.Second, func() bool { return w.byName[old.party+"1"].status().Voter }), w.describe())
	require.True(t, successor.status().Voter)
}

// The node that stays is cut off. The judge fails the test at a second history or a stale read.
func TestAPoolOfOneOutlivesItsSeatsDiskAtEveryMomentOfARetirement(t *testing.T) {
	t.Parallel()
	for seed := range effort.Pick[uint64](4, 16, 200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newPool(t, seed, shape{parties: 1, nodes: 3, roundTrip: time.Millisecond})
			seat, leaver, behind := w.byName["a0"], w.byName["a1"], w.byName["a2"]
			w.cutOff(behind, w.all...)
			w.requireAnswer(seat)
			w.retire(seat, leaver)
			w.run(w.upTo([]time.Duration{5 * time.Millisecond, 3 * time.Second}[seed%2]))
			clear(w.cut)
			if seed%4 >= 2 {
				require.True(t, w.runUntil(5*time.Second, func() bool { return !leaver.listedIn(w.newest) }))
			}
			acknowledged := w.judge.acknowledged
			seat.wipe()
			leaver.crash(false)
			start(w.members())
			require.True(t, w.serves(behind), seat.status().Waiting)
			require.GreaterOrEqual(t, behind.machine.Seq(), acknowledged)
		})
	}
}
