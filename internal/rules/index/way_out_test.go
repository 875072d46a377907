package index

import (
	"context"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

// eastbound returns a drone at 1,000 m east and north, whose plan goes on east.
func (p pool) eastbound() *Entry {
	f := p.fly("a", flight("f", rectangle(500, 970, 900, 60, 0, minute), rectangle(1400, 970, 5000, 60, 0, 20*minute)))
	p.hover(f, 1000)
	return f
}

// corridor is flown at 15 m/s from a position and a time, with a route's default margins. A heading of 90 is east.
func corridor(xM, headingDeg, lengthM float64, start int64) (volumes []geo.Volume) {
	sin, cos := math.Sincos(headingDeg * math.Pi / 180)
	corner := func(aheadM, rightM float64) geo.LngLat {
		return at(xM+aheadM*sin+rightM*cos, 1000+aheadM*cos-rightM*sin)
	}
	for fromM, toM := 0.0, 45.0; fromM < lengthM; fromM, toM = toM, min(lengthM, toM+min(toM, 450)) {
		volumes = append(volumes, geo.Volume{
			Polygon: []geo.LngLat{corner(fromM-30, -30), corner(fromM-30, 30), corner(toM+30, 30), corner(toM+30, -30)},
			FloorM:  38, CeilingM: 62, Start: t0 + start + int64(fromM/16.5-30)*second, End: t0 + start + int64(toM/13.5+30)*second,
		})
	}
	return volumes
}

// turn makes the change that a node would, for a drone that it has just heard from.
func (p pool) turn(f *Entry, xM float64, volumes ...geo.Volume) *Commit {
	c := flight("f", volumes...).over(p.Get(f.ID))
	c.Drone = p.Reader(context.Background()).Trapped(f.ID, Report{Point: at(xM, 1000), AltitudeM: 50, Time: p.Present()}, 0)
	c.Key = p.Key(c)
	return c
}

func TestADroneUnderARestrictionMayLeaveOrLand(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		for _, way := range [][]geo.Volume{corridor(1000, 265, 1000, 0), corridor(1000, 0, 1000, 0), corridor(1000, 180, 1000, 0), {low(pad(0, 2*minute))}} {
			p := newPool(t, version)
			f := p.eastbound()
			fire := p.file("a", restriction("fire", disc(1670, 1000, 800, 0, hour)))
			v := p.must(map[bool]Outcome{false: Refused, true: Done}[gated], "a", p.turn(f, 1000, way...))
			require.Equal(t, ids(fire), ids(v.Flags...))
			p.reload()
			require.NoError(t, p.Verify())
		}
	})
}

func TestAWayOutOfACircleIsAnyHeadingThatLeadsOutward(t *testing.T) {
	for _, c := range []struct{ radiusM, depthM, widestDeg float64 }{{800, 130, 90}, {800, 500, 90}, {5000, 20, 60}, {9000, 6000, 90}} {
		p := newPool(t)
		f := p.eastbound()
		p.file("a", restriction("fire", disc(1000+c.radiusM-c.depthM, 1000, c.radiusM, 0, hour)))
		for heading := 0.0; heading < 360; heading += 7 {
			v := p.Check("a", p.turn(f, 1000, corridor(1000, heading, 2*c.radiusM, 0)...))
			switch offDeg := math.Abs(math.Remainder(heading-270, 360)); {
			case offDeg <= c.widestDeg:
				require.Equal(t, Done, v.Outcome, "%v, heading %v", c, heading)
			case offDeg >= 120:
				require.Equal(t, Refused, v.Outcome, "%v, heading %v", c, heading)
			}
		}
	}
}

func TestAWayOutLetsNobodyEnterCrossOrStay(t *testing.T) {
	fire, back, high := disc(1670, 1000, 800, 0, hour), corridor(1000, 270, 1000, 0), pad(0, 2*minute)
	high.CeilingM = 95
	for name, c := range map[string]struct{ closures, way []geo.Volume }{
		"from just outside":      {[]geo.Volume{disc(1820, 1000, 800, 0, hour)}, []geo.Volume{low(disc(1000, 1000, 60, 0, 2*minute))}},
		"across":                 {[]geo.Volume{fire}, corridor(1000, 70, 2000, 0)},
		"to land deeper inside":  {[]geo.Volume{fire}, corridor(1000, 60, 100, 0)},
		"to hover":               {[]geo.Volume{fire}, []geo.Volume{low(pad(0, 10*minute))}},
		"to climb":               {[]geo.Volume{fire}, []geo.Volume{high}},
		"along a motorway":       {[]geo.Volume{rectangle(900, -1000, 200, 9000, 0, hour)}, corridor(1000, 180, 3000, 0)},
		"into a second closure":  {[]geo.Volume{fire, disc(900, 1000, 50, 0, hour)}, back},
		"into one that is later": {[]geo.Volume{disc(1670, 1000, 800, 2*minute, hour)}, []geo.Volume{low(pad(0, 150*second))}},
	} {
		p := newPool(t)
		f := p.eastbound()
		for n, closure := range c.closures {
			p.file("a", restriction(n, closure))
		}
		p.tick(40 * second)
		p.hover(f, 1000)
		change := p.turn(f, 1000, plan(c.way...).Shift(40*second).Volumes()...)
		change.Drone = new(fixAt(at(1000, 1000), 50, 1))
		require.NotEmpty(t, p.send("a", p.fresh(change)).Conflicts, name)
	}
}

