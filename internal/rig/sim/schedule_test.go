package sim

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestEachPartReadsTheScheduleThatItWouldHaveDrawn(t *testing.T) {
	config, providers := NewConfig(Nation, 0.003, 1, 5*time.Second), make([]client.PoolProvider, 3)
	config.Schedule, config.Parts = filepath.Join(t.TempDir(), "schedule"), 5
	require.NoError(t, SaveSchedule(t.Context(), config, providers, config.Schedule))
	for config.Part = range config.Parts {
		drawn, err := drawSchedule(t.Context(), config, providers)
		require.NoError(t, err)
		read, err := readSchedule(config, providers)
		require.NoError(t, err)
		require.NotEmpty(t, read.timed)
		require.Equal(t, drawn, read)
	}

	whole, err := os.ReadFile(config.Schedule)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(config.Schedule, whole[:len(whole)-1], 0o600))
	_, err = readSchedule(config, providers)
	require.ErrorContains(t, err, "is damaged")
	config.Seed++
	_, err = readSchedule(config, providers)
	require.ErrorContains(t, err, "was drawn for")
}

func TestAQueryThatFollowsAnotherGathersForAMillisecondAtMost(t *testing.T) {
	const us = time.Microsecond
	latest, got := -gatherFor, []time.Duration{}
	for _, due := range []time.Duration{0, 100 * us, 900 * us, 1200 * us, 3500 * us} {
		latest = departsAt(due, latest)
		got = append(got, latest)
	}
	require.Equal(t, []time.Duration{0, 1000 * us, 1000 * us, 2000 * us, 3500 * us}, got)
}
