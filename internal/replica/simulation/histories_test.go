package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/core"
	"github.com/airpact/airpact/internal/replica/ledger"
)

// elect restarts some nodes, so that they hold an election.
func (w *world) elect(nodes []*node) {
	for _, n := range nodes {
		n.crash(false)
	}
	start(nodes)
	w.requireProgress(10*time.Second, nodes)
}

// Four disks are put back and trusted, which is beyond the budget. The fifth returns once they have compacted their log.
func TestANodeWithAnotherCertifiedHistoryStopsAlthoughItsPeersHaveCompacted(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for _, elections := range []int{0, 1, 4} { // that only the fifth remembers
		t.Run(fmt.Sprint(elections), func(t *testing.T) {
			w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: time.Millisecond})
			w.judge.dishonest, w.judge.mayFork, w.judge.beyondBudget = true, true, true
			others, fifth, copies := w.all[:4], w.all[4], map[*node]*vfs.MemFS{}
			for _, n := range others {
				copies[n] = n.copyDisk(true)
			}
			w.run(time.Second)
			for range elections {
				w.elect(w.all)
			}
			w.cutPower()
			for _, n := range others {
				n.fs, n.trustDisk = copies[n], true
			}
			start(others)
			w.requireProgress(10*time.Second, others)
			w.run(10 * time.Second)
			w.elect(others) // They remember their terms from their snapshots.

			installs := w.judge.installs
			fifth.start()
			require.False(t, w.runUntil(5*time.Second, func() bool { return fifth.core.Available() }))
			require.True(t, slices.ContainsFunc(fifth.status().Alarms, func(a core.Alarm) bool { return a.Kind == core.AlarmHistory }), w.describe())
			require.Equal(t, installs, w.judge.installs)
			w.requireProgress(5*time.Second, others)
		})
	}
}

// The same, but each of the others has since lost its disk and taken a rival's snapshot.
func TestASecondCertifiedHistoryIsFoundAlthoughItPartedBeforeARivalsSnapshot(t *testing.T) {
	effort.NeedsFull(t)
	w := newPool(t, 1, shape{parties: 6, nodes: 1, roundTrip: time.Millisecond})
	w.judge.dishonest, w.judge.mayFork, w.judge.beyondBudget = true, true, true
	others, last, copies := w.all[:5], w.all[5], map[*node]*vfs.MemFS{}
	for _, n := range others {
		copies[n] = n.copyDisk(true)
	}
	w.run(time.Second)
	w.cutPower()
	for _, n := range others {
		n.fs, n.trustDisk = copies[n], true
	}
	start(others)
	w.requireProgress(10*time.Second, others)
	w.run(10 * time.Second)
	for _, n := range others {
		installs := w.judge.installs
		n.trustDisk = false
		n.crash(false)
		w.run(8 * time.Second)
		n.wipe()
		n.start()
		require.True(t, w.runUntil(20*time.Second, func() bool { return n.status().Voter && n.status().Ready }), w.describe())
		require.Greater(t, w.judge.installs, installs)
	}

	installs := w.judge.installs
	last.start()
	require.False(t, w.runUntil(5*time.Second, func() bool { return last.core.Available() }))
	require.True(t, slices.ContainsFunc(last.status().Alarms, func(a core.Alarm) bool { return a.Kind == core.AlarmHistory }), w.describe())
	require.Equal(t, installs, w.judge.installs)
	w.requireProgress(5*time.Second, others)
}

// Every disk is put back twice, and the pool elects the same leader in the same term each time.
// Then one node gets its disk of the first history, once its peers have compacted the second.
func TestASecondCertifiedHistoryIsFoundAlthoughItSharesItsLastTerm(t *testing.T) {
	effort.NeedsFull(t)
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: time.Millisecond})
	w.judge.dishonest, w.judge.mayFork, w.judge.beyondBudget = true, true, true
	others, fifth, copies := w.all[:4], w.all[4], map[*node]*vfs.MemFS{}
	for _, n := range w.all {
		copies[n] = n.copyDisk(true)
	}
	history := func() (term uint64) {
		w.cutPower()
		for _, n := range w.all {
			n.fs = copies[n].CrashClone(vfs.CrashCloneCfg{})
		}
		start(w.all)
		w.requireProgress(10*time.Second, w.all)
		w.run(time.Second)
		return fifth.status().Term
	}
	term := history()
	first := fifth.copyDisk(true)
	for tries := 0; history() != term; tries++ {
		require.Less(t, tries, 30, "the same node never led again")
	}
	fifth.crash(true)
	w.run(10 * time.Second)
	require.Equal(t, term, others[0].status().Term)

	installs := w.judge.installs
	fifth.fs = first
	fifth.start()
	require.False(t, w.runUntil(5*time.Second, func() bool { return fifth.core.Available() }))
	require.True(t, slices.ContainsFunc(fifth.status().Alarms, func(a core.Alarm) bool { return a.Kind == core.AlarmHistory }), w.describe())
	require.Equal(t, installs, w.judge.installs)
	w.requireProgress(5*time.Second, others)
}

// The others have had more elections than they remember, so they cannot tell whether the fourth is only far behind.
func TestPeersThatCannotTellWhetherANodeHasAnotherHistorySaySo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, shape{parties: 4, nodes: 1, roundTrip: time.Millisecond})
	w.judge.dishonest = true
	w.startAll()
	w.requireWhole()
	others, away := w.all[:3], w.all[3]
	away.crash(false)
	for _, n := range others { // This stands in for a thousand elections, which take a minute to simulate.
		n.applies = func(o *ledger.Outcome) { o.Terms = slices.Repeat(o.Terms[len(o.Terms)-1:], 1024) }
	}
	w.elect(others)
	w.judge.alarms = nil
	away.start()
	w.requireWhole()
	require.True(t, slices.ContainsFunc(w.judge.alarms, func(a raised) bool { return a.Kind == core.AlarmHistory && a.Party == away.party }))
}
