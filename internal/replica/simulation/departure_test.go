package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
	"github.com/airpact/airpact/internal/replica/wire"
	"github.com/airpact/airpact/internal/rules/charter"
)

func (n *node) mayRetire(leaver *node) bool {
	return n.mayLeave(func(_ charter.Provider, m charter.Node) bool { return m.Name == leaver.name })
}

func withoutClaims(_ *node, env *wire.Envelope) *wire.Envelope {
	env.Claim = nil
	return env
}

// The seats are counted while a newcomer has none, and the retirement is logged after it has taken one.
func TestANewcomerTakesASeatAfterItsRetirementIsCounted(t *testing.T) {
	t.Parallel()
	for _, parties := range []int{1, 2, 3, 4} {
		t.Run(fmt.Sprint(parties), func(t *testing.T) {
			w := newPool(t, 1, shape{parties: parties, nodes: 2, roundTrip: 30 * time.Millisecond})
			through := w.leader()
			w.admit(through, "z")
			newcomer, slow := w.byName["z0"], []*node{w.byName["z0"], w.byName["z1"]}
			if parties >= 3 { // one seat is already failed, and has yet to move
				seat := w.followers()[0]
				slow = append(slow, w.byName[seat.party+"1"])
				w.after(time.Second, func() { w.retire(through, seat) })
			}
			for _, n := range slow {
				n.says = withoutClaims
			}
			w.run(3 * time.Second)
			allowed := through.mayRetire(newcomer)
			newcomer.says = nil
			require.True(t, w.runUntil(10*time.Second, func() bool { return newcomer.status().Voter }), w.describe())
			if allowed {
				w.retire(through, newcomer)
			}
			w.run(time.Second)
			for _, n := range slow {
				n.says = nil
			}
			w.requireWhole()
			require.Equal(t, parties%2 == 0, allowed)
		})
	}
}

// The outgoing seats decide too, and a leader may be slow to end the move.
func TestASeatIsNotRetiredWhileTheOutgoingSeatsNeedIt(t *testing.T) {
	w := newPool(t, 1, shape{parties: 2, nodes: 2, roundTrip: 30 * time.Millisecond})
	through, other := w.leader(), w.followers()[0]
	w.admit(through, "z")
	require.True(t, w.runUntil(10*time.Second, func() bool { return len(through.status().Peers) == 3 }))
	require.True(t, through.status().Moving)
	require.False(t, through.mayRetire(other))
	require.True(t, w.runUntil(time.Second, func() bool { return !through.status().Moving }))
	require.True(t, through.mayRetire(other))
	w.retire(through, other)
	w.requireWhole()
}

// A seat dies after a mirror's retirement is counted, and that mirror claims it.
func TestAMirrorIsRetiredAtEveryMomentOfTakingASeat(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for moment := time.Duration(0); moment < 200*time.Millisecond; moment += 20 * time.Millisecond {
		t.Run(moment.String(), func(t *testing.T) {
			w := newPool(t, uint64(moment), shape{parties: 3, nodes: 2, roundTrip: 30 * time.Millisecond})
			through, holder := w.leader(), w.followers()[0]
			mirror := w.byName[holder.party+"1"]
			require.True(t, through.mayRetire(mirror))
			holder.crash(true)
			w.onClaim(through, func() { w.after(moment, func() { w.retire(through, mirror) }) })
			require.True(t, w.runUntil(5*time.Second, func() bool { return !mirror.listedIn(w.newest) }))
			w.requireProgress(5*time.Second, w.members())
			holder.start()
			w.requireWhole()
		})
	}
}

