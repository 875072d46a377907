package api

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/serve/vitals"
)

func TestADisputedJumpOfTheClocksRaisesAnAlarmAndEndsNoFlight(t *testing.T) {
	t.Parallel()
	pool := providertest.New(t, providertest.Options{Providers: 5})
	n := serve(t, pool, "echo-1")
	file(t, n.operator, "f", plan(pad(1)))
	setClocks := func(offset time.Duration) {
		for _, name := range []string{"alpha-1", "bravo-1", "charlie-1"} {
			pool.Node(name).SetClock(offset)
		}
	}
	setClocks(365 * 24 * time.Hour)
	require.Eventually(t, func() bool { return len(n.server.Status().Index.Alarms) == 1 }, 20*time.Second, 10*time.Millisecond)
	require.Equal(t, "clock", n.server.Status().Index.Alarms[0].Kind)

	registry := prometheus.NewRegistry()
	registry.MustRegister(vitals.Collector{Index: n.Index, Now: time.Now})
	// The alarm may come with the second fast reading, and the gap only with the third.
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		families, err := registry.Gather()
		require.NoError(t, err)
		gapS := 0.0
		for _, family := range families {
			if family.GetName() == "airpact_pool_time_gap_seconds" {
				gapS = family.GetMetric()[0].GetGauge().GetValue()
			}
		}
		require.InDelta(t, 365*24*3600, gapS, 60)
	}, 20*time.Second, 10*time.Millisecond)

	disputed := n.Index.Now()
	require.Eventually(t, func() bool { return n.Index.Now() > disputed+500_000 }, 20*time.Second, 10*time.Millisecond, "pool time goes on")
	require.LessOrEqual(t, n.Index.Now(), time.Now().Add(time.Second).UnixMicro())
	require.EqualValues(t, 1, n.Index.Usage("echo").Entries)
	file(t, n.operator, "g", plan(pad(2)))

	setClocks(0)
	require.Eventually(t, func() bool { return len(n.server.Status().Index.Alarms) == 0 }, 20*time.Second, 10*time.Millisecond)
}
