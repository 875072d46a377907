package f3548

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/airpact/airpact/internal/rules/index"
)

// strayHeardAt has a flight of bravo's stray 1.7 km east, and returns it once a subscriber at one spot has been told of that.
func strayHeardAt(t *testing.T, watched spot) (*rig, *subscriber, index.ID) {
	r, uss := newSubscriber(t)
	close(uss.next)
	r.nodes["alpha"].book.gated.Store(true)
	r.start = time.Now().Add(-time.Minute).Truncate(time.Second)
	id := index.NewID(make([]byte, 16))
	filed := r.native(func(basis uint64) index.Command {
		return &index.Commit{ID: id, Basis: basis, Plan: r.plan(r.geo(spot{}))}
	})
	require.True(t, r.activate(filed.Entry).Outcome.OK())
	r.client("alpha", "one", allScopes).subscribe(r.watch(watched, uss.url))
	v := r.native(func(basis uint64) index.Command {
		return &index.Stray{ID: id, Basis: basis, State: index.Nonconforming, Plan: r.plan(r.geo(spot{eastM: 1700}))}
	})
	require.True(t, v.Outcome.OK(), v.Reason)
	uss.requireToldOf(t, id)
	r.reserve(spot{eastM: 40_000}, 0)
	r.awaitProgress(0)
	for len(uss.posts) > 0 { // A catch-up may have repeated it.
		<-uss.posts
	}
	return r, uss, id
}

func TestTheNextNotifierPostsTheHazardOfACancelledStray(t *testing.T) {
	t.Parallel()
	r, uss, id := strayHeardAt(t, spot{eastM: 1700})
	x := r.nodes["alpha"].machine.Index()
	r.betweenNotifiers(func() {
		r.native(func(basis uint64) index.Command { return &index.Close{ID: id, Basis: basis, State: index.Cancelled} })
		r.native(func(uint64) index.Command { return &index.Forget{Through: x.Cursor()} })
		require.Nil(t, x.Get(id))
	})
	want := map[string]bool{id.String(): false}
	for _, hazard := range x.Hazards(id) {
		want[hazard.ID.String()] = true
	}
	require.Greater(t, len(want), 1)
	stands := map[string]bool{}
	for len(stands) < len(want) {
		post := uss.post(t)
		stands[post.Get("operational_intent_id").String()] = post.Get("operational_intent").Exists()
	}
	require.Equal(t, want, stands)
}

func TestTheNextNotifierPostsAStraysNewPlanAroundItsHazard(t *testing.T) {
	t.Parallel()
	r, uss, id := strayHeardAt(t, spot{eastM: 1700})
	r.betweenNotifiers(func() {
		longer := r.geo(spot{})
		longer.End += time.Minute.Microseconds()
		token := r.nodes["bravo"].machine.Index().Get(id).Token
		v := r.native(func(basis uint64) index.Command {
			return &index.Commit{ID: id, Basis: basis, IfMatch: token, Plan: r.plan(longer)}
		})
		require.True(t, v.Outcome.OK(), v.Reason)
	})
	require.Equal(t, r.nodes["alpha"].machine.Reference(id).OVN(), uss.post(t).Get("operational_intent.reference.ovn").String())
}

func TestAnOwedWithdrawalLastsAsLongAsTheSkyThatWasTold(t *testing.T) {
	t.Parallel()
	r, uss := newSubscriber(t)
	var isDown atomic.Bool
	r.client("alpha", "one", allScopes).subscribe(r.watch(spot{minute: 30}, uss.behind(t, func(gjson.Result) bool { return isDown.Load() })))
	e := r.reserve(spot{minute: 30}, 0).Entry
	uss.requireToldOf(t, e.ID)
	isDown.Store(true)
	require.True(t, r.replan(e, spot{}, 0).Outcome.OK())
	r.native(func(basis uint64) index.Command {
		return &index.Close{ID: e.ID, Basis: basis, State: index.Cancelled, Source: index.FromRaw}
	})
	require.Eventually(t, func() bool { return r.notifications("failed") > 0 }, time.Minute, time.Millisecond)
	r.setClock(time.UnixMicro(r.geo(spot{}).End).Add(time.Minute))
	failed := r.notifications("failed")
	require.Eventually(t, func() bool { return r.notifications("failed") > failed+1 }, time.Minute, time.Millisecond, "it is still tried")
	isDown.Store(false)
	post := uss.post(t)
	require.Equal(t, e.ID.String(), post.Get("operational_intent_id").String())
	require.False(t, post.Get("operational_intent").Exists())
}
