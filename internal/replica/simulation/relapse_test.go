package simulation

// These tests keep what reviews and long runs of the random schedules found.

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/wire"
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
	effort.NeedsFull(t)
	t.Parallel()
	runSchedule(t, 632, false, (*nemesis).stopGently, (*nemesis).slowDown)
}

// The only seat's disk is wiped while a node that has just been retired has the only other copy.
func TestAPoolOfOneLosesNothingThatOnlyARetiredNodeHolds(t *testing.T) {
	t.Parallel()
	runSchedule(t, 619, false, (*nemesis).stopGently, (*nemesis).slowDown)
}

// A seat that is below its floor, or awaits its siblings, does not count, and may yet vote
// for a former seat whose end it has not applied. Here c0's statuses are made to say so of b1.
func TestARecoveryHearsANodeThatASeatWhichDoesNotCountMayElect(t *testing.T) {
	w := newPool(t, 1, fifteen)
	w.cutPower()
	w.byName["c0"].says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		if s := env.Status; len(s.GetSeatNodes()) > 0 {
			s.Member, s.SeatNodes = 0, append(s.SeatNodes, "b1")
		}
		return env
	}
	for _, n := range w.all {
		if n.name != "b1" {
			n.start()
		}
	}
	w.requireNoService(5 * time.Second)
	w.startAll()
	w.requireWhole()
}
