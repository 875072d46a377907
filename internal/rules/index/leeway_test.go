package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
)

func TestAShiftMovesOnlyADroneThatIsDown(t *testing.T) {
	for name, c := range map[string]struct {
		said      Report
		saidAt    int64
		shiftedAt int64
		footing   Footing
	}{
		"its plan is yet to begin":          {Report{OnGround: true}, 0, 50 * second, Down},
		"it may lift off at any moment":     {Report{OnGround: true}, 65 * second, 66 * second, Poised},
		"it has just said it is disarmed":   {Report{Parked: true}, 65 * second, 66 * second, Down},
		"it may have taken off on time":     {Report{OnGround: true}, 59 * second, 90 * second, Unknown},
		"it may have been armed since":      {Report{Parked: true}, 59 * second, 90 * second, Unknown},
		"it has missed its time to leave":   {Report{OnGround: true}, 85 * second, 3 * minute, Down},
		"it has reported from over its pad": {Report{}, 65 * second, 66 * second, Up},
	} {
		p := newPool(t)
		f := p.fly("a", flight("f", pad(minute, 80*second), disc(3000, 1000, 30, 80*second, 10*minute)))
		p.tick(c.saidAt)
		p.tell(f, 1000, c.said)
		p.tick(c.shiftedAt)
		require.Equal(t, c.footing, p.Get(f.ID).Footing(p.Present()), name)
		for _, by := range []int64{hour, 0} {
			require.Equal(t, c.footing == Down, p.must(Done, "a", p.shift(by, p.Get(f.ID))).Shifted[0].Outcome == Done, name)
		}
	}
}

func TestAShiftKeepsADroneWhoseNewPlanIsAboutToBegin(t *testing.T) {
	aroundGate7(t, func(t *testing.T, p pool, gated bool) {
		f := p.fly("a", delivery())
		p.tick(minute)
		f = p.must(Done, "a", flight("order", disc(5000, 1000, 30, 65*second, hour)).over(f)).Entry
		require.Equal(t, gated, p.must(Done, "a", p.shift(hour, f)).Shifted[0].Outcome == WrongState)
	})
}

func (p pool) grants(party string, f *Entry, volumes ...geo.Volume) bool {
	return p.send(party, p.fresh(&Commit{ID: f.ID, IfMatch: p.Get(f.ID).Token, Plan: plan(volumes...)})).Outcome == Done
}

func TestAnOldFlightTakesNoPadForLongOrForGood(t *testing.T) {
	aroundGate7(t, func(t *testing.T, p pool, gated bool) {
		f := p.fly("b", flight("old", pad(-2*minute, -minute), disc(4000, 1000, 30, -minute, 10*minute)))
		p.putPad(Created, "a", padAt("hub", 1000, 1000))
		require.Equal(t, gated, !p.grants("b", f, disc(1000, 1000, 350, 0, 59*minute)), "for an hour")
		require.Equal(t, gated, !p.grants("b", f, disc(4000, 1000, 30, 0, minute), pad(20*minute, 21*minute)), "after a break")
		require.True(t, p.grants("b", f, pad(0, 4*minute)), "it may come back to land")
		require.Equal(t, gated, !p.grants("b", f, pad(0, 4*minute), pad(4*minute, 12*minute)), "piece by piece")
		for now := 3 * minute; now < 2*hour; now += 3 * minute {
			p.tick(now)
			p.reload()
			if !p.grants("b", f, pad(now, now+4*minute)) {
				require.Greater(t, now, hour)
				break
			}
		}
		require.Equal(t, gated, p.Present() < t0+90*minute, "for good")
	})
}

func TestAPadThatAPriorityTookIsNotKeptWithoutIt(t *testing.T) {
	aroundGate7(t, func(t *testing.T, p pool, gated bool) {
		p.putPad(Created, "a", padAt("hub", 1000, 1000))
		f := p.file("b", flight("urgent", pad(hour, 2*hour)).priority(1))
		require.Equal(t, gated, !p.grants("b", f, pad(hour, 2*hour)))
	})
}

func TestADroneOverARivalsPadMayLeaveIt(t *testing.T) {
	aroundGate7(t, func(t *testing.T, p pool, gated bool) {
		p.putPad(Created, "a", padAt("hub", 1000, 1000))
		f := p.fly("b", flight("f", rectangle(500, 1100, 3000, 50, 0, hour)))
		away := []geo.Volume{pad(0, minute), rectangle(990, 1100, 3000, 50, 0, hour)}
		require.False(t, p.grants("b", f, away...), "it has not reported from there")
		p.sight("b", f, 1000, 1020)
		require.False(t, p.grants("b", f, pad(0, hour)))
		require.False(t, p.grants("b", f, rectangle(990, 1100, 3000, 50, 0, hour), pad(30*minute, 31*minute)))
		require.Equal(t, gated, p.grants("b", f, away...))
	})
}

