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
		"under the floor":    {1, []geo.Volume{padAt(10, 100, 10*second, minute)}, true},
		"a round trip":       {1, []geo.Volume{pad(10*second, 13*second), disc(3000, 1000, 30, 12*second, hour), pad(hour, 2*hour)}, false},
		"the lower has gone": {1, []geo.Volume{padAt(0, 50, 10*second, 13*second), padAt(50, 100, 10*second, minute)}, false},
	} {
		p := newPool(t)
		f := p.fly("a", flight("f", c.volumes...))
		p.must(Done, "a", reportOf(f, 1000, 1000, c.altitudeM, 0))
		p.tick(15 * second)
		floorM, _ := f.Plan.Altitudes(0)
		require.Equal(t, c.held, p.refusesOverPad(max(c.altitudeM, floorM)), name)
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

// stopsEmergencyAt reports whether a higher priority would be refused a height over the pad, for the next second.
func (p pool) stopsEmergencyAt(altitudeM float64) bool {
	now := p.Present() - t0
	return p.Check("b", flight("urgent", padAt(altitudeM-1, altitudeM+1, now, now+second)).priority(1)).Outcome == Refused
}

func TestADroneHoversUntilItReportsFromClearlyLower(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(hour, 2*hour)))
	p.must(Done, "a", reportOf(f, 1000, 1000, 80, 0))
	f = p.must(Done, "a", flight("f", padAt(60, 100, hour, 2*hour)).over(f)).Entry
	for i, altitudeM := range []float64{80, 81, 75, 70, 66, 65} {
		now := int64(i+1) * second
		p.tick(now)
		require.Equal(t, Activated, p.must(Done, "a", reportOf(f, 1000, 1000, altitudeM, now)).Entry.State)
		p.reload()
		require.Equal(t, altitudeM > 65, p.stopsEmergencyAt(altitudeM), altitudeM)
	}
}

func TestAClimbCountsFromWhereAHoveringDroneCameDown(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(hour, 2*hour)))
	for i, altitudeM := range []float64{80, 1, 39} {
		p.tick(int64(i) * second)
		p.must(Done, "a", reportOf(f, 1000, 1000, altitudeM, int64(i)*second))
		p.reload()
	}
	require.Equal(t, Nonconforming, p.Get(f.ID).State)
	require.True(t, p.guards(f, 1000, 1000))
}

func TestAnOlderReportFromJustTooHighIsNoParkedDrone(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(hour, 2*hour)))
	p.must(Done, "a", reportOf(f, 1000, 1000, 35, 0))
	p.must(Done, "a", reportOf(f, 1000, 1000, 45, -second))
	require.True(t, p.stopsEmergencyAt(45))
}

func TestALaterBookingEarnsNoLandingOnAWaitingDrone(t *testing.T) {
	p := newPool(t)
	away := disc(3000, 1000, 30, 0, 10*minute)
	g := p.sight("b", p.fly("b", flight("g", away)), 3000, 1000)
	f := p.fly("a", flight("f", pad(hour, 2*hour)))
	p.must(Done, "a", reportOf(f, 1000, 1000, 30, 0))
	g = p.must(Done, "b", flight("g", away, pad(7*minute, 11*minute)).over(g)).Entry
	for now := int64(0); now <= 3*minute; now += 30 * second { // The hold grows over the booking.
		p.tick(now)
		p.must(Done, "a", reportOf(f, 1000, 1000, 30, now+1))
		g = p.must(Done, "b", reportOf(g, 3000, 1000, 50, now+1)).Entry
		p.must(Refused, "b", flight("g", away, pad(4*minute, 11*minute)).over(g))
	}
	p.must(Done, "b", flight("g", away, pad(7*minute+second, 12*minute)).over(g))
}

func TestALateDescentInSeveralVolumesPassesAParkedDrone(t *testing.T) {
	p := newPool(t)
	late := func(by int64) *Commit {
		return flight("g", disc(3000, 1000, 30, 0, 10*second+by), padAt(10, 100, 10*second+by, 30*second+by), padAt(0, 10, 25*second+by, 40*second+by))
	}
	g := p.sight("b", p.fly("b", late(0)), 3000, 1000)
	p.parked()
	p.must(Done, "b", late(2*second).over(g))
}

func TestKnownIssueAParkedDroneRefusesALateStopOrDepartureOrAnEarlyLanding(t *testing.T) {
	away := disc(3000, 1000, 30, 0, 10*second)
	changes := map[string]func(by int64) *Commit{
		"a stop": func(by int64) *Commit {
			return flight("g", away, pad(10*second+by, minute+by), disc(3000, 1000, 30, minute, hour))
		},
		"a departure": func(by int64) *Commit { return flight("g", pad(minute+by, 2*minute+by)) },
		"a landing":   func(by int64) *Commit { return flight("g", away, pad(minute-by, 2*minute-by)) },
	}
	granted := 0
	for name, moved := range changes {
		p := newPool(t)
		g := p.fly("b", moved(0))
		if name != "a departure" {
			g = p.sight("b", g, 3000, 1000)
		}
		p.parked()
		if p.send("b", p.fresh(moved(10*second).over(g))).Outcome == Done {
			granted++
		}
	}
	require.Contains(t, []int{0, len(changes)}, granted, "only some of these are still refused")
	known.Issue(t, granted > 0, "a stop, a departure and a landing could not move by 10 s, since another drone is parked on the pad")
}

func TestKnownIssueARoundTripsChangeOnTheWayHoldsItsPadAgain(t *testing.T) {
	p := newPool(t)
	way := disc(3000, 1000, 30, 11*second, minute)
	f := p.fly("a", flight("f", pad(10*second, 12*second), way, pad(13*second, minute)))
	p.must(Done, "a", reportOf(f, 1000, 1000, 1, 0))
	p.tick(15 * second)
	p.must(Done, "a", flight("f", way).over(f))
	p.tick(2 * minute)
	known.Issue(t, !p.refusesOverPad(1), "a round trip that diverted held its pad in time that was free before")
}

func TestKnownIssueAPadThatIsBookedInThePastEarnsALandingOnALowDrone(t *testing.T) {
	p := newPool(t)
	away := disc(3000, 1000, 30, 0, 10*minute)
	g := p.sight("b", p.fly("b", flight("g", away)), 3000, 1000)
	p.parked()
	g = p.must(Done, "b", flight("g", pad(-20*second, -10*second), away).over(g)).Entry
	v := p.send("b", p.fresh(flight("g", away, pad(minute, 2*minute)).over(g)))
	known.Issue(t, v.Outcome == Refused, "a passer-by added a take-off that was over, and was then let onto a waiting drone")
}
