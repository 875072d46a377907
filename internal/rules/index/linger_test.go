package index

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// leaving flies a drone that reports from the pad, and should be elsewhere after ten seconds.
func (p pool) leaving() *Entry {
	return p.sight("a", p.fly("a", flight("f", pad(0, 10*second), disc(3000, 1000, 30, 10*second, hour))), 1000, 1000)
}

// dueNow gives a plan the time by which a node would answer it.
func (p pool) dueNow(c *Commit) *Commit {
	return c.with(func(c *Commit) { c.AnswerBy = p.Present() + AnswerTime })
}

// refusesAt reports whether a rival would be refused a place, for the next second.
func (p pool) refusesAt(xM, yM float64) bool {
	now := p.Present() - t0
	return p.Check("b", flight("rival", disc(xM, yM, 5, now, now+second))).Outcome == Refused
}

func TestNobodyIsActivatedOntoALingeringDrone(t *testing.T) {
	for _, now := range []int64{10 * second, 12 * second, 21 * second} {
		p := newPool(t)
		g := p.file("b", flight("g", pad(20*second, minute)))
		f := p.leaving()
		p.tick(now)
		p.reload()
		require.Equal(t, f.ID, p.must(Refused, "b", &Activate{ID: g.ID}).Flags[0].Flight)
		p.tick(22 * second)
		p.sight("a", f, 3000, 1000)
		p.must(Done, "b", &Activate{ID: g.ID})
	}
}

func TestAHoldLastsUntilSilenceBringsTheHazard(t *testing.T) {
	p := newPool(t)
	f := p.leaving()
	for now := 10 * second; now < 6*minute; now += 2 * second {
		p.tick(now)
		require.True(t, p.refusesAt(1000, 1000), now)
		p.must(Refused, "b", flight("g", pad(now+8*second, now+9*second)))
		require.Equal(t, now >= LinkLife, p.guards(f, 1000, 1000))
	}
}

func TestAHoldShowsInNoQueryAndFlagsNobody(t *testing.T) {
	p := newPool(t)
	f, g := p.leaving(), p.fly("b", flight("g", pad(10*second, minute)))
	cursor := p.Cursor()
	p.tick(11 * second)
	require.Len(t, p.Check("c", flight("h", pad(11*second, minute))).Conflicts, 2)
	require.Len(t, p.Query(g.Plan, ID{}, 10).Matches, 1)
	require.Empty(t, p.Overlapping(g))
	standing, err := p.Reader(t.Context()).Standing(g)
	require.NoError(t, err)
	require.Empty(t, standing.Flags)
	require.Equal(t, cursor, p.Cursor())

	p.must(Done, "a", &Close{ID: f.ID, State: Ended})
	require.Len(t, p.Check("c", flight("h", pad(11*second, minute))).Conflicts, 1)
}

func TestAFollowerKeepsItsOwnSkyBehindALingeringDrone(t *testing.T) {
	p := newPool(t)
	p.leaving()
	g := p.fly("b", flight("g", pad(10*second, 20*second)))
	p.tick(11 * second)
	v := p.must(Done, "b", flight("g", pad(10*second, 20*second), disc(1000, 3000, 30, 20*second, minute)).over(g))
	require.Empty(t, v.Flags)
	p.must(Refused, "b", flight("g", disc(1000, 1000, 30, 10*second, 21*second)).over(v.Entry))
}

func TestAdviceAndWindowsAgreeBehindALingeringDrone(t *testing.T) {
	p := newPool(t)
	p.leaving()
	p.tick(11 * second)
	g := flight("g", pad(11*second, 20*second))
	delay, _ := p.EarliestDelay("b", g)
	require.Equal(t, 69*second, delay)
	p.tick(11*second + second/4)
	require.Equal(t, Done, p.Check("b", flight("g", pad(11*second+delay, 20*second+delay))).Outcome)
	require.Equal(t, delay, p.Check("b", g.window(hour)).Delay)
	granted := p.file("b", p.dueNow(g.window(hour)))
	require.Equal(t, delay, granted.Delay)
	p.must(Done, "b", &Activate{ID: granted.ID})
}

func TestALingeringDroneHidesNoClearAlternative(t *testing.T) {
	for _, window := range []int64{0, hour} {
		p := newPool(t)
		p.leaving()
		p.tick(11 * second)
		g := p.file("b", p.dueNow(flight("g", pad(11*second, minute)).or(disc(1000, 4000, 30, 11*second, minute)).window(window)))
		require.Equal(t, []int64{1, 0}, []int64{int64(g.Alternative), g.Delay})
	}
}

func TestADroneSeenElsewhereLeavesItsLastVolumeFree(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", disc(1000, 1000, 10, 0, 10*second), disc(2000, 1000, 985, 0, hour)))
	g := p.file("b", flight("g", disc(1000, 1000, 10, 10*second, minute)))
	p.sight("a", f, 1000, 1000)
	p.tick(7 * second)
	p.must(Refused, "b", &Activate{ID: g.ID})
	require.Equal(t, Activated, p.sight("a", f, 1040, 1000).State)
	p.must(Done, "b", &Activate{ID: g.ID, AnswerBy: p.Present() + AnswerTime})
}

func TestALingeringDroneGuardsAllOfItsVolume(t *testing.T) {
	wide, next := disc(1000, 1000, 300, 0, 10*second), disc(1590, 1000, 300, 9*second, hour)
	for name, replan := range map[string]*Commit{
		"in its first plan":      nil,
		"in one that keeps it":   flight("f", next, wide),
		"in one that redraws it": flight("f", next, disc(1000, 1000, 301, 0, 10*second)),
	} {
		p := newPool(t)
		f := p.sight("a", p.fly("a", flight("f", wide, next)), 800, 1000)
		if replan != nil {
			p.must(Done, "a", replan.over(f))
		}
		p.tick(11 * second)
		require.True(t, p.refusesAt(800, 1000) && p.refusesAt(1050, 1000), name)
		require.False(t, p.refusesAt(650, 1000), name)
	}
}

