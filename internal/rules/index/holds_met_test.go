package index

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/rules/geo"
)

// parked flies a drone that reports from the pad, three minutes before its slot there.
func (p pool) parked() *Entry {
	return p.must(Done, "a", reportOf(p.fly("a", flight("parked", pad(3*minute, 4*minute))), 1000, 1000, 1, 0)).Entry
}

func TestAWaitingDroneTakesNoSlotThatIsBooked(t *testing.T) {
	for _, activated := range []bool{false, true} {
		p := newPool(t)
		p.file("c", flight("ahead", pad(0, minute)))
		order := flight("g", pad(30*second, 90*second)).window(hour)
		g := p.file("b", order)
		if activated {
			g = p.must(Done, "b", &Activate{ID: g.ID}).Entry
		}
		p.parked()
		delay, _ := p.EarliestDelay("b", order)
		require.Equal(t, 30*second, delay)
		g = p.must(Done, "b", order.over(g)).Entry
		require.Equal(t, 30*second, g.Delay)
		for _, window := range []int64{0, hour} {
			g = p.must(Done, "b", flight("g", pad(minute, 2*minute)).window(window).over(g)).Entry
			require.Zero(t, g.Delay)
		}
		p.must(Refused, "b", flight("g", pad(minute, 2*minute+1)).over(g))
	}
}

func TestAnIntentIsActivatedAsAFlightIs(t *testing.T) {
	for _, c := range []struct {
		drone func(pool) *Entry
		want  Outcome
	}{{pool.parked, Done}, {pool.leaving, Refused}} {
		p := newPool(t)
		put := func(state State) Outcome {
			intent := flight("g", pad(20*second, minute))
			intent.Source, intent.Standard = FromStandard, &Standard{State: state}
			return p.ApplyPrepared("b", p.PrepareCommand("b", intent)).Outcome
		}
		require.Equal(t, Created, put(Accepted))
		c.drone(p)
		p.tick(11 * second)
		require.Equal(t, Done, put(Accepted))
		require.Equal(t, c.want, put(Activated))
	}
}

func TestAWaitingDroneStopsNoHigherPriority(t *testing.T) {
	p := newPool(t)
	p.parked()
	p.must(Refused, "b", flight("g", pad(0, 30*second)))
	require.Zero(t, p.file("b", flight("g", pad(0, 30*second)).priority(1).window(hour)).Delay)
}

func TestAWaitingDroneStopsNoLateLanding(t *testing.T) {
	p := newPool(t)
	away := disc(3000, 1000, 30, 0, 10*second)
	g := p.sight("b", p.fly("b", flight("g", away, pad(10*second, 20*second))), 3000, 1000)
	p.parked()
	g = p.must(Done, "b", flight("g", away, pad(10*second, 40*second)).over(g)).Entry
	p.must(Refused, "b", flight("g", away, disc(1010, 1000, 30, 10*second, minute)).over(g))
}

func TestADroneThatIsOnTimeGroundsNoFollower(t *testing.T) {
	for start, want := range map[int64]Outcome{12 * second: Refused, 20 * second: Done} {
		p := newPool(t)
		g := p.file("b", flight("g", disc(0, 1000, 30, 0, minute), pad(start, minute)))
		p.leaving()
		p.tick(8 * second)
		p.must(Refused, "b", &Activate{ID: g.ID, AnswerBy: t0 + 10*second + AnswerTime})
		p.must(want, "b", &Activate{ID: g.ID, AnswerBy: p.Present() + AnswerTime})
	}
}

func TestARecoveryWaitsForAPlanThatIsAboutToBegin(t *testing.T) {
	p := newPool(t)
	f := p.sight("a", p.fly("a", flight("f", pad(0, hour))), 1300, 1000)
	p.must(Done, "a", flight("f", disc(1300, 1000, 30, second/4, hour)).over(f))
	p.must(Deferred, "a", &Recover{ID: f.ID})
	p.tick(second / 4)
	require.Equal(t, Activated, p.must(Done, "a", &Recover{ID: f.ID}).Entry.State)
}

