package simulation

// These tests keep what long runs of the random schedules found.

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The copy ends in entries that no mirror took, and that the seat then went on without.
func TestTheOnlySeatIsRestoredToEntriesThatWereLost(t *testing.T) {
	t.Parallel()
	for _, trusted := range []bool{false, true} {
		t.Run(fmt.Sprint("one owner: ", trusted), func(t *testing.T) {
			w := newPool(t, 1, shape{parties: 1, nodes: 2, roundTrip: time.Millisecond, trusted: trusted})
			seat, mirror := w.all[0], w.all[1]
			w.run(time.Second)
			w.cutOff(seat, mirror)
			w.run(time.Second)
			require.Greater(t, seat.status().Commit, mirror.status().Commit)
			backup := seat.copyDisk(true)
			seat.wipe()
			clear(w.cut)
			seat.start()
			w.requireProgress(10*time.Second, w.all)
			seat.crash(true)
			seat.fs = backup
			seat.start()
			w.requireWhole()
		})
	}
}

// A fourth seat is being added, so the opening needs both other seats, and the library only one.
// They took turns to grant a pre-vote and to refuse the vote, for ever.
func TestACandidateWaitsForThePreVotesThatItsOpeningNeeds(t *testing.T) {
	t.Parallel()
	runSchedule(t, 632, false, (*nemesis).stopGently, (*nemesis).slowDown)
}
