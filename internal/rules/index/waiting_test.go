package index

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// hasHazardAfter sends reports from over a pad, before the plan. Report n is from heights[n],
// and is dated n seconds after t0. They arrive in the given order.
func hasHazardAfter(t *testing.T, heights []float64, order ...int) bool {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(hour, 2*hour)))
	p.tick(5 * second)
	for _, n := range order {
		require.True(t, p.send("a", reportOf(f, 1000, 1000, heights[n], int64(n)*second)).Outcome.OK())
	}
	return len(p.Hazards(f.ID)) > 0
}

func TestARepeatedReportAlarmsNoWaitingDrone(t *testing.T) {
	require.False(t, hasHazardAfter(t, []float64{20, 4, 20, 20}, 0, 1, 2, 1, 3))
}

func TestRacedReportsHideNoTakeOff(t *testing.T) {
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		require.True(t, hasHazardAfter(t, []float64{1, 13, 25}, order...), order)
	}
}

func TestAWaitingDroneHoldsItsPlaceAgainstNewPlansAlone(t *testing.T) {
	p := newPool(t)
	f, g := p.fly("a", flight("f", pad(hour, 2*hour))), p.file("b", flight("g", pad(minute, 2*minute)))
	require.Equal(t, Activated, p.must(Done, "a", reportOf(f, 1000, 1000, 30, 0)).Entry.State)
	p.must(Done, "b", &Activate{ID: g.ID})
	p.reload()
	p.tick(5 * minute)
	require.True(t, p.refusesAt(1000, 1000))
	require.Empty(t, p.Hazards(f.ID))
	above := pad(5*minute, 6*minute)
	above.FloorM = 50
	p.file("b", flight("above", above))
	p.tick(7 * minute)
	require.False(t, p.refusesAt(1000, 1000))
}

func TestADroneThatTakesOffAcrossAnUpgradeKeepsItsPlace(t *testing.T) {
	p := emptyPool(t)
	former := func(party string, c Command) *Entry {
		return p.ApplyPrepared(party, p.PrepareFormer(party, p.fresh(c))).Entry
	}
	for _, party := range parties {
		former(party, &Clock{Now: t0})
	}
	// v0.4.0 logged nothing for the drone's report from the ground.
	f := former("a", &Activate{ID: former("a", flight("f", pad(hour, 2*hour))).ID})
	p.tick(second)
	p.must(Done, "a", reportOf(f, 1000, 1000, 60, second))
	require.True(t, p.refusesAt(1000, 1000))
}
