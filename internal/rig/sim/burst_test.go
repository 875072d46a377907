package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/sim/meter"
)

func TestABurstsNeighboursAreTimedBeforeDuringAndAfterIt(t *testing.T) {
	config := NewConfig(Burst, 1, 1, 12*time.Second)
	require.Len(t, config.weatherHold(0), 15_000)
	m := &measurement{Samples: []sample{
		{Class: query, DueMs: 3999, Wait: 1},
		{Class: weatherHold, DueMs: 4000, Wait: 900_000, Bursts: true},
		{Class: report, DueMs: 4000, Wait: 2},
		{Class: weatherHold, DueMs: 6000, Wait: 500_000, Bursts: true},
		{Class: ordinary, DueMs: 8999, Wait: 3},
		{Class: query, DueMs: 9000, Wait: 4},
	}}
	r := summarize(config, make([]client.PoolProvider, 1), m)
	require.Equal(t, []meter.Wait{1, 3, 4}, []meter.Wait{r.Burst.Before.Max, r.Burst.During.Max, r.Burst.After.Max})
	require.Equal(t, 2, r.Burst.During.Count)
	require.Equal(t, meter.WaitOf(2500*time.Millisecond), r.HoldThrough)
}
