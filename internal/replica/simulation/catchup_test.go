package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/replica/wire"
)

// newReturn wipes every node of a party that does not lead, once the log is compacted.
func newReturn(t *testing.T) (w *world, empty, rivals []*node) {
	t.Helper()
	w = newPool(t, 1, shape{parties: 5, nodes: 3, roundTrip: 30 * time.Millisecond})
	w.compacting()
	party := w.followers()[0].party
	for _, n := range w.all {
		if n.party == party {
			n.wipe()
			empty = append(empty, n)
		} else {
			rivals = append(rivals, n)
		}
	}
	return w, empty, rivals
}

func TestAProviderCatchesUpOnce(t *testing.T) {
	w, empty, rivals := newReturn(t)
	snapshots, fed := 0, map[*node]int{}
	for _, n := range rivals {
		n.serves = func(snapshot []byte) []byte { snapshots++; return snapshot }
	}
	for _, n := range empty {
		n.hears = func(from *node, env *wire.Envelope) bool {
			if from.party != n.party {
				fed[n] += len(env.GetFeed().GetEntries())
			}
			return true
		}
		n.fetchTakes = time.Second
		n.start()
	}
	w.requireSeated(10 * time.Second)
	require.Equal(t, 1, snapshots)
	require.Len(t, slices.DeleteFunc(empty, func(n *node) bool { return fed[n] == 0 }), 1)
}

func TestASiblingThatReachesOnlyALiarDoesNotHoldTheOthersUp(t *testing.T) {
	effort.NeedsFull(t)
	w, empty, rivals := newReturn(t)
	liar := w.leader()
	for _, n := range rivals {
		w.cut[[2]*node{n, empty[0]}] = n != liar
	}
	liar.drips = true
	w.startAll()
	w.requireSeated(35 * time.Second)
}

// Each turn brings two fifths, and the senders save several newer snapshots meanwhile.
func TestATransferGoesOnWhereItStopped(t *testing.T) {
	effort.NeedsFull(t)
	w, empty, rivals := newReturn(t)
	var turns []string
	for _, n := range rivals {
		n.serves = func(snapshot []byte) []byte { turns = append(turns, n.party); return snapshot }
	}
	empty[0].fetchTakes = 25 * time.Second
	empty[0].start()
	require.True(t, w.runUntil(time.Minute, func() bool { return w.judge.installs > 0 }))
	a, b := turns[0], turns[1]
	require.NotEqual(t, a, b)
	require.Equal(t, []string{a, b, a, b, a}, turns)
}

// Nothing shows that a snapshot follows from the entries that the seat acknowledged.
func TestASeatThatTakesASnapshotLeavesTheTermOfItsUncertifiedEntries(t *testing.T) {
	w := newPool(t, 1, shape{parties: 5, nodes: 1, roundTrip: 30 * time.Millisecond})
	n := w.followers()[0]
	w.run(time.Second)
	n.crash(false) // Its disk knows of no commit beyond its last write.
	term := w.leader().status().Term
	w.compacting()
	n.start()
	require.True(t, w.runUntil(5*time.Second, func() bool { return w.judge.installs > 0 && !n.status().Fetching }))
	require.Greater(t, n.status().Term, term)
	w.requireSeated(5 * time.Second)
	require.Equal(t, term, w.leader().status().Term, "it returns without an election")
}
