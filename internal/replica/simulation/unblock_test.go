package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The claimant stops at once, so three providers have the entries before its move, and no fourth.
func TestUnderCertifiedOnlyNoReadShowsWhatWaitsBeforeAMove(t *testing.T) {
	w, _ := besideAVacancy(t, 1, true)
	leader, dead := w.leader(), w.followers()[0]
	dead.crash(false)
	w.onClaim(leader, func() { w.stopParty(dead.party) })
	require.True(t, w.runUntil(5*time.Second, func() bool { return leader.status().Certified < leader.status().Commit }))
	w.requireNoService(10 * time.Second)
	leader.hears = nil
	w.startAll()
	w.requireCertified(15*time.Second, w.all)
}
