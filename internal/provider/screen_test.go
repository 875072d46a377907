package provider_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/geo"
	"github.com/airpact/airpact/internal/index"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
)

// fill files four flights of many volumes, and returns their entries and a plan of one volume that covers them.
func (w world) fill(n *node) (held []*index.Entry, blanket *provider.Request) {
	for i, id := range []string{"w", "x", "y", "z"} {
		plan, err := geo.NewPlan(slices.Repeat(w.plan(0, time.Hour, inAlpha+0.01*float64(i)).Volumes(), 3000))
		require.NoError(w, err)
		held = append(held, w.file(n, operator, id, &provider.Request{Plan: plan}).Entry)
	}
	slices.SortFunc(held, func(a, b *index.Entry) int { return a.ID.Compare(b.ID) })
	v := w.plan(0, time.Hour, inAlpha).Volume(0)
	v.RadiusM = 5000
	plan, err := geo.NewPlan([]geo.Volume{v})
	require.NoError(w, err)
	return held, &provider.Request{Plan: plan}
}

// costly counts the reservations proposed at n that every node would have to search for.
func costly(n *node) *int {
	count := new(int)
	n.IndexLog.Intercept(on(func(c *index.Commit) providertest.Fate {
		if c.Priority >= 0 {
			*count++
		}
		return providertest.Deliver
	}))
	return count
}

func TestAHugePlanIsRefusedWithoutEnteringTheLog(t *testing.T) {
	inPool(t, options{Providers: 1, Nodes: 2}, func(w world) {
		a, stale := w.Node("alpha-1"), w.Node("alpha-2")
		held, blanket := w.fill(a)
		w.file(a, operator, "closed", w.request(inCharlie))
		w.cancel(a, operator, "closed")
		w.wait(time.Minute) // The book archives it, and the index forgets it.
		proposed := costly(a)

		refusal := w.refused(http.StatusConflict, a, operator, "f", blanket)
		require.Equal(t, ids(held), ids(refusal.Obstacles.Conflicts))
		require.Equal(t, ids(held), ids(refusal.Obstacles.Missed))
		w.refused(http.StatusGone, a, operator, "closed", blanket)
		w.refused(http.StatusPreconditionRequired, a, operator, "x", &provider.Request{Plan: blanket.Plan, WindowUS: 1})
		_, _, err := a.Commit(w.ctx(), admin, index.ID{1}, &provider.Request{Plan: blanket.Plan, Key: []string{held[0].Token.String()}})
		require.Equal(t, ids(held[1:]), ids(w.fails(http.StatusConflict, err).Obstacles.Missed))
		require.Zero(t, *proposed)

		stale.IndexLog.Lag(true)
		for _, id := range []string{"w", "x", "y", "z"} {
			w.cancel(a, operator, id)
		}
		w.file(stale, operator, "f", blanket)
	})
}

func TestADelayedTryCannotLandAfterAHugePlanIsRefused(t *testing.T) {
	inPool(t, options{Providers: 1, Nodes: 2}, func(w world) {
		a, slow := w.Node("alpha-1"), w.Node("alpha-2")
		_, blanket := w.fill(a)
		slow.IndexLog.Intercept(on(always[*index.Commit](providertest.Hold)))
		w.refused(http.StatusGatewayTimeout, slow, operator, "f", w.request(inCharlie))
		w.refused(http.StatusConflict, a, operator, "f", blanket)
		slow.IndexLog.Release()
		w.fails(http.StatusNotFound, errorOf(a.Flight(w.ctx(), operator, "f")))
	})
}
