package f3548

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

func TestAnUndoneBranchLeavesAGapInNotifications(t *testing.T) {
	t.Run("as long as the one that stands", func(t *testing.T) { notifyAcrossFork(t, 1) })
	t.Run("longer", func(t *testing.T) { notifyAcrossFork(t, 5) })
}

// branch returns a function that puts every node where the log now stands.
func (r *rig) branch() (back func()) {
	restore := r.saved()
	return func() {
		restore()
		r.awaitNotifiers()
	}
}

// saved is branch, with no wait for the notifiers.
func (r *rig) saved() (restore func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	m := r.nodes["alpha"].machine
	var saved bytes.Buffer
	write, release := m.Snapshot()
	defer release()
	require.NoError(r, write(&saved))
	hash := m.Hash()
	return func() {
		r.mu.Lock()
		for _, n := range r.nodes {
			require.NoError(r, n.machine.Restore(bytes.NewReader(saved.Bytes()), hash))
		}
		r.mu.Unlock()
	}
}

func notifyAcrossFork(t *testing.T, undoneFlights int) {
	r, uss := newSubscriber(t)
	close(uss.next)
	path := r.client("alpha", "one", allScopes).subscribe(r.watch(spot{}, uss.url)).path
	alpha := r.nodes["alpha"]
	count := func() int64 { return uss.post(t).Get("subscriptions.0.notification_index").Int() }
	r.reserve(spot{}, 0)
	count()
	toFork := r.branch()
	alpha.offDuty.Store(true) // It is on the other side.
	require.Eventually(t, func() bool { return !alpha.machine.HasListener() }, time.Minute, time.Millisecond)
	r.reserve(spot{floorM: 50}, 0)
	toWinner := r.branch()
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

func TestAManagerIsToldWhatAForkUndid(t *testing.T) {
	r, uss := newSubscriber(t)
	var tries atomic.Int64
	shaky := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if tries.Add(1) <= 3 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		body, _ := io.ReadAll(request.Body)
		uss.posts <- gjson.ParseBytes(body)
	}))
	defer shaky.Close()
	one := r.client("alpha", "one", allScopes)
	at := func(eastM float64) object {
		return with(r.intent(spot{eastM: eastM}), "uss_base_url", shaky.URL, "priority", 0)
	}
	one.create(at(0))
	moved := one.create(at(1000))
	undo := r.branch()
	one.write(200, moved.next, at(2000))
	created, closure := one.create(at(3000)), one.write(201, constraints+"7b0c1f0e-5a52-4c55-9a0b-3d6f0a1c2e4f", at(4000))
	r.nodes["alpha"].undos.Add(1)
	undo()

	told := map[string]string{}
	for range 3 {
		post := uss.post(t)
		told[post.Get("*_id").String()] = post.Get("operational_intent.reference.ovn").String()
	}
	require.Equal(t, map[string]string{moved.id: moved.ovn(), created.id: "", closure.id: ""}, told)
	require.Equal(t, 3, r.notifications("undone"))
}
