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
)

// moveEverySeat leaves each party's first node a mirror, and returns those nodes with the disks that they had as seats.
func (w *world) moveEverySeat() (first []*node, disks []*vfs.MemFS) {
	for _, p := range w.charter.Providers {
		n := w.byName[p.Nodes[0].Name]
		first, disks = append(first, n), append(disks, n.copyDisk(true))
	}
	for _, n := range first {
		n.crash(true)
		w.run(4 * time.Second)
		n.start()
		w.requireWhole()
		require.False(w.t, n.status().Voter)
	}
	return first, disks
}

func (w *world) requireNoService(d time.Duration) {
	w.t.Helper()
	answers, reads := w.judge.answers, w.judge.reads
	w.run(d)
	require.Equal(w.t, [2]int{answers, reads}, [2]int{w.judge.answers, w.judge.reads})
}

func TestFormerSeatsDoNotFoundASecondPool(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for _, restored := range []bool{false, true} {
		t.Run(fmt.Sprint("restored ", restored), func(t *testing.T) {
			w := newPool(t, 1, shape{parties: 3, nodes: 2, roundTrip: time.Millisecond})
			first, disks := w.moveEverySeat()
			for _, n := range w.all {
				n.crash(true)
			}
			for i, n := range first {
				if n.wipe(); restored {
					n.fs = disks[i]
				}
				n.start()
			}
			w.requireNoService(5 * time.Second)
			require.Contains(t, first[0].status().Waiting, "an answer from a1, b1, c1")
			for _, n := range w.all {
				n.start()
			}
			w.requireWhole()
		})
	}
}

func TestEmptyDisksFoundNothing(t *testing.T) {
	t.Parallel()
	for _, s := range []shape{{parties: 1, nodes: 1}, {parties: 3, nodes: 1, trusted: true}, {parties: 3, nodes: 2}} {
		t.Run(fmt.Sprintf("%+v", s), func(t *testing.T) {
			w := newPool(t, 1, s)
			for _, n := range w.all {
				n.wipe()
			}
			for _, n := range w.all {
				n.start()
			}
			w.requireNoService(5 * time.Second)
			require.Contains(t, w.all[0].status().Waiting, "no genesis record")
		})
	}
}

func TestDisksFromBeforeTheSavedCharterServeNothing(t *testing.T) {
	w := newPool(t, 1, shape{parties: 3, nodes: 1, roundTrip: time.Millisecond})
	var disks []*vfs.MemFS
	for _, n := range w.all {
		disks = append(disks, n.copyDisk(true))
	}
	w.rotate(w.leader(), w.followers()[0])
	w.requireWhole()
	w.judge.dishonest, w.judge.mayFork, w.judge.beyondBudget = true, true, true
	for i, n := range w.all {
		n.crash(true)
		n.fs = disks[i]
	}
	for _, n := range w.all {
		n.start()
	}
	w.requireNoService(5 * time.Second)
	require.True(t, slices.ContainsFunc(w.judge.alarms, func(a raised) bool { return a.Kind == core.AlarmHistory }), w.describe())
}

func TestADepartureWithABatchUnderWayRaisesNoAlarm(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	w.run(6 * time.Second) // until seats watch the leader
	leader, leaver := w.leader(), w.followers()[0]
	leader.hears = withoutBatchesOf(leaver)
	leaver.write()
	w.run(400 * time.Millisecond) // by when it has asked the seats to relay
	w.remove(leader, leaver.party)
	w.run(100 * time.Millisecond)
	leader.hears = nil
	w.run(4 * time.Second)
	require.Empty(t, w.judge.alarms)
}

func TestSlowDisksSlowABareMajorityAndLeaveItALeader(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	for _, sync := range []time.Duration{700 * time.Millisecond, 2 * time.Second} {
		for slow := 1; slow <= 3; slow += 2 {
			t.Run(fmt.Sprint(slow, " at ", sync), func(t *testing.T) {
				w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
				up := slices.Concat(w.followers()[:2], []*node{w.leader()})
				for _, n := range w.followers()[2:] {
					n.crash(true)
				}
				for _, n := range up[3-slow:] {
					n.syncTakes = sync
				}
				for range 2 {
					w.run(25 * time.Second)
					require.NotNil(t, w.leader(), w.describe())
					before := up[0].status().Commit
					w.run(5 * time.Second)
					require.Greater(t, up[0].status().Commit, before)
					leader := w.leader() // and an election succeeds too
					leader.crash(false)
					leader.start()
				}
			})
		}
	}
}
