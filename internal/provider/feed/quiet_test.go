package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider/book"
)

// inQuietPool puts a subscription, queries, and streams that one from there, with no change between the put and the query.
func inQuietPool(t *testing.T, beforeQuery, afterQuery func(*rig)) []string {
	r := newRig(t, 0)
	require.NoError(t, r.dispatch(t.Context())) // A running node has read the book before these edits.
	r.subscribe("ann", "once", 1, 0)
	r.unsubscribe("once")
	r.subscribe("ann", "other", 9, 0)
	r.subscribe("ann", "third", 20, 0)
	r.move(1, 40)
	r.subscribe("ann", "hub", 0, 0)
	beforeQuery(r)
	queried := r.AfterQuery("ann", r.position())
	afterQuery(r)
	r.move(2, 0)
	return r.read(r.open(&queried, "hub"), all)
}

func TestANamedStreamInAQuietPoolIsToldOnlyOfItsOwnLosses(t *testing.T) {
	nothing, other := func(*rig) {}, func(r *rig) { r.unsubscribe("other") }
	away := func(r *rig) { r.subscribe("ann", "hub", 1, 0); r.subscribe("ann", "hub", 0, 0) }
	again := func(r *rig) { r.unsubscribe("hub"); r.subscribe("ann", "hub", 0, 0) }
	third := func(r *rig) { r.unsubscribe("third") }
	for _, before := range []func(*rig){nothing, away, again, third, func(r *rig) { away(r); third(r) }} {
		require.Equal(t, []string{"put 2 [hub]"}, inQuietPool(t, before, other))
		require.Equal(t, []string{resynced}, inQuietPool(t, before, away))
		require.Equal(t, []string{resynced}, inQuietPool(t, before, again))
	}
}

func TestANamedStreamInANewPoolIsToldOnlyOfItsOwnLosses(t *testing.T) {
	r := newRig(t, 0)
	for i, id := range []string{"hub", "moved", "other"} {
		r.subscribe("ann", id, 9*i, 0)
	}
	queried := r.AfterQuery("ann", r.position())
	r.unsubscribe("other")
	r.subscribe("ann", "moved", 30, 0)
	r.move(1, 0)
	for _, node := range []*rig{r, r.restarted()} {
		require.Equal(t, []string{"put 1 [hub]"}, node.read(node.open(&queried, "hub"), all))
		require.Equal(t, []string{resynced}, node.read(node.open(&queried, "moved"), all))
	}
}

func TestKnownIssueANodeThatRestartsAfterLossesAroundAQueryDisturbsANamedStream(t *testing.T) {
	got := inQuietPool(t, func(r *rig) { r.unsubscribe("other") }, func(r *rig) {
		r.unsubscribe("third")
		r.noteEdit(book.Event{Reset: true}) // It reads the book afresh.
	})
	require.Len(t, got, 1, "it misses nothing unawares")
	known.Issue(t, got[0] == "put 2 [hub]", "a stream got a resync for subscriptions that it does not follow")
}
