package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/sim/meter"
)

func TestAFloodsGoodputAndRecoveryAreCountedAndOnlyOthersFailuresFailTheRun(t *testing.T) {
	m := &measurement{Capacity: 1, Samples: []sample{ // The flood lasts from 4 s to 8 s.
		{Class: flooding, DueMs: 3990, Wait: 20_000},
		{Class: flooding, DueMs: 4000, Wait: 3_999_000},
		{Class: flooding, DueMs: 5000, Wait: 3_000_000},
		{Class: flooding, DueMs: 6000, Wait: meter.Forever},
		{Class: flooding, DueMs: 7999, Wait: meter.Forever},
		{Class: flooding, DueMs: 15_000, Wait: 51_000},
		{Class: emergency, DueMs: 5000, Wait: 70_000},
	}}
	for at := int32(0); at < 16_000; at += 10 {
		own, rival := sample{Class: query, DueMs: at, Wait: 30_000}, sample{Class: query, Provider: 1, DueMs: at, Wait: 30_000}
		if 4000 <= at && at < 10_500 {
			own.Wait = 71_000
		}
		m.Samples = append(m.Samples, own, rival)
	}
	config := NewConfig(Overload, 1, 1, 16*time.Second)
	r := summarize(config, make([]client.PoolProvider, 2), m)
	require.NoError(t, r.Err())
	o := r.Overload
	require.Equal(t, []float64{1, 0.5, 0.5}, []float64{o.Offered, o.Goodput, o.GoodputShare})
	require.Len(t, o.Callers, 4)
	require.Equal(t, 2, o.Callers[0].During.Failed)
	require.EqualValues(t, 70_000, o.Callers[1].During.P99)
	require.Equal(t, []meter.Wait{meter.Forever, 2_500_000, 0}, []meter.Wait{o.Callers[0].Recovery, o.Callers[2].Recovery, o.Callers[3].Recovery})

	m.Samples = append(m.Samples, sample{Class: sharedEmergency, Wait: meter.Forever})
	require.ErrorContains(t, summarize(config, make([]client.PoolProvider, 2), m).Err(), "1 requests failed")
}

func TestAnOutagesRecoveryIsCountedFromItsEnd(t *testing.T) {
	m := new(measurement) // The power is off from 2 s to 6 s.
	for at := int32(0); at < 16_000; at += 10 {
		m.Samples = append(m.Samples, sample{Class: query, DueMs: at, Wait: 30_000})
		if 2000 <= at && at < 9000 {
			m.Samples[len(m.Samples)-1].Wait = 900_000
		}
	}
	outage := summarize(NewConfig(PowerCut, 1, 1, 16*time.Second), make([]client.PoolProvider, 1), m).Outage
	require.Equal(t, []meter.Wait{30_000, 900_000, 3_000_000}, []meter.Wait{outage.Before.P99, outage.During.P50, outage.Recovery})
}
