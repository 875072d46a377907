package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/rig/chaos"
)

func TestChaos(t *testing.T) {
	effort.NeedsFull(t)
	// A short run has no time for twins, and leaves three kinds to TestChaosUnderLastingFaults.
	seeds, duration := uint64(1), 10*time.Second
	faults := slices.DeleteFunc(chaos.FaultNames(), func(name string) bool { return name == "twins" || slices.Contains(lastingFaults, name) })
	if effort.Long() {
		seeds, duration, faults = 5, time.Minute, nil
	}
	for seed := range seeds {
		result, err := chaos.Run(t.Context(), chaos.Config{
			Seed: seed + 1, Duration: duration, Faults: faults, Scenario: "peak", Scale: 0.002, Binary: binary(t), Progress: t.Output(),
		})
		require.NoError(t, err)
		require.True(t, result.OK(), "%v", result)
		require.Positive(t, min(result.Faults, result.Check.Refusals, result.Check.Reads, result.Check.Queries, result.Check.Events, result.ObstacleAnswers), "%v", result)
		require.Positive(t, min(result.RevokedUses, result.LateWrites, result.SharedQueries, result.Detours, result.Missions, result.Exits, result.ShiftedQueues, result.Races), "%v", result)
		require.True(t, result.Tracks > 0 || !effort.Long(), "%v", result)
	}
}

var lastingFaults = []string{"link", "bare-majority", "restore"}

func TestChaosUnderLastingFaults(t *testing.T) {
	effort.NeedsLong(t)
	result, err := chaos.Run(t.Context(), chaos.Config{Seed: 1, Duration: 15 * time.Second, Faults: lastingFaults, Binary: binary(t), Progress: t.Output()})
	require.NoError(t, err)
	require.True(t, result.OK(), "%v", result)
	require.Positive(t, min(result.Faults, result.Tiers, result.ProgressShown), "%v", result)
}

func TestChaosWhileABareMajorityChangesTheCharter(t *testing.T) {
	effort.NeedsLong(t)
	result, err := chaos.Run(t.Context(), chaos.Config{Seed: 1, Duration: 10 * time.Second, Faults: []string{"bare-charter"}, Binary: binary(t), Progress: t.Output()})
	require.NoError(t, err)
	require.True(t, result.OK(), "%v", result)
	require.Positive(t, result.Faults, "%v", result)
}

func TestChaosAsZonesAreLost(t *testing.T) {
	effort.NeedsLong(t)
	result, err := chaos.Run(t.Context(), chaos.Config{
		Seed: 1, Duration: 30 * time.Second, Faults: []string{"zone"}, Scenario: "peak", Scale: 0.002, Binary: binary(t), Progress: t.Output(),
	})
	require.NoError(t, err)
	require.True(t, result.OK(), "%v", result)
	require.Positive(t, result.Faults, "%v", result)
}

func TestChaosOnStandbyMachines(t *testing.T) {
	effort.NeedsLong(t)
	result, err := chaos.Run(t.Context(), chaos.Config{
		Seed: 2, Duration: 30 * time.Second, Faults: []string{"standby"}, Scenario: "peak", Scale: 0.002, Binary: binary(t), Progress: t.Output(),
	})
	require.NoError(t, err)
	require.True(t, result.OK(), "%v", result)
	require.Positive(t, result.Faults, "%v", result)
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
