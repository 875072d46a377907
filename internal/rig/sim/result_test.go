package sim

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/check"
	"github.com/airpact/airpact/internal/rig/sim/meter"
)

// measured is a load machine's run in which so many requests were each so late.
func measured(requests int, late time.Duration) *measurement {
	m := new(measurement)
	for range requests {
		m.Samples = append(m.Samples, sample{Class: query, Late: meter.WaitOf(late)})
	}
	m.WorstLateness = lateness(m.Samples).P99
	return m
}

func TestARunIsVoidIfAnyLoadMachineWasLateAndThatIsNoFailure(t *testing.T) {
	for late, void := range map[time.Duration]bool{2 * time.Millisecond: false, 2001 * time.Microsecond: true} {
		m := measured(1000, 0)
		m.merge(measured(5, late)) // They are too few to move the p99 of the whole.
		r := summarize(NewConfig("peak", 1, 1, time.Second), make([]client.PoolProvider, 1), m)
		r.Check = new(check.Report)
		require.NoError(t, r.Err())

		var text strings.Builder
		r.Print(&text)
		require.Equal(t, void, strings.Contains(text.String(), "VOID"))
		encoded, err := json.Marshal(r)
		require.NoError(t, err)
		require.Equal(t, void, strings.Contains(string(encoded), `"void":true`))

		r.Check.Broken = map[check.Rule]int{check.Exclusive: 1}
		require.ErrorContains(t, r.Err(), "wrong answers")
	}
}