func low(v geo.Volume) geo.Volume {
	v.CeilingM = 62
	return v
}

func TestAWayOutNeedsAPlaceThatBearsItOutAndYieldsToOtherFlights(t *testing.T) {
	p := newPool(t)
	f := p.eastbound()
	other := p.file("b", flight("other", disc(1000, 1300, 30, 0, hour)))
	p.file("a", restriction("fire", disc(1670, 1000, 800, 0, hour)))
	require.Equal(t, ids(other), ids(p.must(Refused, "a", p.turn(f, 1000, corridor(1000, 0, 1000, 0)...)).Conflicts...))
	p.must(Refused, "a", p.turn(f, 2300, corridor(2300, 45, 1000, 0)...))

	either := p.turn(f, 1000, corridor(1000, 0, 1000, 0)...)
	either.Alternatives = []Alternative{{Plan: plan(corridor(1000, 60, 2000, 0)...)}, {Plan: plan(corridor(1000, 200, 1000, 0)...)}}
	require.Equal(t, 2, p.must(Done, "a", either).Alternative)
}

func TestNoChainOfPlansCreepsAcrossAClosureOrStaysInIt(t *testing.T) {
	for _, stepM := range []float64{0, 40} {
		p := newPool(t)
		f := p.eastbound()
		p.file("a", restriction("fire", disc(1670, 1000, 800, 0, hour)))
		for n := range int64(8) {
			xM := 1000 + stepM*float64(n)
			p.tick(n * 50 * second)
			p.reload()
			p.hover(f, xM)
			v := p.send("a", p.fresh(p.turn(f, xM, low(disc(xM, 1000, 60, n*50*second, (n+2)*50*second)))))
			require.Equal(t, n == 0 || stepM == 0 && n < 4, v.Outcome == Done, "plan %d", n)
		}
	}
}

func TestAWayOutOfAHazardKeepsOffItsDrone(t *testing.T) {
	for strayAtM, want := range map[float64]Outcome{1300: Done, 1100: Refused} {
		p := newPool(t)
		f := p.eastbound()
		p.hover(p.fly("a", flight("stray", disc(1300, 3000, 30, 0, hour))), strayAtM)
		p.must(Refused, "a", p.turn(f, 1000, corridor(1000, 60, 1000, 0)...))
		p.must(want, "a", p.turn(f, 1000, corridor(1000, 330, 1000, 0)...))
	}
}

func TestAStrayGetsAWayOutOnlyOfAClosureThatCameAfterItsClearance(t *testing.T) {
	for cameAfter, want := range map[bool]Outcome{true: Done, false: Refused} {
		p, fire := newPool(t), restriction("fire", disc(1900, 1000, 830, 0, hour))
		if !cameAfter {
			p.file("a", fire)
		}
		f := p.fly("a", flight("f", pad(0, hour)))
		if cameAfter {
			p.file("a", fire)
		}
		p.hover(f, 1200)
		p.must(want, "a", p.turn(f, 1200, low(disc(1200, 1000, 30, 0, minute))))
	}
}

func TestAWayOutCountsAReportsAgeFromItsArrival(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(-minute, hour)))
	p.file("a", restriction("fire", disc(1000, 1000, 800, 0, hour)))
	p.report(f, 1000, 50, -20*second, false)
	for _, waited := range []int64{15 * second, 16 * second} {
		p.tick(waited)
		drone := p.Reader(t.Context()).Trapped(f.ID, Report{Point: at(1000, 1000), AltitudeM: 50, Time: t0 - 20*second}, p.Present()-t0)
		require.Equal(t, waited == 15*second, drone != nil)
	}
}

func TestTheRoomToTurnIsBoundedAndNeverGrows(t *testing.T) {
	circling := func(p pool, f *Entry, radiusM float64, turnM uint32) *Commit {
		c := p.turn(f, 1000, low(disc(1000, 1000, radiusM, 0, 2*minute)))
		c.TurnM = turnM
		return c
	}
	for version, outcome := range map[versions.Pool]Outcome{6: Refused, 7: Done} {
		p := newPool(t, func(c *charter.Charter) { c.SetInForce(version) })
		f := p.eastbound()
		p.file("a", restriction("fire", disc(5000, 1000, 4300, 0, hour)))
		p.must(Refused, "a", circling(p, f, 300, 0))
		p.must(Refused, "a", circling(p, f, 2*maxTurnM, 3*maxTurnM))
		p.must(outcome, "a", circling(p, f, 300, 300))
		p.reload()
		p.must(Refused, "a", circling(p, f, 600, 600))
		p.must(outcome, "a", circling(p, f, 350, 0))
		require.NoError(t, p.Verify())
	}
}
