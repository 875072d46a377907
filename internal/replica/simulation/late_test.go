package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/wire"
)

func TestASeatThatHearsItsRivalsLateHandsOverToASibling(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{2 * time.Second, 4 * time.Second, 10 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			w := newPatientPool(t, 1, five)
			seat := w.followers()[0]
			sibling := w.byName[seat.party+"1"]
			began := w.now
			seat.hears = func(from *node, env *wire.Envelope) bool {
				if from.party != seat.party { // The delay grows, as a queue's does.
					w.after(min(delay, w.now-began), func() { seat.do(func(c *core.Core) { c.Receive(from.name, env) }) })
				}
				return from.party == seat.party
			}
			w.run(delay + 10*time.Second)
			require.True(t, sibling.status().Voter)
			w.requireProgress(time.Second, []*node{sibling})
		})
	}
}

func TestAMirrorWithASlowDiskPassesADeadSeatOnToASoundSibling(t *testing.T) {
	t.Parallel()
	for seed := range effort.Pick[uint64](1, 4, 24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newPatientPool(t, seed, shape{parties: 5, nodes: 3, roundTrip: []time.Duration{30 * time.Millisecond, time.Millisecond}[seed%2]})
			seats := w.shuffledSeats()
			slow, sound := w.byName[seats[0].party+"1"], w.byName[seats[0].party+"2"]
			w.stopParty(seats[1].party)
			w.run(2 * time.Second)
			slow.syncTakes, slow.cachesWrites = 2900*time.Millisecond, true
			seats[0].crash(false)
			require.True(t, w.runUntil(20*time.Second, func() bool { return sound.status().Voter }), w.describe())
			w.run(2 * time.Second)
			w.stopParty(seats[2].party)
			w.requireProgress(3*time.Second, append(seats[3:], sound))
		})
	}
}

func TestASeatComesToRestIfAllItsProvidersDisksAreSlow(t *testing.T) {
	effort.NeedsFull(t)
	w := newPatientPool(t, 1, five)
	party := w.followers()[0].party
	for _, n := range w.nodesOf(party) {
		n.syncTakes, n.cachesWrites = 1500*time.Millisecond, true
	}
	w.run(20 * time.Second)
	seat := w.leader().seats().OfParty(party)
	require.Less(t, w.longestStall(70*time.Second), 3*time.Second)
	require.Equal(t, seat, w.leader().seats().OfParty(party))
}

// slowOnABareMajority leaves three providers, and gives one follower's seat a disk that is just short of hung.
func slowOnABareMajority(t *testing.T) (w *world, sound *node) {
	w = newPatientPool(t, 1, five)
	rest := w.followers()
	w.stopParty(rest[0].party)
	w.stopParty(rest[1].party)
	w.run(3 * time.Second)
	rest[2].syncTakes, rest[2].cachesWrites = 2500*time.Millisecond, true
	return w, rest[3]
}

func TestALeaderIsNotBlamedForCheckpointsThatWaitForASlowDisk(t *testing.T) {
	w, sound := slowOnABareMajority(t)
	blames := false
	sound.says = func(_ *node, env *wire.Envelope) *wire.Envelope {
		blames = blames || env.Status != nil && !env.Status.Led
		return env
	}
	w.run(15 * time.Second)
	require.False(t, blames)
}

// The seat cannot move while the pool needs its vote, and an entry waits for up to two of its syncs. A request waits 4 s.
func TestKnownIssueAVerySlowDiskStopsABareMajority(t *testing.T) {
	w, sound := slowOnABareMajority(t)
	w.run(5 * time.Second)
	var writes []*fate
	for range 30 {
		writes = append(writes, sound.write())
		w.run(300 * time.Millisecond)
	}
	w.run(4 * time.Second)
	late := slices.DeleteFunc(writes, func(f *fate) bool { return f.took > 0 && f.took < 4*time.Second })
	known.Issue(t, len(late) == 0, "%d writes of 30 got no answer in time", len(late))
}
