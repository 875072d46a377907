package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/wire"
)

// A leaving seat keeps the leader in place, and its move needs a seat that has just rebooted.
// From pool version 6 an announcement keeps such a move out of the log, so the pool is in version 5.
func TestASeatRecoversPastALeaderThatCanCommitNothing(t *testing.T) {
	s := five
	s.version = 5
	w := newPool(t, 1, s)
	leader, rest := w.leader(), w.followers()
	w.stopParty(rest[0].party)
	w.run(longSilence)
	w.onClaim(leader, func() { rest[2].crash(true) })
	rest[1].do((*core.Core).Leave)
	require.True(t, w.runUntil(time.Second, func() bool { return !rest[2].up() }))
	w.run(time.Second)
	require.True(t, leader.status().Moving)
	rest[2].start()
	w.requireProgress(15*time.Second, w.running())
}

// The later term's log is the shorter and commits nothing, and the other two have a snapshot of their own branch.
func TestSeatsGiveWayToAShorterLogOfALaterTerm(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	liar, rest := w.leader(), w.followers()
	x := newTwins(w, liar.party, 2)
	liar.twin.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		if env.Status != nil {
			env.Status.Acked = false
		}
		return env
	}
	w.groups([]*node{liar, rest[0], rest[1]}, []*node{liar.twin, rest[2], rest[3]})
	w.startAll()
	w.run(time.Second)
	require.Greater(t, rest[2].status().Term, liar.status().Term)
	liar.twin.crash(false)
	w.compacting()
	x.requireOneHistory(len(x.copies))
}

// The winners' log has passed its own, so only their feeds show the fork, and it follows no leader.
func TestALoserInALaterTermAsksASecondRivalAndRebuilds(t *testing.T) {
	w := newWorld(t, 1, shape{parties: 5, nodes: 1, roundTrip: time.Millisecond})
	w.keepBytes = 16 << 20
	w.begin()
	liar, rest := w.leader(), w.followers()
	x, loser := newTwins(w, liar.party, 2), rest[0]
	w.groups([]*node{liar, loser, rest[1]}, []*node{liar.twin, rest[2], rest[3]})
	w.startAll()
	w.run(2 * time.Second)
	liar.crash(false)
	w.groups([]*node{liar.twin, rest[1], rest[2], rest[3]})
	w.run(5 * time.Second)
	require.Greater(t, rest[2].status().Commit, loser.status().Commit)
	loser.enter(rest[2], rest[2].status().Term+1)
	w.run(time.Second)
	x.deal(func(string) int { return 1 }, false)
	require.True(t, w.runUntil(5*time.Second, func() bool { return loser.undos > 0 }))
	x.requireOneHistory(1)
}

func TestUnderCertifiedOnlyARebootedSeatReturnsWhileAProviderIsDown(t *testing.T) {
	w := newCertifiedOnlyPool(t)
	rest := w.followers()
	w.stopParty(rest[0].party)
	w.run(longSilence)
	rest[1].crash(true)
	w.run(time.Second)
	rest[1].start()
	w.requireProgress(15*time.Second, w.running())
}
