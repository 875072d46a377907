package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/rig/chaos"
)

func TestChaos(t *testing.T) {
	effort.NeedsFull(t)
	seeds, duration := uint64(1), 10*time.Second
	if effort.Long() {
		seeds, duration = 5, time.Minute
	}
	for seed := range seeds {
		result, err := chaos.Run(t.Context(), chaos.Config{
			Seed: seed + 1, Duration: duration, Scenario: "peak", Scale: 0.002, Binary: binary(t), Progress: t.Output(),
		})
		require.NoError(t, err)
		require.True(t, result.OK(), "%v", result)
		require.Positive(t, min(result.Faults, result.Check.Refusals, result.Check.Reads, result.Check.Queries, result.Check.Events, result.ObstacleAnswers), "%v", result)
		require.Positive(t, min(result.RevokedUses, result.LateWrites, result.SharedQueries), "%v", result)
	}
}

// TestChaosScripts runs each scripted fault alone, with a seed on which v0.3.0 breaks a promise.
func TestChaosScripts(t *testing.T) {
	effort.NeedsLong(t)
	for fault, seed := range map[string]uint64{"mirrors": 2, "rot": 1, "clock-relay": 3} {
		t.Run(fault, func(t *testing.T) {
			result, err := chaos.Run(t.Context(), chaos.Config{
				Seed: seed, Duration: 12 * time.Second, Faults: []string{fault}, Scenario: "peak", Scale: 0.002, Binary: binary(t), Progress: t.Output(),
			})
			require.NoError(t, err)
			require.True(t, result.OK(), "%v", result)
			require.Positive(t, min(result.Faults, result.Check.Positions), "%v", result)
		})
	}
}
