package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

func TestAPostponedFlightIsCheckedAgainBeforeItTakesOff(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		p := newPool(t, version)
		f := p.fly("a", flight("f", pad(0, minute)))
		f = p.must(Done, "a", flight("f", pad(20*minute, 21*minute)).over(f)).Entry
		require.Equal(t, f.Token, p.must(Repeated, "a", &Activate{ID: f.ID, IfMatch: f.Token}).Entry.Token)
		p.file("a", restriction("fire", pad(0, hour)))
		for _, token := range []Token{{}, f.Token} {
			p.must(map[bool]Outcome{false: Repeated, true: Refused}[gated], "a", &Activate{ID: f.ID, IfMatch: token})
		}
	})
}

func TestAWaitingFlightIsNotGivenATakeOffThatIsOver(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		for waited, ungated := range map[int64]Outcome{minute: Done, 3 * minute: Invalid} {
			p := newPool(t, version)
			order := func(window int64) *Commit {
				return flight("order", pad(0, 20*second), disc(3000, 1000, 30, 20*second, 2*minute)).window(window)
			}
			p.file("b", flight("ahead", pad(0, 5*minute)))
			f := p.file("a", order(10*minute))
			p.tick(waited)
			p.file("a", restriction("fire", pad(waited, 30*minute)))
			if !gated {
				p.must(ungated, "a", order(hour).over(f))
				continue
			}
			p.must(Invalid, "a", order(30*second).over(f))
			p.must(Refused, "a", order(20*minute).over(f))
			require.EqualValues(t, 30*minute, p.Check("a", order(hour).over(f)).Delay)
			require.EqualValues(t, 30*minute, p.must(Done, "a", order(hour).over(f)).Delay)
		}
	})
}

func TestTheKeyOfAMissedTakeOffIsThatOfItsNewTime(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		p := newPool(t, version)
		f := p.file("a", flight("f", pad(hour, 2*hour)))
		p.file("b", flight("lower", pad(minute, 5*minute)))
		p.tick(minute)
		change := flight("f", pad(0, 20*second), disc(3000, 1000, 30, 20*second, 2*minute)).window(hour).priority(10).over(f)
		change.Key = p.Key(change)
		require.Equal(t, gated, p.must(Done, "a", change).Delay == minute)
	})
}

func TestAMissedTakeOffDelaysOnlyItsOwnPlan(t *testing.T) {
	missed, later := plan(pad(0, 20*second), disc(3000, 1000, 30, 20*second, 2*minute)), plan(pad(10*minute, 11*minute))
	for n, plans := range [][2]*geo.Plan{{later, missed}, {missed, later}} {
		p := newPool(t)
		f := p.file("a", flight("order", pad(hour, 2*hour)))
		p.tick(minute)
		change := flight("order", plans[0].Volumes()...).window(hour).over(f)
		change.Alternatives = []Alternative{{Plan: plans[1]}}
		for _, v := range []*Verdict{p.Check("a", change), p.must(Done, "a", change)} {
			require.Equal(t, n, v.Alternative)
			require.Zero(t, v.Delay)
		}
	}
}

func TestAMissedTakeOffYieldsToAPlanThatWaitsLess(t *testing.T) {
	p := newPool(t)
	f := p.file("a", flight("order", pad(hour, 2*hour)))
	p.file("b", flight("ahead", pad(9*minute, 10*minute+5*second)))
	p.tick(minute)
	change := flight("order", pad(0, 20*second), disc(3000, 1000, 30, 20*second, 2*minute)).window(hour).over(f)
	change.Alternatives = []Alternative{{Plan: plan(pad(10*minute, 11*minute))}}
	require.EqualValues(t, 5*second, p.must(Done, "a", change).Delay)
}

// delivery leaves its pad after 20 s.
func delivery() *Commit {
	return flight("order", pad(0, 20*second), disc(3000, 1000, 30, 20*second, 10*minute))
}

func TestAnActivatedFlightWaitsOnlyWhileItsDroneStandsOnItsPad(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		for name, c := range map[string]struct {
			xM              float64
			onGround, waits bool
		}{"on its pad": {1000, true, gated}, "at a stop": {3000, true, false}, "in the air": {3000, false, false}} {
			p := newPool(t, version)
			f := p.fly("a", delivery())
			fire := p.file("a", restriction("fire", pad(0, 30*minute)))
			p.tick(minute)
			p.report(f, c.xM, 0, minute, c.onGround)
			require.Equal(t, c.waits, p.Check("a", delivery().over(f)).Outcome == Refused, name)
			require.Equal(t, c.waits, p.must(Done, "a", delivery().window(hour).over(f).key(fire)).Delay == 30*minute, name)
		}
	})
}

