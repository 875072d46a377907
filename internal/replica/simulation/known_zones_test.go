package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/replica/ledger"
)

// placed starts providers of three nodes. Each has a letter for the zone of each node, and the seats begin at the first.
func placed(t *testing.T, zones func(party int) string, parties int) *world {
	w := newWorld(t, 1, shape{parties: parties, nodes: 3, roundTrip: 30 * time.Millisecond, zoned: true})
	w.vacateAfter = 0
	for i, n := range w.all {
		n.zone = zones(i / 3)[i%3 : i%3+1]
		n.start()
	}
	w.requireSeated(5 * time.Second)
	return w
}

func (w *world) spreadsToAtMost(seats int) bool {
	w.run(spreadsWithin)
	w.requireSeated(5 * time.Second)
	return w.spread()[0] <= seats
}

func TestKnownIssueALeaderKeepsItsSeatInACrowdedZone(t *testing.T) {
	effort.NeedsFull(t)
	spreads := map[bool]bool{} // by whether the only seat that can leave the zone leads
	for mover := 0; mover < 5 && len(spreads) < 2; mover++ {
		w := placed(t, func(party int) string {
			return []string{"xyz", "xxx", "xxx", "yyy", "zzz"}[(party+5-mover)%5]
		}, 5)
		spreads[w.leader() == w.all[3*mover]] = w.spreadsToAtMost(2)
	}
	require.True(t, spreads[false])
	require.Contains(t, spreads, true)
	known.Issue(t, spreads[true], "three seats of five stay in one zone for as long as one of them leads")
}

func TestKnownIssueASpreadOfTwoMovesIsNeverFound(t *testing.T) {
	spreads := func(zones ...string) bool {
		return placed(t, func(party int) string { return zones[party] }, 4).spreadsToAtMost(1)
	}
	require.True(t, spreads("abd", "abd", "bda", "cda"))
	known.Issue(t, spreads("abc", "abc", "bda", "cda"), "two seats of four stay in one zone, although each could have its own")
}

func TestKnownIssueASeatThatPausesAsTheLeaderDiesStopsThreeProviders(t *testing.T) {
	servesAfter := func(t *testing.T, leaderLives time.Duration) bool {
		w := newPatientPool(t, 1, fifteen)
		leader, rest := w.leader(), w.followers()
		paused, near, far := rest[0], rest[1], rest[2]
		w.stopParty(rest[3].party)
		w.run(3 * time.Second)
		claimed := false
		onSeatsEntry(leader, func(*ledger.Entry) {
			if claimed = true; leaderLives == 0 {
				w.cut[[2]*node{leader, far}] = true
			}
		})
		paused.pausedUntil = w.now + time.Hour
		require.True(t, w.runUntil(10*time.Second, func() bool { return claimed }))
		w.run(20*time.Millisecond + leaderLives)
		w.stopParty(leader.party)
		paused.pausedUntil = w.now
		require.Len(t, slices.DeleteFunc(slices.Clone(w.all), func(n *node) bool { return !n.up() }), 9)
		return w.serves(near)
	}
	t.Run("later", func(t *testing.T) { require.True(t, servesAfter(t, 3*time.Second)) })
	known.Issue(t, servesAfter(t, 0), "nine nodes of three providers run, and clear nothing")
}
