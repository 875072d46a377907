package simulation

// These tests are of a seat between its farewell and its return, when it has no member id
// and yet may come to vote under the old one.

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/wire"
)

// cutOff cuts a node's links with some others, both ways.
func (w *world) cutOff(n *node, others ...*node) {
	for _, other := range others {
		w.cut[[2]*node{n, other}], w.cut[[2]*node{other, n}] = true, true
	}
}

// The disk is whole when it is trusted, and only one disk is ever restored. The judge
// fails the test if the siblings vouch for the copy and an answer is lost.
func TestATrustedDiskDoesNotLeaveItsNoteToACopy(t *testing.T) {
	w, seat := twoDown(t)
	w.stopCleanly(true, seat)
	backup := seat.copyDisk(true)
	w.cutOff(seat, w.named("c1", "c2")...)
	seat.trustDisk = true
	seat.start()
	w.run(4 * time.Second)
	voted, waiting := seat.status().Voter, seat.status().Waiting

	seat.crash(true)
	seat.fs = backup
	clear(w.cut)
	w.stopParty("a")
	w.stopParty("b")
	w.startParty("d")
	w.startParty("e")
	seat.start()
	w.run(5 * time.Second)
	w.startAll()
	w.requireWhole()
	require.False(t, voted)
	require.Contains(t, waiting, "another node of its provider")
}

// Otherwise it could acknowledge two branches of that term under one id.
func TestASeatLeavesAForkedTermWhileItAwaitsItsSiblings(t *testing.T) {
	w, seat := twoDown(t)
	liar, term := w.leader(), seat.status().Term
	w.judge.dishonest = true
	w.stopCleanly(false, seat)
	w.cutOff(seat, w.all...)
	seat.start()

	point := w.judge.history[seat.status().Commit]
	other := point
	other.Chain[0]++
	proof := &wire.Fork{Low: headBy(liar, other), High: headBy(liar, point), Chain: point.Chain[:]}
	seat.do(func(c *core.Core) { c.Receive("a1", w.stamp(&wire.Envelope{Fork: proof})) })
	require.Equal(t, core.AlarmFork, w.judge.alarms[len(w.judge.alarms)-1].Kind)
	require.Greater(t, seat.status().Term, term)
}

// A seat that is stranded in a later term has claimed a new id, and learns of it after its farewell.
func TestASeatThatSaidFarewellDoesNotTakeTheIDThatItClaimed(t *testing.T) {
	w := newPool(t, 1, fifteen)
	leader, seat := w.leader(), w.followers()[0]
	var rivals []*node
	for _, n := range w.all {
		if n.party != seat.party {
			rivals = append(rivals, n)
		} else if n != seat {
			n.says = withoutClaims
		}
	}
	w.cutOff(seat, leader)
	w.run(300 * time.Millisecond)
	clear(w.cut)
	seat.do(func(c *core.Core) {
		c.Receive(leader.party+"1", w.stamp(&wire.Envelope{Status: &wire.Status{Boot: 1, TargetTerm: leader.status().Term + 1}}))
	})
	claimed := false
	w.onClaim(leader, func() { claimed = true })
	require.True(t, w.runUntil(2*time.Second, func() bool { return claimed }))
	w.cutOff(seat, rivals...)
	seat.do((*core.Core).Leave)
	w.run(400 * time.Millisecond)
	seat.do((*core.Core).SayFarewell)
	require.False(t, seat.status().Voter)
	clear(w.cut)
	require.False(t, w.runUntil(time.Second, func() bool { return seat.status().Voter }))
}

// afterFarewell is a whole pool, but for a stopped seat whose siblings keep its note and make no claim.
func afterFarewell(t *testing.T) (*world, *node, []*node) {
	w, seat := twoDown(t)
	w.stopCleanly(false, seat)
	siblings := w.named("c1", "c2")
	for _, n := range siblings {
		n.says = withoutClaims
	}
	w.startParty("d")
	w.startParty("e")
	w.requireProgress(10*time.Second, w.running())
	return w, seat, siblings
}

// The next start may not hear of the retirement, and would then find both siblings ready to vouch.
func TestARetirementThatASeatHasOnlyHeardOfDoesNotSpendItsNote(t *testing.T) {
	w, seat, siblings := afterFarewell(t)
	w.retire(siblings[1], siblings[0])
	require.True(t, w.runUntil(2*time.Second, func() bool { return !siblings[0].listedIn(w.newest) }))
	w.cutOff(seat, siblings...)
	seat.hears = func(*node, *wire.Envelope) bool { return false }
	seat.start()
	require.False(t, w.runUntil(3*time.Second, func() bool { return seat.status().Voter }))
	require.NotNil(t, seat.trail)
	seat.hears = nil
	require.True(t, w.runUntil(10*time.Second, func() bool { return seat.status().Voter }), w.describe())
}

// The disk with the note may yet be put back, beside the charter that lists both siblings.
func TestARetirementSpendsANoteOnlyOnceItIsSaved(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for _, disk := range []string{"proved", "wiped"} {
		t.Run(disk, func(t *testing.T) {
			w, seat, siblings := afterFarewell(t)
			for _, n := range siblings {
				w.retire(w.leader(), n)
				require.True(t, w.runUntil(2*time.Second, func() bool { return !n.listedIn(w.newest) }))
			}
			w.run(2 * time.Second)
			if disk == "wiped" {
				seat.wipe()
			}
			w.cutOff(seat, siblings...)
			seat.savesLate = true
			seat.start()
			require.False(t, w.runUntil(5*time.Second, func() bool { return seat.status().Voter }))
			require.Equal(t, w.newest.Version, seat.machine.Charter().Version)
			seat.saved = w.newest
			require.True(t, w.runUntil(5*time.Second, func() bool { return seat.status().Voter }), w.describe())
		})
	}
}

// With no leader, a wiped seat would otherwise recover without the siblings, on a peer's word that they have gone.
func TestAWipedSeatDoesNotRecoverOnHearsayThatItsSiblingsAreRetired(t *testing.T) {
	w, seat, siblings := afterFarewell(t)
	for _, n := range siblings {
		w.retire(w.leader(), n)
		require.True(t, w.runUntil(2*time.Second, func() bool { return !n.listedIn(w.newest) }))
	}
	w.run(time.Second)
	ran := w.cutPower()
	seat.wipe()
	seat.hears = func(_ *node, env *wire.Envelope) bool {
		if env.Status != nil {
			env.Status.Commit = nil // so that it cannot catch up
		}
		return true
	}
	for _, n := range ran {
		n.hears = func(_ *node, env *wire.Envelope) bool { env.Raft = nil; return true } // so that nobody is elected
	}
	start(append(ran, seat))
	w.run(8 * time.Second)
	require.NotNil(t, seat.trail)
	require.Contains(t, seat.status().Waiting, "another node of its provider")
	for _, n := range w.all {
		n.hears = nil
	}
	w.requireWhole()
}
