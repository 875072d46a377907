package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// rivalsWorkForAStray returns the work that one more stray in a swarm makes for a rival that has no flight near it.
func rivalsWorkForAStray(t *testing.T, drones int) (work int64) {
	inPool(t, options{}, func(w world) {
		home, rival := w.Node("alpha-1"), w.Node("bravo-1")
		w.stopTrackers("alpha-1", "bravo-1", "charlie-1")
		w.file(rival, operator, "parcel", w.request(0.08))
		v := w.plan(0, time.Hour, 0.01-1e-5).Volume(0)
		v.RadiusM = 0.4
		plan, err := geo.NewPlan([]geo.Volume{v})
		require.NoError(w, err)
		w.file(home, operator, "last", &provider.Request{Plan: plan})
		require.NoError(w, errorOf(home.Activate(w.ctx(), operator, "last", "")))
		w.swarm(home, operator, drones)
		turn := rival.TrackByHand(w.T)
		turn()
		before := rival.TrackerWork()
		require.NoError(w, errorOf(home.Declare(w.ctx(), operator, "last", index.Nonconforming, nil)))
		turn()
		work = rival.TrackerWork() - before
	})
	return work
}

func TestAStrayCostsARivalNoMoreInALargeSwarm(t *testing.T) {
	few, many := rivalsWorkForAStray(t, 10), rivalsWorkForAStray(t, 300)
	require.Positive(t, few)
	require.LessOrEqual(t, many, 3*few)
}
