package index

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/airpact/airpact/internal/rules/geo"
)

// run is a straight flight at 15 m/s between two points, in volumes that are 60 m wide and allow 30 s each way.
func run(fromXM, fromYM, toXM, toYM float64, depart int64) (volumes []geo.Volume) {
	lengthM := math.Hypot(toXM-fromXM, toYM-fromYM)
	heading := at(fromXM, fromYM).Facing(math.Atan2(toXM-fromXM, toYM-fromYM) * 180 / math.Pi)
	for doneM := 0.0; doneM < lengthM; doneM += 150 {
		start := t0 + depart + int64(doneM)*second/15
		volumes = append(volumes, geo.Volume{
			Polygon: heading.Wedge(30-doneM, min(doneM+150, lengthM)+30, 30, 30), FloorM: 40, CeilingM: 60, Start: start - 30*second, End: start + 40*second,
		})
	}
	return volumes
}

// police is a circle of 800 m, whose western edge is at x = 4200.
func police() geo.Volume { return disc(5000, 1000, 800, 0, 2*hour) }

// eastbound flies a drone on a line through that circle. It is at xM now, and says so.
func (p pool) eastbound(xM float64) *Entry {
	f := p.fly("a", flight("f", run(3000, 1000, 7000, 1000, -int64(xM-3000)*second/15)...))
	p.hover(f, xM)
	return f
}

// replan changes that flight's plan, with the key that its node would take.
func (p pool) replan(want Outcome, volumes ...geo.Volume) *Verdict {
	c := flight("f", volumes...).over(p.Get(idOf("f")))
	c.Key = p.Key(c)
	require.Equal(p.t, want.String(), p.Check("a", c).Outcome.String(), "as a dry run")
	return p.must(want, "a", c)
}

func TestACaughtDroneMayLeaveOrLandButNotCrossOrStay(t *testing.T) {
	obstacles := map[string]func(pool){
		"restriction": func(p pool) { p.file("a", restriction("over", police())) },
		"higher priority": func(p pool) {
			p.file("b", flight("over", police()).priority(50).key(p.Get(idOf("f"))))
		},
		"hazard": func(p pool) {
			p.must(Done, "b", stray(p.fly("b", flight("over", disc(5000, 1500, 30, 0, hour))), Nonconforming, disc(5000, 1000, 800, 0, 9*minute)))
		},
	}
	plans := map[string]struct {
		want    Outcome
		volumes []geo.Volume
	}{
		"turn back":             {Done, run(4460, 1000, 3500, 1000, 0)},
		"leave at an angle":     {Done, run(4460, 1000, 4100, 600, 0)},
		"land":                  {Done, []geo.Volume{disc(4460, 1000, 40, 0, 2*minute)}},
		"hover for long":        {Refused, []geo.Volume{disc(4460, 1000, 40, 0, 8*minute)}},
		"cross by another line": {Refused, run(4460, 1000, 5900, 600, 0)},
		"land in the middle":    {Refused, append(run(4460, 1000, 5000, 900, 0), disc(5000, 900, 40, 0, 2*minute))},
		"leave and come back":   {Refused, append(run(4460, 1000, 3500, 1000, 0), run(3500, 1000, 4460, 1000, 7*minute)...)},
	}
	for kind, raise := range obstacles {
		for name, next := range plans {
			t.Run(kind+"/"+name, func(t *testing.T) {
				p := newPool(t)
				p.eastbound(4460)
				raise(p)
				if v := p.replan(next.want, next.volumes...); next.want == Done {
					require.Len(t, v.Flags, 1, "it is flagged until it is out")
					inside, err := p.Reader(t.Context()).Inside(v.Flags[0])
					require.NoError(t, err)
					require.True(t, slices.ContainsFunc(inside, func(in Insider) bool { return in.Entry == v.Entry && in.Leaving }))
				} else {
					require.Equal(t, beyondItsRoom, v.Reason)
				}
			})
		}
	}
}

func TestAParkedDroneHasNoExitAlthoughNoNodeRemembersItsReport(t *testing.T) {
	p := newPool(t)
	f, climb := p.fly("a", flight("f", disc(4460, 1000, 20, 0, hour))), disc(4460, 1000, 40, 0, 2*minute)
	require.False(t, p.report(f, 4460, 0, 0, true), "the report is not logged")
	p.file("a", restriction("over", police()))
	p.replan(Refused, climb)
	p.hover(f, 4460)
	require.Equal(t, Done, p.Check("a", flight("f", climb)).Outcome)
	p.tick(20 * second)
	p.report(f, 4460, 0, 20*second, true)
	p.replan(Refused, climb)
}