func TestARivalThatTakesARetiredNodesNameDoesNotCountAsItsSeat(t *testing.T) {
	effort.NeedsFull(t)
	w := newPool(t, 1, shape{parties: 3, nodes: 2, roundTrip: time.Millisecond})
	watcher, retired, liar := w.leader(), w.followers()[0], w.followers()[1]
	member := memberOf(retired)
	w.byName[retired.party+"1"].says = withoutClaims
	w.retire(watcher, retired)
	w.run(time.Second)
	retired.crash(false)
	w.all = slices.DeleteFunc(w.all, func(n *node) bool { return n == retired })
	w.add(watcher, liar.party, retired.name)
	w.byName[retired.name].says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		if env.Status != nil {
			env.Status.Member = member
		}
		return env
	}
	liar.crash(false)
	liar.start()
	heard := false
	w.runUntil(10*time.Second, func() bool {
		for _, n := range []*node{watcher, liar} {
			for _, seat := range n.status().Peers {
				heard = heard || (seat.Node == retired.name && seat.Heard)
				require.False(t, seat.Node == retired.name && seat.Votes)
			}
		}
		return false
	})
	require.True(t, heard)
}

func TestANodeThatMissedMostKeysTakesASnapshotAndDropsItsAlarm(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: time.Millisecond})
	followers := w.followers()
	away := followers[0]
	away.crash(false)
	for _, n := range followers[1:3] {
		w.rotate(w.leader(), n)
		w.run(3 * time.Second)
	}
	w.compacting()
	away.start()
	require.True(t, w.runUntil(5*time.Second, func() bool { return len(away.status().Alarms) > 0 }))
	w.requireWhole()
	require.Empty(t, away.status().Alarms)
}

// usurpedPool has a rival list the name of a retired node whose seat has not moved.
func usurpedPool(t *testing.T) (w *world, leader *node, seat ledger.Seat, honest []*node) {
	w = newPool(t, 1, shape{parties: 5, nodes: 2, roundTrip: time.Millisecond})
	leader, followers := w.leader(), w.followers()
	retired, liar, view := followers[0], followers[1], leader.host.Ledger.View()
	w.byName[retired.party+"1"].says = withoutClaims
	w.retire(leader, retired)
	w.run(time.Second)
	retired.crash(false)
	w.all = slices.DeleteFunc(w.all, func(n *node) bool { return n == retired })
	w.add(leader, liar.party, retired.name)
	w.run(2 * time.Second)
	return w, leader, view.Seats.OfNode(retired.name), followers[2:]
}

func TestARivalThatTakesARetiredNodesNameCannotAcknowledgeForItsSeat(t *testing.T) {
	w, leader, seat, honest := usurpedPool(t)
	for _, n := range honest {
		n.crash(false)
	}
	w.run(10 * time.Millisecond)
	leader.write()
	w.run(20 * time.Millisecond)
	before := leader.status()
	require.True(t, before.IsLeader)
	ack := &wire.Raft{Type: int32(raftpb.MsgAppResp), From: seat.Member, To: memberOf(leader), Term: before.Term, Index: before.Commit + 1}
	leader.do(func(c *core.Core) {
		c.Receive(seat.Node, w.stamp(&wire.Envelope{Raft: []*wire.Raft{ack}}))
	})
	w.run(20 * time.Millisecond)
	require.Equal(t, before.Commit, leader.status().Commit, "two providers of five committed an entry")
}

func TestARivalThatTakesARetiredNodesNameCannotAnswerAReturningSeatForIt(t *testing.T) {
	w, leader, seat, honest := usurpedPool(t)
	for _, n := range append(honest, leader) {
		n.crash(true)
		n.start()
	}
	require.False(t, w.runUntil(10*time.Second, func() bool { return leader.status().Voter }))
	require.Contains(t, leader.status().Waiting, seat.Node)
}

// In a pool of two, a seat whose node is retired can never move again.
func TestInAPoolOfTwoARetirementThatRacesAHandoverStopsNothing(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay <= 300*time.Millisecond; delay += 20 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			w := newPool(t, 1, shape{parties: 2, nodes: 2, roundTrip: 30 * time.Millisecond})
			leader, holder := w.leader(), w.followers()[0]
			mirror := w.byName[holder.party+"1"]
			require.True(t, mirror.mayRetire(mirror))
			holder.do((*core.Core).Leave)
			w.run(delay)
			w.retire(mirror, mirror)
			w.run(2 * time.Second)
			require.True(t, w.serves(leader), leader.status().Waiting)
			require.Equal(t, leader.seats().OfNode(mirror.name).Member != 0, mirror.listedIn(w.newest), "it is retired unless it has the seat")
		})
	}
}
