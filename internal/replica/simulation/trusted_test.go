package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/replica/ledger"
)

// repairSeat wipes the seat a0 of three, and starts it again.
func repairSeat(t *testing.T) (*world, *node) {
	w := newPool(t, 1, shape{parties: 3, nodes: 3, roundTrip: time.Millisecond})
	seat := w.byName["a0"]
	seat.wipe()
	seat.start()
	return w, seat
}

// trustTwoOfThree cuts all power, and starts providers a and b on their administrators' word.
func (w *world) trustTwoOfThree() {
	for _, n := range w.all {
		n.crash(true)
	}
	for _, n := range w.all[:6] {
		n.trustDisk = true
		n.start()
	}
}

func TestTrustDiskRestartsThePoolFromTheMomentThatASeatHasReturned(t *testing.T) {
	t.Parallel()
	for _, slow := range []time.Duration{0, 30 * time.Millisecond} {
		t.Run(fmt.Sprint("a sync takes ", slow), func(t *testing.T) {
			w, seat := repairSeat(t)
			old := memberOf(seat)
			seat.syncTakes = slow
			require.True(t, w.runUntil(10*time.Second, func() bool { s := seat.status(); return s.Ready && !s.Returning }))
			require.Greater(t, memberOf(seat), old)
			require.True(t, ledger.MadeBy(memberOf(seat), seat.lastStored()[1]))
			w.trustTwoOfThree()
			require.True(t, w.serves(seat), w.describe())
		})
	}
}

// The seat would have to believe one rival that its claim was committed. Any disk of the third provider's ends the stop, even an empty one.
func TestKnownIssueAPowerCutAsASeatMovesOutlastsTrustDisk(t *testing.T) {
	w, seat := repairSeat(t)
	rival := w.byName["b0"]
	old := rival.seats().OfParty("a")
	require.True(t, w.runUntil(10*time.Second, func() bool { return rival.status().Moving }))
	w.groups(w.all[:3], w.all[3:])
	w.run(100 * time.Millisecond)
	require.NotEqual(t, old, rival.seats().OfParty("a"))
	require.True(t, seat.status().Returning)
	clear(w.cut)
	w.trustTwoOfThree()
	served, waiting := w.serves(seat), seat.status().Waiting
	for _, n := range w.nodesOf("c") {
		n.wipe()
		n.start()
	}
	w.requireWhole()
	known.Issue(t, served, "the seat waited for %s", waiting)
}

// Nodes ignore another release, so to each half the other is down.
func TestKnownIssueAProviderThatUpgradesEarlyDoesNotCountTowardTheNewMajority(t *testing.T) {
	w, early := besideAVacancy(t, 1, false)
	rest := w.followers()
	late, last := rest[0].party, rest[1].party
	for _, n := range w.all {
		n.crash(false)
	}
	for _, n := range w.all {
		if n.party != late && n.party != last {
			n.start()
		}
	}
	served := w.serves(rest[2])
	w.startParty(late)
	w.requireCertified(15*time.Second, w.running())
	require.NotEmpty(t, w.leader().seats().OfParty(early).Node)
	known.Issue(t, served, "three providers of five waited for a fourth")
}