func TestAChangeOfPadForgetsNoReport(t *testing.T) {
	p := newPool(t)
	g := p.file("b", flight("g", disc(800, 1000, 30, 0, minute)))
	f := p.parked()
	p.tick(2 * second)
	p.must(Done, "a", reportOf(f, 1000, 1000, 1, second))
	f = p.must(Done, "a", flight("parked", disc(1100, 1000, 30, minute, 2*minute)).over(f)).Entry
	p.reload()
	for _, dated := range []int64{0, second} {
		p.must(Repeated, "a", reportOf(f, 1000, 1000, 1, dated))
	}
	p.must(Done, "b", &Activate{ID: g.ID})
	require.True(t, p.refusesAt(1000, 1000))
	require.Equal(t, Activated, p.must(Done, "a", reportOf(f, 1100, 1000, 30, 2*second)).Entry.State, "it was carried to a roof")
	require.False(t, p.refusesAt(1000, 1000))
}

func TestAWiderPadForgetsNoClimb(t *testing.T) {
	p := newPool(t)
	g := p.file("b", flight("g", pad(0, minute)))
	f := p.must(Done, "a", flight("parked", disc(1000, 1000, 31, 3*minute, 4*minute)).over(p.parked())).Entry
	p.reload()
	p.tick(second)
	require.Equal(t, Nonconforming, p.must(Done, "a", reportOf(f, 1000, 1000, 60, second)).Entry.State)
	p.must(Refused, "b", &Activate{ID: g.ID})
}

func TestAFormerPadIsHeldPastThePlan(t *testing.T) {
	p := newPool(t)
	p.must(Done, "a", flight("parked", disc(1400, 1000, 30, minute, 2*minute)).over(p.parked()))
	for _, now := range []int64{90 * second, 200 * second, 5 * minute} {
		p.tick(now)
		p.reload()
		require.True(t, p.refusesAt(1000, 1000), now)
	}
	p.tick(7 * minute)
	require.False(t, p.refusesAt(1000, 1000))
}

func TestAPostponedFlightThatChangesItsShapeKeepsItsSlotInAHold(t *testing.T) {
	for _, c := range []struct {
		radiusM, higherM float64
	}{{30, 10}, {29, 0}, {29, 10}} {
		p := newPool(t)
		p.file("c", flight("ahead", pad(0, minute)))
		g := p.file("b", flight("g", pad(30*second, 90*second)).window(hour))
		p.parked()
		v := disc(1000, 1000, c.radiusM, 30*second, 90*second)
		v.CeilingM += c.higherM
		g = p.must(Done, "b", flight("g", v).window(hour).over(g)).Entry
		require.Equal(t, 30*second, g.Delay, c)
		more := pad(30*second, 90*second)
		if c.radiusM == more.RadiusM {
			more.End += second
		}
		g = p.must(Done, "b", flight("g", more).window(hour).over(g)).Entry
		require.Equal(t, 210*second, g.Delay, "it takes more of the hold")
	}
}

func TestAnOlderReportInAnIntricateVolumeIsHeld(t *testing.T) {
	p := newPool(t)
	ring := disc(5000, 5000, 0, -minute, 4*second)
	ring.Center = geo.LngLat{}
	for i := range heldVertices + 1 {
		sin, cos := math.Sincos(2 * math.Pi * float64(i) / (heldVertices + 1))
		ring.Polygon = append(ring.Polygon, at(5000+900*cos, 5000+900*sin))
	}
	f := p.fly("a", flight("f", ring, disc(6000, 5000, 200, 3*second, hour)))
	p.must(Done, "a", reportOf(f, 5700, 5000, 50, 0))
	p.must(Done, "a", reportOf(f, 4300, 5000, 50, -20*second))
	p.tick(5 * second)
	require.True(t, p.refusesAt(5700, 5000))
	require.True(t, p.refusesAt(4300, 5000))
}

