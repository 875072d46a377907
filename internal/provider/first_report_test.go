package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFirstReportFromInsideThePlanIsASightingAtANodeWithAWrongClock(t *testing.T) {
	for late := time.Duration(0); late < 250*time.Millisecond; late += 60 * time.Millisecond {
		inPool(t, twoNodes, func(w world) {
			a := w.Node("alpha-1")
			a.SetClock(4 * time.Second)
			w.wait(2 * time.Second)
			begins := time.Since(w.start) + time.Second + late
			w.launch(a, w.plan(begins, time.Hour, 0.01))
			w.wait(begins + 10*time.Millisecond - time.Since(w.start))
			position := at(0.01)
			position.Time = time.Now().UnixMicro()
			require.NotNil(w, w.report(a, position).Entry.Seen, late)
		})
	}
}

func TestAReportThatASlowerClockDatesKeepsItsPlace(t *testing.T) {
	keepsSky := func(slowBy time.Duration) (kept bool) {
		inPool(t, options{}, func(w world) {
			a := w.Node("alpha-1")
			w.launch(a, w.plan(0, time.Hour, 0.01))
			w.wait(time.Minute)
			w.report(a, dated(0.01, time.Now()))
			w.wait(10 * time.Second)
			w.report(a, dated(0.03, time.Now().Add(-slowBy)))
			kept = w.rivalIsRefused(0.03)
		})
		return kept
	}
	require.True(t, keepsSky(0))
	require.True(t, keepsSky(20*time.Second), "a rival was cleared at a drone whose last report a slower clock had dated")
}

func TestAFirstReportFromTheAirOverThePadKeepsItsPlace(t *testing.T) {
	keepsSky := func(altitudesM ...float64) (kept bool) {
		inPool(t, options{}, func(w world) {
			a := w.Node("alpha-1")
			w.launch(a, w.plan(5*time.Minute, time.Hour, 0.01))
			for _, altitudeM := range altitudesM {
				w.wait(time.Second)
				position := at(0.01)
				position.AltitudeM = altitudeM
				w.report(a, position)
			}
			kept = w.rivalIsRefused(0.01)
		})
		return kept
	}
	require.True(t, keepsSky(100, 145))
	require.True(t, keepsSky(145, 145), "a rival was cleared at a drone that hovers 45 m above its pad's floor")
}
