package index_test

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rig/recorded"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/standard/registry"
)

// readRecordings reads logs as a release judged them. They are what that release's own tests sent:
// drones, holds, hazards, clocks, intents and costly plans. See journal/recorded-logs.md.
func readRecordings(t *testing.T, pattern string) (all []recorded.Recording) {
	paths, err := filepath.Glob("testdata/" + pattern)
	require.NoError(t, err)
	for _, path := range paths {
		logs, err := recorded.Read(path)
		require.NoError(t, err)
		all = append(all, logs...)
	}
	require.NotEmpty(t, all)
	return all
}

func requireRestores(t *testing.T, r recorded.Recording, m *registry.Machine) {
	saved, err := recorded.Snapshot(m)
	require.NoError(t, err)
	empty, err := r.Empty()
	require.NoError(t, err)
	require.NoError(t, empty.Restore(bytes.NewReader(saved), m.Hash()))
}

// If this fails, a verdict, an encoding or a price of work has changed for a stored log. Gate
// the change, as CONTRIBUTING.md says. Never record the logs again.
func TestRecordedLogsReachTheirHashesAndThenTakeThePresentRules(t *testing.T) {
	for _, r := range readRecordings(t, "*.logs.gz") {
		t.Run(r.Name, func(t *testing.T) {
			t.Parallel()
			whole, resumed, err := r.Replay()
			require.NoError(t, err)
			requireRestores(t, r, whole)

			// Both copies migrate alike, and what the release left lives on until it expires.
			x := whole.Index()
			for now, end := x.Now(), x.Now()+900e6; now < end; now += 30e6 {
				for _, p := range x.Charter().Providers {
					reading := index.Encode(&index.Clock{Now: now})
					require.Equal(t, outcomeOf(whole, p.ID, reading), outcomeOf(resumed, p.ID, reading))
				}
				require.Equal(t, whole.Hash(), resumed.Hash())
				if now == end-900e6 {
					require.False(t, x.Before4())
					requireRestores(t, r, whole)
				}
			}
			requireRestores(t, r, whole)
		})
	}
}
