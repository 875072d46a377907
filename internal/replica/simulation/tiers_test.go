package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
)

var five = shape{parties: 5, nodes: 2, roundTrip: 30 * time.Millisecond}

func (w *world) stopParty(party string) {
	for _, n := range w.all {
		if n.party == party {
			n.crash(false)
		}
	}
}

func (w *world) startAll() {
	for _, n := range w.all {
		n.start()
	}
}

func (w *world) requireAnswer(n *node) *fate {
	w.t.Helper()
	f := n.write()
	require.True(w.t, w.runUntil(2*time.Second, func() bool { return f.took > 0 }), w.describe())
	return f
}

func TestAnswersAreMajorityOnlyWhileTwoAreDownAndAreCertifiedLater(t *testing.T) {
	w := newPool(t, 1, five)
	w.stopParty("a")
	w.requireCertified(5*time.Second, w.all[2:])
	require.Zero(t, w.judge.majorityAnswers)

	w.stopParty("b")
	w.requireProgress(5*time.Second, w.all)
	mirror := w.byName["e1"]
	f := w.requireAnswer(mirror)
	require.False(t, f.certified)
	require.Less(t, mirror.core.CertifiedThrough(), f.seq)
	require.Equal(t, []string{"a", "b"}, w.byName["e0"].status().Overdue)

	w.byName["b0"].start()
	require.True(t, w.runUntil(2*time.Second, func() bool { return mirror.core.CertifiedThrough() >= f.seq }))
	require.True(t, w.requireAnswer(mirror).certified)
}

func TestOneSlowSeatAndOneDeadDoNotStopThePool(t *testing.T) {
	w := newPool(t, 1, five)
	followers := w.followers()
	w.stopParty(followers[0].party)
	followers[1].diskUntil = w.now + time.Minute
	w.run(2 * time.Second)
	require.False(t, w.requireAnswer(followers[2]).certified)
}

func TestACharterMayForbidTheWeakerTier(t *testing.T) {
	s := five
	s.certifiedOnly = true
	w := newPool(t, 1, s)
	w.stopParty("a")
	w.requireProgress(5*time.Second, w.all)
	w.stopParty("b")
	w.run(100 * time.Millisecond)
	w.requireNoService(5 * time.Second)
	require.Contains(t, w.byName["e0"].status().Waiting, "the charter forbids a bare majority")
	w.startAll()
	w.requireWhole()
	require.Zero(t, w.judge.majorityAnswers)
}

// moveSeatOnABareMajority stops provider a and the seat b0. Its heir must not certify, since b0 could be voting on another branch.
func (w *world) moveSeatOnABareMajority(powerLoss bool) (heir *node) {
	w.stopParty("a")
	w.byName["b0"].crash(powerLoss)
	heir = w.byName["b1"]
	require.True(w.t, w.runUntil(10*time.Second, func() bool { return heir.status().Voter }))
	w.run(time.Second)
	require.False(w.t, w.requireAnswer(heir).certified)
	return heir
}

// After a reboot they do not: see TestKnownIssueASeatThatRebootsAsAProviderStopsLeavesFourUncertified.
func TestASeatThatABareMajorityMovedCertifiesOnlyOnceItsSiblingsFollow(t *testing.T) {
	w := newPool(t, 1, five)
	w.moveSeatOnABareMajority(false)
	w.byName["b0"].start()
	w.requireCertified(5*time.Second, w.all[2:])
}

func TestAClearanceTakesThreeTripsAndAQueryTwo(t *testing.T) {
	t.Parallel()
	const trip = 100 * time.Millisecond // long, so that a further trip stands out from disks and pacing
	w := newWorld(t, 1, shape{parties: 5, nodes: 2, roundTrip: 2 * trip})
	w.startAll()
	w.requireSeated(20 * time.Second)
	for _, n := range w.all {
		f := w.requireAnswer(n)
		require.True(t, f.certified)
		require.Less(t, f.took, 7*trip/2, n.name)

		began := w.now
		n.read()
		require.True(t, w.runUntil(time.Second, func() bool { return len(n.barriers) == 0 }))
		require.Less(t, w.now-began, 5*trip/2, n.name)
	}
}

func TestABareMajorityKeepsItsDiskAndMemoryBounded(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	w := newWorld(t, 1, shape{parties: 5, nodes: 1, roundTrip: time.Millisecond})
	w.startAll()
	w.requireSeated(5 * time.Second)
	w.stopParty("a")
	w.stopParty("b")
	w.startLoad(10 * time.Millisecond)
	n := w.byName["e0"]
	w.run(15 * time.Second)
	s := n.status()
	require.Greater(t, s.Commit, s.Certified+2000)
	require.Less(t, s.MemoryBytes, 32<<10)
	files, err := n.fs.List("/log")
	require.NoError(t, err)
	require.Less(t, len(files), 30, fmt.Sprint(files))
	w.startAll()
	w.requireCertified(10*time.Second, w.all)
}