func TestAnEmergencyThatOutranksADroneIsNotHeldUpByIt(t *testing.T) {
	for _, window := range []int64{0, hour} {
		p := newPool(t)
		f := p.leaving()
		p.tick(8 * second)
		v := p.must(Created, "b", p.dueNow(flight("g", pad(8*second, minute)).priority(1).key(f).window(window)))
		require.Equal(t, ids(f), ids(v.Outranks...))
		require.Zero(t, v.Delay)
		p.must(Done, "b", &Activate{ID: v.Entry.ID})
	}
}

func TestAPlanIsNotClearedBehindALingeringDroneWhileThePresentTrails(t *testing.T) {
	for _, now := range []int64{5 * second, 25 * second, 3 * minute} {
		p := newPool(t)
		p.leaving()
		v := p.send("b", p.fresh(flight("g", pad(now+5*second, now+minute)).with(func(c *Commit) { c.AnswerBy = t0 + now + AnswerTime })))
		require.Contains(t, []Outcome{Refused, Deferred}, v.Outcome, now)
	}
}

func TestAnOlderReportKeepsItsPlaceUntilTheNextOne(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, 10*second), disc(3000, 1000, 30, 0, hour)))
	p.tick(20 * second)
	p.sight("a", f, 3000, 1000)
	for _, xM := range []float64{5000, 1000} {
		require.False(t, p.refusesAt(xM, 1000))
		require.Equal(t, Activated, p.must(Done, "a", reportOf(f, xM, 1000, 50, 5*second)).Entry.State)
		p.must(Repeated, "a", reportOf(f, xM, 1000, 50, 5*second))
	}
	p.must(Repeated, "a", reportOf(f, 50_000, 1000, 50, 5*second))
	p.sight("a", f, 3000, 1000) // It repeats the newest.
	p.reload()
	p.tick(5 * minute)
	require.True(t, p.refusesAt(5000, 1000) && p.refusesAt(1000, 1000))
	require.False(t, p.refusesAt(50_000, 1000), "no report closes sky far from its plan")
	p.sight("a", f, 3000, 1000)
	require.False(t, p.refusesAt(5000, 1000) || p.refusesAt(1000, 1000))
}

func TestAReportThatIsDatedAheadKeepsItsPlaceUntilThen(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, 4*second), disc(1100, 1000, 30, 4*second, hour)))
	require.Equal(t, Activated, p.must(Done, "a", reportOf(f, 1100, 1000, 50, 4*second)).Entry.State)
	require.True(t, p.refusesAt(1100, 1000))
}

func TestACancellationKeepsThePlaceOfAnOlderReport(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	p.tick(20 * second)
	p.sight("a", f, 1000, 1000)
	p.must(Done, "a", reportOf(f, 3000, 1000, 50, 5*second))
	p.must(Done, "a", &Close{ID: f.ID, State: Cancelled})
	require.True(t, p.guards(f, 1000, 1000) && p.guards(f, 3000, 1000))
}

func TestAnEmergencyThatOutranksADroneOnlyInThePastIsHeldUpByIt(t *testing.T) {
	p := newPool(t)
	f := p.leaving()
	p.tick(11 * second)
	g := flight("g", pad(9*second, minute)).priority(1).key(f)
	p.must(Refused, "b", g)
	require.Equal(t, 71*second, p.Check("b", g.window(hour)).Delay)
	require.EqualValues(t, 1, p.file("b", g.or(disc(1000, 4000, 30, 9*second, minute))).Alternative)
}

func TestAnOlderReportFromInsideThePlanClosesLittleAfterAChangeOfPlan(t *testing.T) {
	p := newPool(t)
	ahead := disc(3000, 1000, 30, 0, hour)
	f := p.fly("a", flight("f", pad(0, 10*second), ahead))
	p.tick(20 * second)
	f = p.sight("a", f, 3000, 1000)
	p.must(Done, "a", reportOf(f, 1000, 1000, 50, 5*second))
	p.must(Done, "a", flight("f", ahead).over(f))
	require.True(t, p.refusesAt(1000, 1000))
	require.False(t, p.refusesAt(1200, 1000))
}

func TestAWindowThatPassesAHoldDoesNotDependOnWhenItWasPrepared(t *testing.T) {
	p := newPool(t)
	f := p.leaving()
	other := p.file("c", flight("other", pad(20*second, 30*second)).priority(1))
	p.tick(8 * second)
	p.state.Load().sky.settle()
	prepared := p.Prepare("b", Encode(p.fresh(flight("g", pad(8*second, minute)).priority(1).key(f).window(hour))))
	p.must(Done, "c", &Close{ID: other.ID, State: Cancelled})
	v := p.Apply("b", prepared).(*Verdict)
	require.Equal(t, Created, v.Outcome)
	require.Zero(t, v.Delay)
}

func TestARefusalDescribesTheMainPlanThoughADroneBlocksTheAlternative(t *testing.T) {
	p := newPool(t)
	blocker := p.file("a", flight("blocker", disc(1000, 4000, 30, 0, hour)))
	p.leaving()
	p.tick(11 * second)
	v := p.must(Refused, "b", p.dueNow(flight("g", disc(1000, 4000, 30, 11*second, minute)).or(pad(11*second, minute))))
	require.Zero(t, v.Alternative)
	require.Len(t, v.Conflicts, 1)
	require.Equal(t, blocker.ID, v.Conflicts[0].ID)
}
