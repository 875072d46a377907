package simulation

// These tests are of a power cut that finds a seat with a node that has left the charter.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/wire"
)

func (n *node) hasApplied(version uint64) bool { return n.machine.Charter().Version >= version }

func TestSeatsRecoverFromAPowerCutJustAfterTheLeaderHasLeftTheCharter(t *testing.T) {
	t.Parallel()
	for _, parties := range effort.Pick([]int{5}, []int{3, 4, 5}, []int{3, 4, 5, 6}) {
		for _, how := range []string{"removed", "retired"} {
			t.Run(fmt.Sprint(how, " of ", parties), func(t *testing.T) {
				w := newPool(t, 1, shape{parties: parties, nodes: 2, roundTrip: 30 * time.Millisecond})
				gone, rest := w.leader(), w.followers()
				if how == "removed" {
					w.remove(rest[0], gone.party)
				} else {
					w.retire(rest[0], gone)
				}
				require.True(t, w.runUntil(time.Second, func() bool {
					return !slices.ContainsFunc(rest, func(n *node) bool { return !n.hasApplied(w.charter.Version + 1) })
				}))
				w.run(5 * time.Millisecond)
				require.Equal(t, gone.name, rest[0].seats().OfParty(gone.party).Node)
				start(w.cutPower())
				w.requireWhole()
			})
		}
	}
}

// Two seats and the one that is being removed get the removal and a command behind it. If they committed
// both, and those two disks then went back, only the removed node would hold the command.
func TestABareMajorityCommitsNothingPastARemovalWithTheRemovedSeat(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	leader, rest := w.leader(), w.followers()
	gone := rest[0]
	rest[1].crash(false)
	rest[2].crash(false)
	w.requireProgress(5*time.Second, w.running())
	for _, n := range w.running() {
		n.taskTakes = 100 * time.Millisecond
	}
	w.remove(leader, gone.party)
	w.run(5 * time.Millisecond)
	behind := []*fate{leader.write(), leader.write()}
	w.run(3 * time.Second)
	require.False(t, gone.listedIn(w.newest))
	for _, f := range behind {
		require.Zero(t, f.seq, "a command was applied on the word of a removed seat")
	}
}

// The removed node may have won votes that a recovering seat has forgotten, so none that can still vote for it may be left.
func TestARecoveryWaitsForADepartedSeatWhileAVoterStillCountsIt(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	gone, rest := w.leader(), w.followers()
	unaware, aware := rest[0], rest[1:]
	unaware.hears = func(_ *node, env *wire.Envelope) bool {
		env.Raft, env.Feed = nil, nil
		return true
	}
	w.remove(aware[0], gone.party)
	require.True(t, w.runUntil(time.Second, func() bool {
		return !slices.ContainsFunc(aware, func(n *node) bool { return !n.hasApplied(w.charter.Version + 1) })
	}))
	w.run(5 * time.Millisecond)
	gone.crash(true)
	for _, n := range aware {
		n.crash(true)
		n.start()
	}
	require.False(t, w.runUntil(5*time.Second, func() bool { return aware[0].status().Voter }))
	unaware.hears = nil
	w.requireWhole()
}

// A node that has saved its own departure refuses to start, and none or only some of the others have learned of it.
func TestSeatsRecoverFromAPowerCutInTheMomentOfADeparture(t *testing.T) {
	t.Parallel()
	for seed := range effort.Pick[uint64](6, 24, 300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newPool(t, seed, shape{parties: 3 + int(seed%3), nodes: 2, roundTrip: 30 * time.Millisecond})
			seats := w.shuffledSeats()
			gone, through := seats[0], seats[w.rand.IntN(2)]
			for _, n := range seats[1:] {
				n.taskTakes = w.upTo(10 * time.Millisecond)
			}
			if w.parties > 3 && w.percent(50) {
				w.remove(through, gone.party)
			} else {
				w.retire(through, gone)
			}
			require.True(t, w.runUntil(time.Second, func() bool { return gone.hasApplied(w.charter.Version + 1) }))
			w.run(w.upTo(10 * time.Millisecond))
			w.cutPower()
			start(w.members())
			w.requireWhole()
		})
	}
}

// The newcomer finds both others' signatures on a checkpoint, and is then the second rival that the lost seat needs.
func TestAPoolThatReplacesOneOfThreeOutlivesALostDiskOnceItHasSignedSince(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: 30 * time.Millisecond})
	leader, gone, lost := w.leader(), w.followers()[0], w.followers()[1]
	w.removeAll(leader, gone)
	w.run(2500 * time.Millisecond)
	w.admit(leader, "f")
	require.True(t, w.runUntil(time.Second, func() bool { return lost.hasApplied(w.charter.Version + 2) }))
	lost.wipe()
	start(w.members())
	w.requireWhole()
}
