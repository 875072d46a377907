package simulation

// These tests load a pool whose machines count their work, and count the elections that follow.

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/ledger"
)

func newCountingPool(t *testing.T) *world {
	t.Parallel()
	w := newWorld(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	w.costs, w.keepBytes = map[uint64]time.Duration{}, 64<<20
	w.startAll()
	w.requireSeated(10 * time.Second)
	w.requireProgress(5*time.Second, w.all)
	return w
}

// overload has each node keep a second of its provider's share under way for 6 s, and upsets each every 2 s.
// It returns how often the lead changed.
func (w *world) overload(upset func(*node)) (changes int) {
	const work, step = 10 * time.Millisecond, 20 * time.Millisecond
	leader, windows, before := w.leader(), make([][]*fate, len(w.all)), w.judge.answers
	for passed := time.Duration(0); passed < 6*time.Second; passed += step {
		for i, n := range w.all {
			if passed%(2*time.Second) == time.Second {
				upset(n)
			}
			windows[i] = slices.DeleteFunc(windows[i], func(f *fate) bool { return f.took > 0 || f.err != nil })
			for range min(3, 100-len(windows[i])) {
				windows[i] = append(windows[i], n.submitCostly(work))
			}
		}
		w.run(step)
		if now := w.leader(); now != nil && now != leader {
			leader, changes = now, changes+1
		}
	}
	w.t.Log(w.judge.answers-before, "answers,", changes, "changes of leader")
	return changes
}

func TestMachinesThatPauseUnderAnOverloadKeepTheirLeader(t *testing.T) {
	w := newCountingPool(t)
	require.Zero(t, w.overload(func(n *node) { n.machineUntil = w.now + 700*time.Millisecond }))
	require.Empty(t, w.judge.alarms)
}

// To each seat, what is committed after the stall looks like the leader's own burst. The next leader had no part in it.
func TestAStallOfEveryDiskUnderAnOverloadCostsOneElectionAtMost(t *testing.T) {
	w := newCountingPool(t)
	end := w.now + 1400*time.Millisecond
	require.LessOrEqual(t, w.overload(func(n *node) { n.diskUntil = end }), 1)
}

func TestALeaderThatAppendsFourTimesItsShareLosesTheLead(t *testing.T) {
	t.Parallel()
	for name, pause := range map[string]time.Duration{"machines are prompt": 0, "machines pause": 300 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
			w.costs = map[uint64]time.Duration{}
			w.startAll()
			w.requireSeated(10 * time.Second)
			liar := w.leader()
			liar.applies = func(o *ledger.Outcome) { o.Cost.Work = 0 } // so that it holds nothing back
			for _, n := range w.followers() {
				n.machineUntil = w.now + pause
			}
			for end := w.now + time.Second; liar.status().IsLeader; w.run(10 * time.Millisecond) {
				require.Less(t, w.now, end, "it still leads")
				liar.submitCostly(40 * time.Millisecond)
			}
		})
	}
}
