package api

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestAQueryWithACursorTakesARoundOnlyIfTheNodeMayLackIt(t *testing.T) {
	pool := providertest.New(t, providertest.Options{Nodes: 2})
	near, far := serve(t, pool, "alpha-1"), serve(t, pool, "alpha-2")
	area := pad(0).Area()
	atLeast := func(cursor string) (reservations []string, rounds int) {
		before := far.IndexLog.Barriers()
		found, err := far.operator.QueryAtLeast(t.Context(), area, cursor)
		require.NoError(t, err)
		return ids(found.Reservations), far.IndexLog.Barriers() - before
	}
	far.IndexLog.Lag(true)
	filed := []string{file(t, near.operator, "f", plan(pad(0))).Reservation}
	seen, err := near.operator.Query(t.Context(), area)
	require.NoError(t, err)

	shown, rounds := atLeast(seen.Cursor)
	require.Equal(t, filed, shown)
	require.Positive(t, rounds, "the node was behind")

	shown, rounds = atLeast(seen.Cursor)
	require.Equal(t, filed, shown)
	require.Zero(t, rounds)

	place, _, _ := strings.Cut(seen.Cursor, "-")
	_, rounds = atLeast(place + "-1234")
	require.Positive(t, rounds, "the cursor is of another history")

	require.Equal(t, "at_least", failure(t, http.StatusBadRequest, errOf(far.operator.QueryAtLeast(t.Context(), area, "yesterday"))).Field)
	far.IndexLog.Cut(true)
	failure(t, http.StatusServiceUnavailable, errOf(far.operator.QueryAtLeast(t.Context(), area, seen.Cursor)))
}

func TestALaterPageAtANodeThatLagsShowsAllUpToTheFirstPagesCursor(t *testing.T) {
	pool := providertest.New(t, providertest.Options{Nodes: 2})
	near, far := serve(t, pool, "alpha-1"), serve(t, pool, "alpha-2")
	area := pad(0).Area()
	earlier, err := far.operator.Query(t.Context(), area)
	require.NoError(t, err)
	far.IndexLog.Lag(true)
	filed := file(t, near.operator, "f", plan(pad(0))).Reservation
	first, err := near.operator.Query(t.Context(), area)
	require.NoError(t, err)

	var second client.QueryResult
	request := map[string]any{"area": area, "at_least": earlier.Cursor, "page": first.Cursor + "." + index.ID{15: 1}.String()}
	require.NoError(t, far.operator.Do(t.Context(), client.Request{Method: http.MethodPost, Path: "/v1/query", Body: request}, &second))
	require.Equal(t, first.Cursor, second.Cursor)
	require.Equal(t, []string{filed}, ids(second.Reservations))
}

func TestAQueryOfSeveralAreasShowsAFlightThatMovesBetweenThem(t *testing.T) {
	n := serveOne(t)
	file(t, n.operator, "outside", plan(pad(2)))
	f := file(t, n.operator, "f", plan(pad(0)))
	var moves sync.WaitGroup
	var done atomic.Bool
	moves.Go(func() {
		defer done.Store(true)
		for k := range 50 {
			assert.NoError(t, errOf(n.operator.Change(t.Context(), "f", "*", plan(pad(1-k%2)))))
		}
	})
	defer moves.Wait()
	for more := true; more; more = !done.Load() {
		found, err := n.operator.QueryAreas(t.Context(), pad(0).Area(), pad(1).Area())
		require.NoError(t, err)
		require.Equal(t, []string{f.Reservation}, ids(found.Reservations))
		require.Len(t, found.Reservations[0].Volumes, 1)
	}
	require.ErrorContains(t, errOf(n.operator.QueryAreas(t.Context(), pad(0).Area(), client.Area{})), "more_areas[0]")
}