func TestADroneThatIsOnlyDeclaredMayLeaveFromWhereItsPlanHasIt(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", run(3000, 1000, 7000, 1000, -97*second)...))
	p.file("a", restriction("over", police()))
	p.replan(Refused, run(4460, 1000, 3500, 1000, 0)...)
	p.must(Done, "a", &Stray{ID: f.ID, State: Nonconforming})
	p.replan(Refused, run(4460, 1000, 5900, 600, 0)...)
	p.replan(Done, run(4460, 1000, 3500, 1000, 0)...)
}

func TestNoExitLetsADroneIn(t *testing.T) {
	inside := disc(4260, 1000, 40, 0, 2*minute)
	for name, setUp := range map[string]func(pool){
		"one that is on its way there": func(p pool) { p.eastbound(4000) },
		"one that is not activated":    func(p pool) { p.file("a", flight("f", disc(4260, 1000, 20, 0, hour))) },
		"one that takes off later":     func(p pool) { p.fly("a", flight("f", disc(4260, 1000, 20, minute, hour))) },
		"one that is just outside":     func(p pool) { p.hover(p.fly("a", flight("f", disc(4170, 1000, 20, 0, hour))), 4170) },
		"one that is above it": func(p pool) {
			above := disc(4260, 1000, 20, 0, hour)
			above.FloorM, above.CeilingM = 190, 210
			p.report(p.fly("a", flight("f", above, disc(4200, 1000, 5, 0, hour))), 4260, 200, 0, false)
		},
		"one whose volume bends round it": func(p pool) {
			hook := rectangle(0, 0, 1, 1, 0, hour)
			hook.Polygon = []geo.LngLat{at(4100, 100), at(5900, 100), at(5900, 150), at(4210, 150), at(4210, 1900), at(4100, 1900)}
			p.must(Done, "a", &Stray{ID: p.fly("a", flight("f", hook)).ID, State: Nonconforming})
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPool(t)
			setUp(p)
			p.file("a", restriction("over", police()))
			p.replan(Refused, inside)
		})
	}
}

func TestAnExitEntersNothingElse(t *testing.T) {
	p := newPool(t)
	f := p.eastbound(4460)
	equal := p.file("b", flight("equal", disc(4400, 1100, 30, 0, hour)))
	p.file("a", restriction("over", police()))
	next := p.file("a", restriction("next door", disc(4350, 850, 30, 0, hour)))
	require.Equal(t, ids(equal), ids(p.replan(Refused, run(4460, 1000, 4160, 1500, 0)...).Conflicts...))
	require.Equal(t, ids(next), ids(p.replan(Refused, run(4460, 1000, 4130, 550, 0)...).Conflicts...))
	require.Equal(t, f.Token, p.Get(f.ID).Token)
	require.Empty(t, p.Get(f.ID).catches)
}

func TestADroneCannotDropItsPriorityToLeaveThroughAnEqual(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", disc(4100, 1000, 30, 0, hour)).priority(50))
	p.file("b", flight("equal", police()).priority(50))
	p.hover(f, 4260)
	p.replan(Refused, disc(4260, 1000, 40, 0, minute))
}

func TestExitsInAChainGainNeitherTimeNorGround(t *testing.T) {
	for name, stepM := range map[string]float64{"hovering": 0, "creeping": 20} {
		t.Run(name, func(t *testing.T) {
			p := newPool(t)
			f := p.eastbound(4460)
			over := p.file("a", restriction("over", police()))
			now, xM := int64(0), 4460.0
			for ; p.Check("a", flight("f", disc(xM, 1000, 40, now, now+minute))).Outcome == Done; xM += stepM {
				p.replan(Done, disc(xM, 1000, 40, now, now+minute))
				// Neither a snapshot nor a new notice forgets the catch.
				p.reload()
				over = p.must(Done, "a", restriction("over", police()).over(over)).Entry
				now += 15 * second
				p.tick(now)
				p.hover(f, xM+stepM)
				require.Less(t, now, 7*minute)
				require.Less(t, xM, 4650.0)
			}
			require.Greater(t, now, minute)
		})
	}
}

func TestAPlanThatIsClearBetweenTwoExitsForgetsNothing(t *testing.T) {
	p := newPool(t)
	f := p.eastbound(4460)
	p.file("a", restriction("over", police()))
	p.replan(Done, disc(4460, 1000, 40, 0, 2*minute))
	p.replan(Done, disc(4000, 1000, 40, 0, hour))
	p.tick(7 * minute)
	p.hover(f, 4460)
	p.replan(Refused, disc(4460, 1000, 40, 7*minute, 8*minute))
}