func TestTermsExcuseAStrayAndNoParkedDrone(t *testing.T) {
	closeRegion := func(p pool) {
		p.must(Done, "b", &Terms{Closures: []Closure{{Start: t0, End: t0 + 9*hour, BelowPriority: 1}}})
	}
	inRegion := disc(stripM+300, 1000, 100, 0, hour)
	aroundGate7(t, func(t *testing.T, p pool, gated bool) {
		f := p.fly("a", flight("strays", disc(stripM-300, 1000, 30, 0, hour)))
		closeRegion(p)
		require.False(t, p.grants("a", f, inRegion))
		p.tell(f, stripM+300, Report{})
		require.Equal(t, gated, p.grants("a", f, inRegion))
	})
	aroundGate7(t, func(t *testing.T, p pool, gated bool) {
		f := p.fly("a", flight("parks", disc(stripM+900, 1000, 30, 0, hour)))
		closeRegion(p)
		p.tell(f, stripM+900, Report{})
		p.tick(second)
		p.tell(f, stripM+900, Report{Parked: true})
		p.tick(5 * minute)
		require.Equal(t, gated, !p.grants("a", f, inRegion))
	})
}

func TestNoNumberOfHazardsRefusesALanding(t *testing.T) {
	for _, strays := range []int{9, 400} {
		aroundGate7(t, func(t *testing.T, p pool, gated bool) {
			f := p.eastbound()
			var show []*Entry
			for n := range strays {
				show = append(show, p.fly("b", flight(n, disc(1200+10*float64(n%20), 1100+10*float64(n/20), 2, 0, hour))))
			}
			for n, drone := range show {
				p.must(Done, "b", p.reportOf(drone, 1200+10*float64(n%20), 1100+10*float64(n/20), 145, 0))
			}
			require.Equal(t, gated, p.send("a", p.fresh(p.turn(f, 1000, low(pad(0, 2*minute))))).Outcome == Done)
			p.reload()
			p.must(Refused, "a", p.turn(f, 1000, low(pad(0, 20*minute))))
		})
	}
}

func TestAWayOutBeginsWhereAnySourceHasTheDrone(t *testing.T) {
	aroundGate7(t, func(t *testing.T, p pool, gated bool) {
		f := p.eastbound()
		p.tell(f, 5000, Report{Source: 1, Time: p.Present() + second})
		p.file("a", restriction("fire", disc(1670, 1000, 800, 0, hour)))
		require.Equal(t, gated, p.send("a", p.fresh(p.turn(f, 1000, low(pad(0, 2*minute))))).Outcome == Done)
	})
}

func TestAnActivatedFlightGainsNoGroupsPad(t *testing.T) {
	p, kept := newPool(t), padAt("hub", 1000, 1000)
	kept.Group = 7
	p.putPad(Created, "a", kept)
	f := p.fly("a", flight("far", disc(6000, 1000, 30, 0, 5*minute)))
	isRefused := func(v geo.Volume) bool {
		return p.OwnPadAgainst("a", func(int) bool { return false }, f.ID, plan(v)) != nil
	}
	require.True(t, isRefused(pad(24*hour, 25*hour)))
	require.True(t, isRefused(pad(0, minute)))
	p.tell(f, 1000, Report{})
	require.False(t, isRefused(pad(0, minute)), "it may land where it is")
	require.True(t, isRefused(pad(24*hour, 25*hour)))
}

func TestAPostponedFlightIsDueDownByItsNewPlan(t *testing.T) {
	for _, byShift := range []bool{false, true} {
		p := newPool(t)
		trip := func(at int64) []geo.Volume {
			return []geo.Volume{disc(4000, 1000, 30, at, at+5*minute), pad(at+5*minute, at+6*minute)}
		}
		f := p.fly("b", flight("f", trip(-minute)...))
		require.True(t, p.grants("b", f, trip(0)...))
		if byShift {
			parked, _ := p.Judge(p.Get(f.ID), Report{Point: at(4000, 1000), Time: p.Present(), OnGround: true, Parked: true})
			p.must(Done, "b", parked)
			require.Equal(t, Done, p.must(Done, "b", p.shift(5*hour, p.Get(f.ID))).Shifted[0].Outcome)
		} else {
			require.True(t, p.grants("b", f, trip(5*hour)...))
		}
		p.putPad(Created, "a", padAt("hub", 1000, 1000))
		p.tick(5*hour + 2*minute)
		require.True(t, p.grants("b", f, trip(5*hour+2*minute)...), "it may land late, after a shift: %t", byShift)
	}
}
