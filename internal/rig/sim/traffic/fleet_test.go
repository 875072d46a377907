package traffic

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/space"
)

func TestEachDroneFliesThroughoutAndKeepsToAClearPlan(t *testing.T) {
	const length = 5 * time.Minute
	m := larkmoor(t, 1, 1)
	fleet, err := m.Fleet(t.Context(), 1, PeakDrones/5, length)
	require.NoError(t, err)
	sky := planner{m, space.New[*booking]()}
	for _, d := range fleet {
		flownTo := d.Sorties[0].Departs
		require.LessOrEqual(t, flownTo, time.Duration(0))
		for _, s := range d.Sorties {
			require.Equal(t, flownTo, s.Departs)
			flownTo += s.Flown()
			plan, err := geo.NewPlan(s.Volumes(first.Add(s.Departs)))
			require.NoError(t, err)
			require.True(t, sky.clear(plan))
			sky.sky.Insert(plan, &booking{plan: plan})
			require.True(t, s.Fix(0).OnGround && s.Fix(s.Flown()).OnGround && !s.Fix(s.Flown()/2).OnGround)
			for after := d.Phase; after < s.Flown(); after += ReportEvery {
				if fix := s.Fix(after); !plan.Contains(fix.At, fix.AltitudeM, first.Add(s.Departs+after).UnixMicro()) {
					t.Fatalf("%v after its departure, a drone is outside its plan, at %+v", after, fix)
				}
			}
		}
		require.GreaterOrEqual(t, flownTo, length)
	}
}

func TestOperatorsAreUnevenAndKeepToTheirDefaultLimits(t *testing.T) {
	const providers, defaultRequestsPerS, draws = 5, 1000, 200_000
	for _, scale := range []float64{0.1, 1, 1.25, 20} {
		operators, rng := NewOperators(scale/providers), Rand(1, "operators", 0)
		sent := make([]float64, len(operators))
		for range draws {
			sent[operators.Pick(rng)] += (1500 + 20_000 + PeakDrones) * scale / providers / draws
		}
		require.Less(t, sent[0], 0.7*defaultRequestsPerS)
		if scale == 1 {
			require.Len(t, sent, 80)
			require.Greater(t, sent[0], 80*sent[79])
		}
	}
}