func TestAnOlderReportFromTheAirIsNoWaitingDrone(t *testing.T) {
	p := newPool(t)
	g, f := p.file("b", flight("g", disc(1800, 1000, 30, 0, minute))), p.parked()
	p.must(Done, "a", reportOf(f, 1800, 1000, 50, -40*second))
	p.must(Refused, "b", &Activate{ID: g.ID})
	p.tick(5 * minute)
	require.True(t, p.refusesAt(1800, 1000), "its plan is over")
	p.must(Done, "a", &Close{ID: f.ID, State: Cancelled})
	require.True(t, p.guards(f, 1800, 1000))
	p.must(Gone, "a", &Close{ID: f.ID, State: Ended})
	require.False(t, p.refusesAt(1800, 1000))
}

func TestEachOlderReportRenewsItsPlace(t *testing.T) {
	p := newPool(t)
	f := p.sight("a", p.fly("a", flight("f", pad(0, hour))), 1000, 1000)
	p.must(Done, "a", reportOf(f, 4000, 1000, 50, -50*second))
	p.tick(40 * second)
	p.must(Done, "a", reportOf(f, 4000, 1000, 50, -10*second))
	p.tick(40*second + 5*minute)
	require.True(t, p.refusesAt(4000, 1000))
}

func TestAnUpgradeHoldsWhereADroneMayHaveReportedUnlogged(t *testing.T) {
	p := emptyPool(t)
	former := func(party string, c Command) *Entry {
		return p.ApplyPrepared(party, p.PrepareFormer(party, p.fresh(c))).Entry
	}
	for _, party := range parties {
		former(party, &Clock{Now: t0})
	}
	f := former("a", flight("f", pad(0, 4*second), disc(1190, 1000, 20, 0, 15*second), disc(2000, 1000, 30, 0, hour)))
	f = former("a", &Activate{ID: f.ID})
	seen := rounded(at(1000, 1000), 50)
	seen.Time = t0
	former("a", &formerSight{[]formerSighter{{f.ID, f.Token, seen}}})
	p.tick(16 * second)
	require.True(t, p.refusesAt(1190, 1000))
	p.sight("a", f, 2000, 1000)
	require.False(t, p.refusesAt(1190, 1000))
}

func TestKnownIssueADroneThatHoversBeforeItsPlanCountsAsParked(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(hour, 2*hour)))
	p.must(Done, "a", reportOf(f, 1000, 1000, 60, 0))
	v := p.send("b", p.fresh(flight("g", pad(0, minute)).priority(1)))
	known.Issue(t, v.Outcome == Refused, "a higher priority was cleared onto a drone 60 m over its pad, whose flight has no flag")
}

func TestKnownIssueAnEmergencysDelayBehindADroneIsNotTheLeast(t *testing.T) {
	p := newPool(t)
	f := p.sight("a", p.fly("a", flight("f", pad(0, 10*second), disc(3000, 1000, 30, 10*second, hour), pad(30*second, 40*second))), 1000, 1000)
	p.tick(11 * second)
	require.Equal(t, Done, p.Check("b", flight("g", pad(22*second, 31*second)).priority(1).key(f)).Outcome)
	delay, _ := p.EarliestDelay("b", flight("g", pad(11*second, 20*second)).priority(1))
	known.Issue(t, delay <= 11*second, "the advice is %d s, though 11 s is granted", delay/second)
}

func TestKnownIssueOlderReportsFromOneVolumeFreeAnotherPlace(t *testing.T) {
	p := newPool(t)
	f := p.sight("a", p.fly("a", flight("f", disc(5000, 5000, 900, -minute, hour))), 5000, 5000)
	p.must(Done, "a", reportOf(f, 5000, 7000, 50, -5*second))
	require.True(t, p.refusesAt(5000, 7000))
	for i := range int64(4) {
		p.must(Done, "a", reportOf(f, float64(4200+200*i), 5000, 50, (10*i-50)*second))
	}
	known.Issue(t, p.refusesAt(5000, 7000), "with older reports from two places, a rival was cleared at the first")
}
