package sim

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/rig/check"
	"github.com/airpact/airpact/internal/rig/sim/meter"
)

func TestEveryFlightBelongsToExactlyOnePart(t *testing.T) {
	const providers = 5
	for parts := 1; parts <= 17; parts++ {
		for n := range 12 * providers {
			owners := 0
			for part := range parts {
				if (Config{Part: part, Parts: parts}).owns(n%providers, providers, n/providers) {
					owners++
				}
			}
			require.Equal(t, 1, owners, "flight %d of %d parts", n, parts)
		}
	}
}

// runParts calls do for each of three parts that have met on loopback.
func runParts(t *testing.T, do func(Config, *meeting) error) error {
	port, err := pool.FreeRange(0, 4)
	require.NoError(t, err)
	var all errgroup.Group
	for part := range 3 {
		all.Go(func() error {
			config := NewConfig("peak", 1, 1, time.Second)
			config.Part, config.Parts = part, 3
			m, err := meet(t.Context(), config, fmt.Sprint("127.0.0.1:", port))
			if err != nil {
				return err
			}
			defer m.leave()
			return do(config, m)
		})
	}
	return all.Wait()
}

func TestPartsShareTermsAndMergeResults(t *testing.T) {
	var agreed [3]terms
	var results [3]struct {
		Measurement *measurement
		Report      *check.Report
	}
	require.NoError(t, runParts(t, func(config Config, m *meeting) (err error) {
		if agreed[config.Part], err = m.agree(t.Context(), config, newTerms(config)); err != nil {
			return err
		}
		if _, err = m.commonTime(t.Context(), "readiness"); err != nil {
			return err
		}
		own := &results[config.Part]
		own.Measurement = &measurement{Samples: []sample{{Class: hub, Verb: filed, Wait: meter.Wait(1000 * (1 + config.Part))}}}
		if own.Report = (&check.Report{Queries: 1}); config.Part == 2 {
			own.Report.Broken = map[check.Rule]int{"planted": 1}
		}
		return errors.Join(
			gather(t.Context(), m, "measurements", own.Measurement, own.Measurement.merge),
			gather(t.Context(), m, "verdicts", own.Report, own.Report.Add))
	}))
	require.Equal(t, agreed[0].RunID, agreed[2].RunID)
	whole := summarize(NewConfig("peak", 1, 1, time.Second), make([]client.PoolProvider, 1), results[0].Measurement)
	whole.Check = results[0].Report
	require.Equal(t, meter.Summary{Count: 3, P50: 2000, P99: 3000, P999: 3000, Max: 3000, Longest: 3000}, whole.Classes[0].Summary)
	require.Equal(t, 3, whole.Check.Queries)
	require.ErrorContains(t, whole.Err(), "wrong answers")
}

func TestPartsWithDifferentFlagsRefuseToRun(t *testing.T) {
	require.ErrorContains(t, runParts(t, func(config Config, m *meeting) error {
		config.Seed += uint64(config.Part / 2)
		_, err := m.agree(t.Context(), config, newTerms(config))
		return err
	}), "same flags")
}

func TestAPartThatStopsEndsTheOthers(t *testing.T) {
	require.NoError(t, runParts(t, func(config Config, m *meeting) error {
		if _, err := m.agree(t.Context(), config, newTerms(config)); err != nil || config.Part == 1 {
			return err
		}
		if _, err := m.commonTime(t.Context(), "readiness"); err == nil {
			return fmt.Errorf("part %d started without part 2", config.Part+1)
		}
		return nil
	}))
}

func TestTheWorstClassDecidesAndLostProvidersAreApart(t *testing.T) {
	m := &measurement{Lost: []int{1}, Samples: []sample{
		{Class: ordinary, Verb: filed, Wait: 1000},
		{Class: corridor, Verb: changed, Wait: 9000, DueMs: 1500},
		{Class: corridor, Verb: cancelled, Wait: 20_000},
		{Class: query, Wait: meter.Forever, Provider: 1},
	}}
	providers := []client.PoolProvider{{ID: "a"}, {ID: "b"}}
	r := summarize(NewConfig("failover", 1, 1, 2*time.Second), providers, m)
	require.EqualValues(t, 9000, r.ClearanceP99)
	require.Zero(t, r.Failed)
	require.Equal(t, 1, r.Providers[1].Failed)
	require.EqualValues(t, 9000, r.Seconds[1].Writes.Max)

	m.Lost = nil
	r = summarize(NewConfig("peak", 1, 1, 2*time.Second), providers, m)
	r.Check = &check.Report{}
	require.Equal(t, meter.Forever, r.QueryP99)
	require.ErrorContains(t, r.Err(), "1 requests failed")
}

func TestEachPartGetsWhatEveryPartHasForIt(t *testing.T) {
	var got [3][3]string
	require.NoError(t, runParts(t, func(config Config, m *meeting) error {
		give := func(to int, w io.Writer) error {
			_, err := fmt.Fprint(w, config.Part, " to ", to)
			return err
		}
		return m.swap(t.Context(), "texts", give, func(from int, r io.Reader) error {
			data, err := io.ReadAll(r)
			got[config.Part][from] = string(data)
			return err
		})
	}))
	require.Equal(t, [3][3]string{{"0 to 0", "1 to 0", "2 to 0"}, {"0 to 1", "1 to 1", "2 to 1"}, {"0 to 2", "1 to 2", "2 to 2"}}, got)
}
