package simulation

// These tests are of which seats an administrator may trust, and need trust, after a power cut.

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/wire"
)

func TestADiskThatHasCountedIsTrustedThoughItNeverServed(t *testing.T) {
	w := newWorld(t, 1, shape{parties: 3, nodes: 1, roundTrip: 30 * time.Millisecond})
	w.startAll()
	left := w.pick("a0 b0")
	for _, n := range left {
		n.hears = func(_ *node, env *wire.Envelope) bool { // Once it votes, no read of its own is answered.
			if env.Status != nil && n.status().Voter {
				env.Status.Echo = 0
			}
			return true
		}
	}
	w.run(2 * time.Second)
	require.NotEmpty(t, w.judge.history)
	w.cutPower()
	for _, n := range left {
		require.False(t, n.served)
		n.hears, n.trustDisk = nil, true
		n.start()
	}
	w.requireProgress(10*time.Second, left)
}

// Its status would send an administrator to trust a disk that was put back, and to no purpose.
func TestASeatBelowAFloorThatIsStillHeldAsksForNoAnswer(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: time.Millisecond})
	behind, holder, gone := w.all[0], w.all[1], w.all[2]
	old := w.copyDisks()
	w.run(time.Second)
	w.cutPower()
	old.putBack(behind)
	behind.hears = func(_ *node, env *wire.Envelope) bool { env.Feed = nil; return true }
	w.groups([]*node{behind, holder}, []*node{behind, gone})
	w.startAll()
	require.True(t, w.runUntil(5*time.Second, func() bool { return !behind.status().Returning }))
	gone.crash(true)
	w.run(10 * time.Second)
	require.False(t, behind.status().Voter)
	require.NotContains(t, behind.status().Waiting, "an answer from")
	require.Contains(t, holder.status().Waiting, "an answer from c0")

	holder.crash(false)
	w.run(2 * time.Second)
	require.Contains(t, behind.status().Waiting, "an answer from")
	behind.hears, holder.trustDisk = nil, true
	holder.start()
	w.requireProgress(10*time.Second, w.running())
}
