package f3548

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnUndoneBranchLeavesAGapInNotifications(t *testing.T) {
	t.Run("as long as the one that stands", func(t *testing.T) { notifyAcrossFork(t, 1) })
	t.Run("longer", func(t *testing.T) { notifyAcrossFork(t, 5) })
}

func notifyAcrossFork(t *testing.T, undoneFlights int) {
	r, uss := newSubscriber(t)
	close(uss.next)
	path := r.client("alpha", "one", allScopes).subscribe(r.watch(spot{}, uss.url)).path
	alpha := r.nodes["alpha"]
	count := func() int64 { return uss.post(t).Get("subscriptions.0.notification_index").Int() }
	// branch returns a function that puts every node where the log now stands.
	branch := func() (back func()) {
		r.mu.Lock()
		defer r.mu.Unlock()
		m := alpha.machine
		var saved bytes.Buffer
		write, release := m.Snapshot()
		defer release()
		require.NoError(t, write(&saved))
		hash := m.Hash()
		return func() {
			r.mu.Lock()
			for _, n := range r.nodes {
				require.NoError(t, n.machine.Restore(bytes.NewReader(saved.Bytes()), hash))
			}
			r.mu.Unlock()
			r.awaitNotifiers()
		}
	}
	r.reserve(spot{}, 0)
	count()
	toFork := branch()
	alpha.offDuty.Store(true) // It is on the other side.
	require.Eventually(t, func() bool { return !alpha.machine.HasListener() }, time.Minute, time.Millisecond)
	r.reserve(spot{floorM: 50}, 0)
	toWinner := branch()
	alpha.offDuty.Store(false)
	toFork()
	var undone int64
	for i := range undoneFlights {
		r.reserve(spot{floorM: 200 + 50*float64(i)}, 0)
		undone = count()
	}
	alpha.undos.Add(1)
	toWinner()
	require.Eventually(t, func() bool {
		return r.client("alpha", "one", allScopes).call(200, http.MethodGet, path, nil).Get("subscription.notification_index").Int() > undone
	}, 10*time.Second, time.Millisecond)
	r.reserve(spot{floorM: 150}, 0)
	require.Equal(t, undone+2, count())
}

func TestASnapshotThatUndoesNothingLeavesNoGap(t *testing.T) {
	r, uss := newSubscriber(t)
	close(uss.next)
	r.client("alpha", "one", allScopes).subscribe(r.watch(spot{}, uss.url))
	r.reload()
	time.Sleep(3 * dutyInterval)
	r.reserve(spot{}, 0)
	require.EqualValues(t, 1, uss.post(t).Get("subscriptions.0.notification_index").Int())
}
