package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// A node whose log moves, but always late, comes to believe its stale present.
func TestANodeThatTrailsJudgesAReportAtItsTrueTime(t *testing.T) {
	const left, reached = 0.01, 0.013
	for lng, want := range map[float64]index.State{reached: index.Activated, left: index.Nonconforming} {
		t.Run(want.String(), func(t *testing.T) {
			inPool(t, twoNodes, func(w world) {
				a, trailing := w.Node("alpha-1"), w.Node("alpha-2")
				w.launch(a, w.plan(0, time.Minute, left, reached))
				w.wait(40 * time.Second)
				trailing.IndexLog.Trail(15*time.Second, 28*time.Second)

				at := provider.Position{Point: geo.LngLat{Lng: lng}, AltitudeM: 120, Time: time.Now().UnixMicro()}
				tracking, err := trailing.Report(w.ctx(), operator, "f", at)
				require.NoError(w, err)
				require.Equal(w, lng == reached, tracking.Conforming)
				require.Equal(w, want, tracking.Entry.State)
			})
		})
	}
}