func TestAClosedPadRefusesATakeOffThatIsOver(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		p := newPool(t, version)
		p.tick(minute)
		require.Equal(t, Done, p.Check("a", delivery()).Outcome, "a start in the past is allowed")
		fire := p.file("a", restriction("fire", pad(minute, 30*minute)))
		if !gated {
			p.fly("a", delivery())
			return
		}
		require.Equal(t, ids(fire), ids(p.Check("a", delivery()).Conflicts...))
		require.Equal(t, ids(fire), ids(p.must(Refused, "a", delivery()).Conflicts...))
		require.True(t, p.must(Refused, "a", delivery().window(10*second)).WindowFull)
		advised, _ := p.EarliestDelay("a", delivery())
		require.EqualValues(t, 30*minute, advised)

		either := delivery()
		either.Alternatives = []Alternative{{Plan: plan(disc(3000, 1000, 30, 20*second, 10*minute))}}
		require.Equal(t, 1, p.Check("a", either).Alternative, "a drone that has left is filed from where it is")
		require.EqualValues(t, 30*minute, p.must(Created, "a", delivery().window(hour)).Delay)
	})
}

func TestAClosedPadRefusesALateActivation(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		p := newPool(t, version)
		f := p.file("a", delivery())
		p.tick(minute)
		p.file("a", restriction("fire", pad(minute, 2*minute)))
		if gated {
			p.must(Refused, "a", &Activate{ID: f.ID})
			p.tick(2 * minute)
		}
		p.must(Done, "a", &Activate{ID: f.ID})
	})
}

func TestNoActivationIsRememberedForItsRepeat(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, minute)))
	p.must(Done, "a", flight("f", pad(20*minute, 21*minute)).over(f))
	p.must(Repeated, "a", &Activate{ID: f.ID, Named: Named{Call: 7}})
	for _, party := range []string{"a", FilingsOf("a")} {
		earlier, _ := p.Recall(party, 7, 1)
		require.Nil(t, earlier)
	}
}

func TestAStopOnTheWayPostponesNoFlight(t *testing.T) {
	for _, c := range []struct {
		first   geo.Volume
		reports bool
	}{{rectangle(900, 950, 3000, 100, 0, 10*minute), false}, {pad(0, 10*minute), true}} {
		p := newPool(t)
		p.file("b", flight("other", disc(5000, 1000, 30, 0, 10*minute)))
		f := p.fly("a", flight("f", c.first))
		if p.tick(second); c.reports {
			p.hover(f, 1000)
		}
		p.tick(30 * second)
		p.report(f, 1000, 0, 30*second, true)
		p.must(Refused, "a", flight("f", c.first, disc(5000, 1000, 30, minute, 2*minute)).window(hour).over(f))
	}
}

func TestAPadIsClosedAtAnyHeightOfItsClimbEvenOnceThatIsCutOff(t *testing.T) {
	p, climb, overhead := newPool(t), pad(5*second, 25*second), pad(minute, hour)
	climb.FloorM, climb.CeilingM, overhead.FloorM, overhead.CeilingM = 100, 200, 150, 900
	late := flight("order", append(delivery().Plan.Volumes(), climb)...)
	p.file("b", flight("earlier", pad(0, 10*second), disc(9000, 1000, 30, 0, hour)))
	p.tick(minute)
	f := p.file("a", late)
	require.Equal(t, 1, f.Plan.Len())
	p.file("a", restriction("fire", overhead))
	p.reload()
	p.must(Refused, "a", &Activate{ID: f.ID})
	p.must(Refused, "a", late.over(f))
	require.NoError(t, p.Verify())
}

func TestAClosedPadRefusesAPostponedFlightUnlessItHasFlown(t *testing.T) {
	for hasFlown, want := range map[bool]Outcome{false: Refused, true: Repeated} {
		p := newPool(t)
		f := p.fly("a", flight("order", pad(0, hour), disc(3000, 1000, 30, 0, hour)))
		if hasFlown {
			p.hover(f, 3000)
		}
		p.tick(20 * second)
		if hasFlown {
			p.report(f, 3000, 0, 20*second, true)
		}
		p.must(Done, "a", delivery().over(f))
		p.tick(minute)
		p.file("a", restriction("fire", pad(minute, hour)))
		p.must(want, "a", &Activate{ID: f.ID})
	}
}

func TestACutPadOutlastsAChangeAndHasTheRestOfItsClimb(t *testing.T) {
	for _, changes := range []bool{false, true} {
		p, climb, overhead := newPool(t), pad(5*second, 90*second), pad(2*minute, hour)
		climb.FloorM, climb.CeilingM = 100, 200
		p.file("b", flight("earlier", pad(0, 10*second), disc(9000, 1000, 30, 0, hour)))
		p.tick(minute)
		f := p.file("a", flight("order", append(delivery().Plan.Volumes(), climb)...))
		if changes {
			p.must(Done, "a", flight("order", f.Plan.Volumes()...).over(f))
		} else {
			overhead.FloorM, overhead.CeilingM = 150, 900
		}
		p.tick(2 * minute)
		p.file("a", restriction("fire", overhead))
		p.must(Refused, "a", &Activate{ID: f.ID})
	}
}

