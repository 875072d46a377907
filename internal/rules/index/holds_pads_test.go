package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/rules/geo"
)

// padAt is the pad between two heights.
func padAt(floorM, ceilingM float64, start, end int64) geo.Volume {
	v := pad(start, end)
	v.FloorM, v.CeilingM = floorM, ceilingM
	return v
}

// refusesOverPad reports whether a rival would be refused a height over the pad, for the next second.
func (p pool) refusesOverPad(altitudeM float64) bool {
	now := p.Present() - t0
	return p.Check("b", flight("rival", padAt(altitudeM-1, altitudeM+1, now, now+second))).Outcome == Refused
}

func TestAChangeOfPlanFreesNoWaitingDronesPlaceThatThePlanStillHad(t *testing.T) {
	for name, c := range map[string]struct {
		altitudeM float64
		volumes   []geo.Volume
		held      bool
	}{
		"one volume":         {1, []geo.Volume{pad(10*second, minute)}, true},
		"the upper, low":     {30, []geo.Volume{padAt(0, 20, 10*second, 13*second), padAt(20, 100, 10*second, minute)}, true},
		"the upper, high":    {80, []geo.Volume{padAt(0, 50, 10*second, 13*second), padAt(50, 100, 10*second, minute)}, true},
		"the lower has gone": {1, []geo.Volume{padAt(0, 50, 10*second, 13*second), padAt(50, 100, 10*second, minute)}, false},
	} {
		p := newPool(t)
		f := p.fly("a", flight("f", c.volumes...))
		p.must(Done, "a", reportOf(f, 1000, 1000, c.altitudeM, 0))
		p.tick(15 * second)
		require.Equal(t, c.held, p.refusesOverPad(c.altitudeM), name)
		p.must(Done, "a", flight("f", disc(3000, 1000, 30, minute, hour)).over(f))
		p.reload()
		for _, now := range []int64{16 * second, 5 * minute} {
			p.tick(now)
			require.Equal(t, c.held, p.refusesOverPad(c.altitudeM), name)
		}
		p.tick(7 * minute)
		require.False(t, p.refusesOverPad(c.altitudeM), name)
	}
}

func TestAHoveringDroneIsHeldOnceItsPlanHasBegun(t *testing.T) {
	for _, planEnds := range []int64{20 * second, hour} {
		p := newPool(t)
		f := p.fly("a", flight("f", pad(2*second, 7*second), disc(3000, 1000, 30, 6*second, planEnds)))
		p.must(Done, "a", reportOf(f, 1000, 1000, 80, 0))
		for _, now := range []int64{8 * second, 3 * minute, 5 * minute} {
			p.tick(now)
			p.reload()
			require.True(t, p.refusesOverPad(80), now)
		}
		p.tick(7 * minute)
		require.False(t, p.refusesOverPad(80))
		require.Equal(t, planEnds < hour, p.Get(f.ID).State.Closed())
	}
}

func TestAHoveringDronesNextReportOrItsEndFreesItsPad(t *testing.T) {
	for _, ends := range []bool{false, true} {
		p := newPool(t)
		f := p.fly("a", flight("f", pad(2*second, 7*second), disc(3000, 1000, 30, 6*second, hour)))
		p.must(Done, "a", reportOf(f, 1000, 1000, 80, 0))
		p.tick(8 * second)
		if ends {
			p.must(Done, "a", &Close{ID: f.ID, State: Ended})
		} else {
			p.must(Done, "a", reportOf(f, 3000, 1000, 50, 8*second))
		}
		require.False(t, p.refusesOverPad(80))
	}
}

// Over ground of 250 to 300 m, a route's default margins put the floor 52 m under a pad at 290 m.
func TestKnownIssueADroneThatIsParkedOverADeepFloorGroundsItsPad(t *testing.T) {
	p := newPool(t)
	first := p.file("b", flight("first", padAt(238, 312, 40*second, 2*minute)))
	next := p.fly("a", flight("next", padAt(238, 312, 10*minute, 11*minute)))
	p.must(Done, "a", reportOf(next, 1000, 1000, 290, 0))
	emergency := p.Check("b", flight("urgent", padAt(238, 312, 0, minute/2)).priority(100))
	activation := p.send("b", p.fresh(&Activate{ID: first.ID}))
	known.Issue(t, emergency.Outcome == Done && activation.Outcome == Done, "a parked drone refused an emergency, and the activation of the booking ahead of it")
}

func TestKnownIssueARouteThatStaysLongerOnItsPadGoesBehindAParkedDrone(t *testing.T) {
	p := newPool(t)
	p.file("c", flight("ahead", pad(0, minute)))
	g := p.file("b", flight("g", pad(30*second, 90*second)).window(hour))
	p.parked()
	changed := p.must(Done, "b", flight("g", pad(30*second, 91*second)).window(hour).over(g)).Entry
	known.Issue(t, changed.Delay == g.Delay, "a second more on the pad, as for a higher climb, put a flight behind a drone whose slot is a minute later")
}

func TestKnownIssueADockedDroneHoldsAllOfAWidePad(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", disc(1000, 1000, 450, 24*hour, 25*hour)))
	p.must(Done, "a", reportOf(f, 1400, 1000, 1, 0))
	require.True(t, p.refusesAt(1400, 1000))
	known.Issue(t, !p.refusesAt(700, 1000), "a rival was refused 700 m from a docked drone whose plan is a day ahead")
}