func TestAnEntryThatChangesCatchesADroneAfreshButNotForEver(t *testing.T) {
	p := newPool(t)
	f := p.eastbound(4460)
	over, now := p.file("a", restriction("over", police())), int64(0)
	for n := range 1 + maxRenewals {
		p.replan(Done, disc(4460, 1000, 40, now, now+290*second))
		now += 280 * second
		p.tick(now)
		p.hover(f, 4460)
		over = p.must(Done, "a", restriction("over", disc(5000, 1000, float64(801+n), 0, 2*hour)).over(over)).Entry
	}
	p.replan(Refused, disc(4460, 1000, 40, now, now+290*second))
}

func TestAnExitNeverPassesOverAnotherDrone(t *testing.T) {
	t.Run("a stray", func(t *testing.T) {
		p := newPool(t)
		p.eastbound(4460)
		lost := p.fly("a", flight("lost", disc(4600, 3000, 30, 0, hour)))
		p.hover(lost, 4680)
		require.False(t, p.report(lost, 4590, 50, second, false), "the place stands for it")
		require.True(t, p.replan(Refused, disc(4545, 1020, 45, 0, minute)).Conflicts[0].isHold())
		p.replan(Done, run(4460, 1000, 3500, 1000, 0)...)
		require.True(t, p.report(lost, 4400, 50, -second, false), "no place stands for a report outside its core, even a late one")
	})
	t.Run("a higher priority that keeps to its plan", func(t *testing.T) {
		p := newPool(t)
		f := p.eastbound(4460)
		urgent := p.fly("a", flight("urgent", disc(4400, 1000, 450, 0, hour)).priority(50).key(f))
		p.hover(urgent, 4000)
		p.replan(Done, run(4460, 1000, 5000, 1300, 0)...)
		p.tick(15 * second)
		p.hover(urgent, 4500)
		p.hover(f, 4460)
		require.True(t, p.replan(Refused, disc(4480, 1000, 60, 15*second, minute)).Conflicts[0].isHold())
	})
}

func TestTheShortestWayOutOfAnyCircleOrRectangleIsGranted(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := newPool(t)
		xM := rapid.Float64Range(4000, 6000).Draw(t, "x")
		p.eastbound(xM)
		depthM, bearing := rapid.Float64Range(1, 4300).Draw(t, "depth"), rapid.Float64Range(-180, 180).Draw(t, "bearing")
		radiusM, out := depthM+rapid.Float64Range(0, 20_000).Draw(t, "more"), at(xM, 1000).Facing(bearing)
		over := police()
		over.Center, over.RadiusM = out.At(depthM-radiusM, 0), radiusM
		if rapid.Bool().Draw(t, "rectangle") {
			over.Polygon, over.RadiusM = out.Wedge(radiusM, depthM, radiusM, radiusM), 0
		}
		if !plan(over).OutlineHolds(0, at(xM, 1000)) {
			t.Skip("the Earth's flattening has put the drone outside")
		}
		p.file("a", restriction("over", over))
		sin, cos := math.Sincos(bearing * math.Pi / 180)
		p.replan(Done, run(xM, 1000, xM+(depthM+300)*sin, 1000+(depthM+300)*cos, 0)...)
	})
}

func TestADroneMayLandAtAPoleOrTheAntimeridian(t *testing.T) {
	for _, where := range []geo.LngLat{{Lng: 180, Lat: 10}, {Lng: -179.9999, Lat: -60}, {Lng: 3, Lat: 90}, {Lng: 3, Lat: -89.999}} {
		round := func(radiusM float64, end int64) geo.Volume {
			v := disc(0, 0, radiusM, 0, end)
			v.Center = where
			return v
		}
		p := newPool(t)
		sight, _ := p.Judge(p.fly("a", flight("f", round(20, hour))), Report{Point: where, AltitudeM: 50, Time: t0})
		p.must(Done, "a", sight)
		p.file("a", restriction("over", round(800, hour)))
		p.replan(Refused, round(40, hour))
		p.replan(Done, round(40, minute))
	}
}

func BenchmarkJudgingAnExit(b *testing.B) {
	p := newPool(b)
	p.eastbound(4460)
	p.file("a", restriction("over", police()))
	c := flight("f", run(4460, 1000, 3500, 1000, 0)...)
	for b.Loop() {
		require.Equal(b, Done, p.Check("a", c).Outcome)
	}
}