// afterAnotherTakeOff returns a pool, a minute on, in which a plan that had the pad at the start loses its past.
func afterAnotherTakeOff(t *testing.T) pool {
	p := newPool(t)
	p.file("b", flight("earlier", pad(0, 10*second), disc(9000, 1000, 30, 0, hour)))
	p.tick(minute)
	return p
}

func TestAPlanWithItsOwnPadTakesOffAtItsOwnTime(t *testing.T) {
	onward := func(start int64) geo.Volume { return disc(3000, 1000, 30, start, hour) }
	above := func(floorM float64, v geo.Volume) geo.Volume {
		v.FloorM, v.CeilingM = floorM, 200
		return v
	}
	type volumes = []geo.Volume
	long, listedLast := volumes{pad(0, 5*minute), onward(80 * second)}, volumes{onward(second), pad(0, 5*minute)}
	climb := volumes{pad(0, 20*second), above(100, pad(5*second, 90*second)), onward(80 * second)}
	later := pad(20*minute, 21*minute)
	for name, c := range map[string]struct {
		first, next volumes
		want        Outcome
	}{
		"postponed":                  {volumes{pad(0, 90*second), onward(80 * second)}, volumes{later, onward(21 * minute)}, Done},
		"postponed in its climb":     {climb, volumes{later, onward(21 * minute)}, Done},
		"postponed with a new floor": {climb, volumes{above(10, later), onward(21 * minute)}, Done},
		"postponed and listed last":  {volumes{onward(second), pad(0, 90*second)}, volumes{onward(20 * minute), later}, Done},
		"postponed as it was stored": {climb, volumes{above(100, later), onward(21 * minute)}, Done},
		"postponed into the closure": {climb, volumes{above(100, pad(5*minute, 6*minute)), onward(6 * minute)}, Refused},
		"shortened":                  {long, volumes{pad(0, 90*second), onward(80 * second)}, Refused},
		"shortened as it was stored": {long, volumes{pad(minute, 90*second), onward(80 * second)}, Refused},
		"shortened and listed last":  {listedLast, volumes{onward(minute), pad(minute, 90*second)}, Refused},
		"left out":                   {listedLast, volumes{onward(minute)}, Refused},
	} {
		t.Run(name, func(t *testing.T) {
			p := afterAnotherTakeOff(t)
			f := p.file("a", flight("order", c.first...))
			p.must(Done, "a", flight("order", c.next...).over(f))
			p.tick(2 * minute)
			p.file("a", restriction("fire", pad(2*minute, 10*minute)))
			p.reload()
			p.must(c.want, "a", &Activate{ID: f.ID})
		})
	}
}

func TestAClosedPadRefusesADroneThatHasLandedOnIt(t *testing.T) {
	for xM, want := range map[float64]Outcome{1000: Refused, 3000: Repeated} {
		p := newPool(t)
		f := p.fly("a", flight("order", pad(0, hour), disc(3000, 1000, 30, 0, hour)))
		p.tick(second)
		p.hover(f, xM)
		p.tick(19 * second)
		p.report(f, xM, 0, 19*second, true)
		f = p.must(Done, "a", delivery().over(f)).Entry
		require.True(t, f.hasFlown() && !f.inTheAir())
		p.tick(minute)
		p.file("a", restriction("fire", pad(minute, hour)))
		p.must(want, "a", &Activate{ID: f.ID})
	}
}

func TestAClosedPadRefusesAChangeWhileTheDroneSaysGroundThere(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		for name, c := range map[string]struct {
			hops, onGround bool
			xM             float64
			isRefused      bool
		}{
			"waiting": {false, true, 1000, gated}, "after a hop": {true, true, 1000, gated},
			"at a stop": {true, true, 3000, false}, "in the air": {true, false, 3000, false},
		} {
			p := newPool(t, version)
			f := p.fly("a", delivery())
			if p.tick(second); c.hops {
				p.hover(f, 1000)
			}
			p.tick(30 * second)
			p.report(f, c.xM, 0, 30*second, c.onGround)
			p.file("a", restriction("fire", pad(30*second, hour)))
			p.must(Repeated, "a", &Activate{ID: f.ID}) // The repeat of a request that succeeded is never judged again.
			require.Equal(t, c.isRefused, p.Check("a", delivery().over(f)).Outcome == Refused, name)
			require.Equal(t, c.isRefused, p.send("a", p.fresh(delivery().over(f))).Outcome == Refused, name)
		}
	})
}
