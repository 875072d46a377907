package simulation

// These tests stop whole machines again and again. Only here do nodes measure their stalls.

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/cadence"
	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/base/stalls"
)

// meterStalls gives each process, now and after any restart, what a node's stalls.Watcher would.
func (w *world) meterStalls() {
	for _, n := range w.all {
		if !n.up() {
			continue
		}
		if n.core.Stalls == nil {
			meter := &stalls.Meter{}
			n.core.Stalls = func() stalls.Reading { return meter.Ran(w.now) }
		}
		n.later(0, func() { n.core.Stalls() })
	}
	w.after(cadence.Step-w.now%cadence.Step, w.meterStalls)
}

// newMeteredPool returns a pool whose nodes have run for long enough to be known as steady.
func newMeteredPool(t *testing.T, seed uint64, s shape) *world {
	t.Helper()
	t.Parallel()
	w := newWorld(t, seed, s)
	w.vacateAfter = 0
	if s.zoned { // The seats begin well spread.
		for i, n := range w.all {
			n.zone = fmt.Sprint("z", (i/s.nodes+i%s.nodes)%3)
		}
	}
	w.startAll()
	w.meterStalls()
	w.requireSeated(10 * time.Second)
	w.run(stalls.HalfLife)
	w.startLoad(100 * time.Millisecond)
	return w
}

// stall stops some nodes together for half of the time, in stalls of 50 ms up to a length, until end is called.
func (w *world) stall(longest time.Duration, nodes ...*node) (end func()) {
	const shortest = 50 * time.Millisecond
	ended := false
	var next func()
	next = func() {
		if ended {
			return
		}
		stopped := shortest + w.upTo(longest-shortest)
		for _, n := range nodes {
			n.pausedUntil = max(n.pausedUntil, w.now+stopped)
		}
		w.after(stopped+shortest+w.upTo(longest-shortest), next)
	}
	next()
	return func() { ended = true }
}

var (
	fiveAlone = shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond}
	bookAlone = shape{parties: 3, nodes: 1, roundTrip: time.Millisecond, trusted: true}
)

// These stalls are too short to pass for death. Followers would replace the first leader as slow, and then rest.
func TestEachLeaderThatKeepsStallingGivesWay(t *testing.T) {
	t.Parallel()
	for seed := range effort.Pick[uint64](2, 2, 40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newMeteredPool(t, seed, []shape{fiveAlone, bookAlone}[seed%2])
			for range w.parties / 2 {
				slow := w.leader()
				end := w.stall(120*time.Millisecond, slow)
				require.True(t, w.runUntil(4*time.Second, func() bool { return !slow.status().IsLeader }))
				w.run(time.Second)
				require.True(t, slow.status().Stalls)
				require.NotContains(t, []*node{nil, slow}, w.leader())
				end()
			}
		})
	}
}
