package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/charter"
)

// aroundGate5 runs a test in pool versions 4 and 5. gated says which.
func aroundGate5(t *testing.T, test func(t *testing.T, gated bool, version func(*charter.Charter))) {
	for _, v := range []versions.Pool{4, 5} {
		t.Run(fmt.Sprint("version ", v), func(t *testing.T) { test(t, v == 5, func(c *charter.Charter) { c.SetInForce(v) }) })
	}
}

func TestAFlightsLatestReportSetsItsStateInAnyOrderOfArrival(t *testing.T) {
	aroundGate5(t, func(t *testing.T, _ bool, version func(*charter.Charter)) {
		for _, outsideM := range []float64{5320, 5360} {
			for _, order := range [][]int64{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
				p := newPool(t, version)
				f := p.fly("a", flight("f", pad(0, 2*hour), disc(5000, 1000, 300, 0, hour)))
				for _, n := range order {
					p.report(f, []float64{outsideM, 5295, outsideM}[n], 50, n*second, false)
				}
				require.Equal(t, Nonconforming, p.Get(f.ID).State, order)
				require.True(t, p.guards(f, outsideM, 1000), order)
				p.report(f, 5295, 50, 2*second+1, false)
				require.Equal(t, Activated, p.Get(f.ID).State, order)
			}
		}
	})
}

func TestALateReportPutsNoLandedDroneBackInTheAir(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		for _, heardAloft := range []bool{false, true} {
			p := newPool(t, version)
			f := p.fly("a", flight("f", pad(0, 30*second), disc(1500, 1000, 30, 0, hour)))
			p.report(f, 1000, 50, 0, !heardAloft)
			p.tick(20 * second)
			p.report(f, 1500, 0, 20*second, true)
			p.reload()
			p.report(f, 1000, 50, second, false)
			p.must(Done, "a", p.reportOf(f, 1000, 1000, 50, 2*second))
			p.tick(20*second + LinkLife)
			require.Equal(t, gated, len(p.Hazards(f.ID)) == 0)
			p.hover(f, 1800)
			require.True(t, p.refusesAt(1800, 1000), "it has taken off again")
		}
	})
}

func TestAFalseLandingSilencesNoTrueReport(t *testing.T) {
	s := newSeats(t)
	far, ahead := s.fly("a", flight("far", pad(0, hour))), s.fly("a", flight("ahead", disc(9000, 1000, 30, 0, hour)))
	s.skew(hour, "a")
	s.run(5 * second)
	s.report(far, 50_000, 0, s.Present()-t0+second, true)
	s.hover(far, 1800)
	require.True(t, s.refusesAt(1800, 1000))
	s.report(ahead, 9000, 0, hour, true)
	s.run(ReportLead + second)
	s.hover(ahead, 9800)
	require.True(t, s.refusesAt(9800, 1000))
}

func TestABacklogByAFastClockFreesNoLaterPlace(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		s := newSeats(t, version)
		f := s.fly("a", flight("f", pad(0, hour)))
		s.skew(30*second, "a")
		s.run(5 * second)
		latest := s.Present() - t0 + 30*second
		s.report(f, 1900, 50, latest, false)
		for ago := int64(25); ago > 0; ago-- {
			s.report(f, 1000, 50, latest-ago*second, false)
			s.run(second)
		}
		require.Equal(t, gated, s.refusesAt(1900, 1000) && s.guards(f, 1900, 1000))
		s.report(f, 1000, 50, latest+1, false)
		require.False(t, s.refusesAt(1900, 1000))
	})
}

func TestAReportIsJudgedByThePlanOfItsDate(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		p := newPool(t, version)
		f := p.fly("a", flight("f", disc(1000, 1000, 450, 0, hour)))
		p.hover(f, 1000)
		for _, now := range []int64{20 * second, 22 * second} {
			p.tick(now)
			p.must(Done, "a", flight("f", disc(1400, 1000, 30, now, hour)).over(p.Get(f.ID)))
		}
		p.reload()
		require.True(t, p.reportOf(f, 1600, 1000, 50, 16*second).Course.Astray(), "no plan held that")
		require.True(t, p.reportOf(f, 1300, 1000, 50, 21*second).Course.Astray(), "that plan had been replaced")
		p.report(f, 1300, 50, 16*second, false)
		require.Equal(t, gated, p.Get(f.ID).State == Activated)
		require.True(t, p.refusesAt(1300, 1000), "it keeps its place")
	})
}

func TestALandingLiftsWhatAReportFromThePlanWould(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		for name, c := range map[string]struct {
			declaration Stray
			lifted      bool
		}{
			"plain":      {Stray{State: Nonconforming}, gated},
			"contingent": {Stray{State: Contingent}, false},
			"volumes":    {Stray{State: Nonconforming, Plan: plan(pad(0, minute))}, false},
		} {
			p := newPool(t, version)
			f := p.fly("a", flight("f", pad(-minute, hour)))
			p.report(f, 1000, 50, -longestStand, false)
			c.declaration.ID = f.ID
			p.must(Done, "a", &c.declaration)
			for now := 2 * second; now <= 8*second; now += 2 * second {
				p.tick(now)
				p.report(f, 1000, 0, now, true)
				require.Equal(t, c.lifted && now > 6*second, len(p.Hazards(f.ID)) == 0, "%s, after %d s", name, now/second)
			}
			require.Equal(t, c.lifted, p.Get(f.ID).State == Activated, name)
		}

		p := newPool(t, version)
		silent := p.fly("a", flight("silent", pad(0, hour)))
		p.hover(silent, 1000)
		p.tick(LinkLife)
		p.tick(2 * placeLife)
		p.report(silent, 1000, 0, 2*placeLife, true)
		require.Equal(t, gated, p.Get(silent.ID).State == Activated, "its place had lapsed")
	})
}

func TestADroneThatIsSwitchedOffSecondsAfterItLandsGetsNoHazard(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		p := newPool(t, version)
		f := p.fly("a", flight("f", pad(0, hour)))
		for now := range int64(5) {
			p.tick(now * second)
			p.report(f, 1000, 5, now*second, now > 0)
		}
		p.tick(3 * minute)
		require.Equal(t, gated, len(p.Hazards(f.ID)) == 0)
	})
}

func TestALandingCutsNoPlaceShortOfAReportThatItStoodFor(t *testing.T) {
	for dated := 5 * second; dated <= 10*second; dated += second {
		p := newPool(t)
		f := p.fly("a", flight("f", pad(0, 30*second), disc(1500, 1000, 30, 0, hour)))
		p.hover(f, 1000)
		p.tick(5 * second)
		p.report(f, 1000, 50, dated, false)
		for _, before := range []int64{2 * second, 1} {
			p.report(f, 1000, 0, dated-before, true)
		}
		p.tick(40 * second)
		require.True(t, p.refusesAt(1000, 1000), dated)
	}
}

func TestAPlaceThatALandingHasCutStandsForNothingInAStaleCopy(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	stale := p.sight("a", f, 1000, 1000)
	p.report(f, 1000, 0, second, true)
	p.tick(10 * second)
	_, needed := p.Judge(stale, Report{Point: at(1000, 1000), AltitudeM: 50, Time: t0 + 4*second})
	require.True(t, needed)
}
