package f3548

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/registry"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

// skipByASnapshot applies a command at bravo alone, and gives alpha the state that follows.
func (r *rig) skipByASnapshot(command []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	bravo := r.nodes["bravo"].machine
	bravo.Apply("bravo", bravo.Prepare("bravo", command))
	var saved bytes.Buffer
	write, release := bravo.Snapshot()
	defer release()
	require.NoError(r, write(&saved))
	require.NoError(r, r.nodes["alpha"].machine.Restore(&saved, bravo.Hash()))
}

func (r *rig) moving(e *index.Entry, to spot) []byte {
	plan, err := geo.NewPlan([]geo.Volume{r.geo(to)})
	require.NoError(r, err)
	return index.Encode(&index.Commit{ID: e.ID, IfMatch: e.Token, Basis: r.nodes["bravo"].machine.Seq(), Source: index.FromRaw, Plan: plan})
}

// cancelling returns the command by which bravo cancels one of its intents.
func (r *rig) cancelling(f filed) []byte {
	id, _ := index.ParseID(f.id)
	return registry.Encode(&wire.Command{
		Basis: r.nodes["bravo"].machine.Seq(), Id: id[:], Manager: f.Get("manager").String(), Version: f.ovn(), Nonce: make([]byte, 16),
		Action: &wire.Command_DeleteReference{DeleteReference: &wire.DeleteReference{ByProvider: true}},
	})
}

func TestACancelledIntentThatASnapshotSkipsIsPosted(t *testing.T) {
	for name, when := range map[string]func(r *rig, skip func()){
		"before the first catch-up": (*rig).betweenNotifiers,
		"after it":                  func(r *rig, skip func()) { r.awaitProgress(0); skip() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, uss := newSubscriber(t)
			close(uss.next)
			r.nodes["alpha"].book.gated.Store(true)
			one, two := twoRivals(r)
			one.subscribe(r.watch(spot{}, uss.url))
			one.subscribe(r.watch(spot{eastM: 20_000}, uss.url))
			var f filed
			when(r, func() {
				two.create(r.intent(spot{eastM: 20_000}))
				f = two.create(r.intent(spot{}))
				r.skipByASnapshot(r.cancelling(f))
			})
			post := uss.post(t)
			require.Equal(t, f.id, post.Get("operational_intent_id").String())
			require.False(t, post.Get("operational_intent").Exists())
			r.awaitProgress(0)
			require.Empty(t, uss.posts, "the intent that stands is for its own USS to tell of")
		})
	}
}

func TestWithdrawalsBetweenTwoNotifiersArePosted(t *testing.T) {
	t.Parallel()
	r, uss := newSubscriber(t)
	close(uss.next)
	r.nodes["alpha"].book.gated.Store(true)
	one, two := twoRivals(r)
	one.subscribe(r.watch(spot{}, uss.url))
	var gone, told []string
	r.betweenNotifiers(func() {
		for range maxGone + 1 {
			f := two.create(r.intent(spot{}))
			id, _ := index.ParseID(f.id)
			require.NoError(t, r.nodes["bravo"].server.Cancel(attempts.AsDuty(t.Context()), id, f.token()))
			gone = append(gone, f.id)
		}
	})
	for range gone {
		post := uss.post(t)
		require.False(t, post.Get("operational_intent").Exists())
		told = append(told, post.Get("operational_intent_id").String())
	}
	require.Equal(t, gone, told)
}

func TestAMoveThatANotifierMissesIsPostedForBothAreas(t *testing.T) {
	for name, miss := range map[string]func(*rig, []byte){
		"between two notifiers": func(r *rig, move []byte) { r.betweenNotifiers(func() { r.apply("bravo", move) }) },
		"by a snapshot":         (*rig).skipByASnapshot,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, uss := newSubscriber(t)
			close(uss.next)
			r.nodes["alpha"].book.gated.Store(true)
			one, far := r.client("alpha", "one", allScopes), spot{eastM: 20_000}
			both := []string{one.subscribe(r.watch(spot{}, uss.url)).id, one.subscribe(r.watch(far, uss.url)).id}
			e := r.reserve(spot{}, 0).Entry
			uss.requireToldOf(t, e.ID)
			r.awaitProgress(0)
			miss(r, r.moving(e, far))
			told := map[string]bool{}
			for len(told) < len(both) { // The first post may leave before the second area has been worked out.
				post := uss.post(t)
				require.EqualValues(t, 2, post.Get("operational_intent.reference.version").Int())
				require.Equal(t, e.ID.String(), post.Get("operational_intent_id").Str)
				named := post.Get("subscriptions.#.subscription_id").Array()
				require.Contains(t, []int{1, len(both)}, len(named))
				for i, id := range named {
					require.Contains(t, both, id.Str)
					require.False(t, i > 0 && id.Str == named[i-1].Str, "a post names a subscription twice")
					told[id.Str] = true
				}
			}
		})
	}
}

func TestAnOwedMoveOutlastsLaterMovesAndItsNotifier(t *testing.T) {
	t.Parallel()
	r, uss := newSubscriber(t)
	r.nodes["alpha"].book.gated.Store(true)
	var isBack atomic.Bool
	one, url := r.client("alpha", "one", allScopes), uss.behind(t, func(gjson.Result) bool { return !isBack.Load() })
	left := one.subscribe(r.watch(spot{}, url)).id
	one.subscribe(r.watch(spot{eastM: 20_000}, url))
	id := r.reserve(spot{}, 0).Entry.ID
	for _, floorM := range []float64{0, 50} {
		r.apply("bravo", r.moving(r.nodes["bravo"].machine.Index().Get(id), spot{eastM: 20_000, floorM: floorM}))
	}
	require.Eventually(t, func() bool { return r.notifications("failed") > 3 }, time.Minute, time.Millisecond)
	r.reserve(spot{eastM: 40_000}, 0) // So that the record is written again.
	r.awaitProgress(1)
	r.betweenNotifiers(func() { isBack.Store(true) })
	require.Contains(t, uss.post(t).Get("subscriptions.#.subscription_id").Value(), left)
}
