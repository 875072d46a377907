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
	high := pad(10*second, minute)
	high.FloorM = 30
	g = p.must(Done, "b", flight("g", away, high).over(g)).Entry
	p.must(Refused, "b", flight("g", away, pad(10*second, minute)).over(g))
}

func TestAPasserByAddsNoLandingOnAWaitingDrone(t *testing.T) {
	for _, end := range []int64{-10 * second, 10 * second} {
		p := newPool(t)
		edge, away := disc(1079, 1000, 50, -minute, end), disc(3000, 1000, 30, -10*second, minute)
		edge.FloorM = 16
		g := p.sight("b", p.fly("b", flight("g", edge, away)), 3000, 1000)
		p.parked()
		p.must(Refused, "b", flight("g", away, pad(minute, 2*minute)).over(g))
	}
}

func TestKnownIssueAParkedDroneRefusesALateLowApproach(t *testing.T) {
	p := newPool(t)
	late := func(by int64) *Commit {
		return flight("g", disc(3000, 1000, 30, 0, 10*second+by), disc(1100, 1000, 90, 10*second+by, 20*second+by), pad(15*second+by, 30*second+by))
	}
	g := p.sight("b", p.fly("b", late(0)), 3000, 1000)
	p.parked()
	v := p.send("b", p.fresh(late(20*second).over(g)))
	known.Issue(t, v.Outcome == Done, "a drone in the air could not put off its low approach by 20 s, since another is parked on the pad")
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

func TestNobodyIsLetOntoADroneThatHoversBeforeItsPlan(t *testing.T) {
	for altitudeM, want := range map[float64]Outcome{parkedM: Done, parkedM + 1: Refused, 60: Refused} {
		p := newPool(t)
		booked := p.file("b", flight("booked", pad(2*minute, 3*minute)))
		away := disc(3000, 1000, 30, 0, 10*second)
		late := p.sight("b", p.fly("b", flight("late", away, pad(10*second, 20*second))), 3000, 1000)
		f := p.fly("a", flight("f", pad(hour, 2*hour)))
		require.Equal(t, Activated, p.must(Done, "a", reportOf(f, 1000, 1000, altitudeM, 0)).Entry.State)
		raised := pad(hour, 2*hour)
		raised.FloorM = 25
		f = p.must(Done, "a", flight("f", raised).over(f)).Entry
		p.reload()
		require.Empty(t, p.Hazards(f.ID))
		require.Equal(t, want, p.Check("b", flight("g", pad(minute, 2*minute)).priority(1)).Outcome)
		p.must(want, "b", flight("late", away, pad(10*second, 40*second)).over(late))
		p.must(want, "b", &Activate{ID: booked.ID})

		p.tick(second)
		p.must(Done, "a", reportOf(f, 1000, 1000, parkedM+1-waitingClimbM, second))
		require.Equal(t, Done, p.Check("b", flight("g", pad(minute, 2*minute)).priority(1)).Outcome, "it is down")
	}
}

func TestKnownIssueADroneThatHoversLowBeforeItsPlanCountsAsParked(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(hour, 2*hour)))
	p.must(Done, "a", reportOf(f, 1000, 1000, 30, 0))
	v := p.send("b", p.fresh(flight("g", pad(0, minute)).priority(1)))
	known.Issue(t, v.Outcome == Refused, "a higher priority was cleared onto a drone 30 m over its pad's floor, whose flight has no flag")
}

func TestAnEmergencysDelayBehindADroneIsTheLeast(t *testing.T) {
	p := newPool(t)
	f := p.sight("a", p.fly("a", flight("f", pad(0, 10*second), disc(3000, 1000, 30, 10*second, hour), pad(30*second, 40*second))), 1000, 1000)
	p.tick(11 * second)
	require.Equal(t, Refused, p.Check("b", flight("g", pad(21*second, 30*second)).priority(1).key(f)).Outcome)
	order := flight("g", pad(11*second, 20*second)).priority(1)
	delay, _ := p.EarliestDelay("b", order)
	require.Equal(t, 10*second+1, delay)
	v := p.must(Created, "b", order.window(hour).key(f))
	require.Equal(t, delay, v.Entry.Delay)
	require.Equal(t, ids(f), ids(v.Outranks...))
}

func TestOlderReportsFromOneVolumeAreOnePlace(t *testing.T) {
	p := newPool(t)
	f := p.sight("a", p.fly("a", flight("f", disc(5000, 5000, 900, -minute, hour))), 5000, 5000)
	p.must(Done, "a", reportOf(f, 5000, 7000, 50, -5*second))
	for i := range int64(2 * olderPoints) {
		p.must(Done, "a", reportOf(f, float64(4400+100*(i%13)), float64(4500+100*(i/13)), 50, i-50*second))
	}
	p.reload()
	for _, xM := range []float64{2000, 8000} {
		p.must(Done, "a", reportOf(f, xM, 5000, 50, -6*second))
		require.True(t, p.refusesAt(5000, 7000))
	}
	require.Len(t, p.Get(f.ID).Older, olderPoints)
	p.must(Done, "a", flight("f", disc(5000, 5000, 30, 0, hour)).over(f))
	require.True(t, p.refusesAt(5500, 5100), "the volume has left the plan")
}

func TestOlderReportsFromAVolumeThatLeftThePlanAreStillOnePlace(t *testing.T) {
	p := newPool(t)
	f := p.sight("a", p.fly("a", flight("f", disc(5000, 5000, 900, -minute, hour))), 5000, 5000)
	places := [][2]float64{{5000, 7000}, {4400, 4500}, {4700, 4500}, {5000, 4500}, {5300, 4500}, {5600, 4500}}
	for _, at := range places {
		p.must(Done, "a", reportOf(f, at[0], at[1], 50, -9*second))
	}
	f = p.must(Done, "a", flight("f", disc(5000, 5000, 30, 0, hour)).over(f)).Entry
	p.reload()
	p.must(Done, "a", reportOf(f, 3000, 5000, 50, -5*second))
	for _, at := range places {
		require.True(t, p.refusesAt(at[0], at[1]), at)
	}
}

func TestARepeatFromAFormerPadHoldsNoNeighbour(t *testing.T) {
	p := newPool(t)
	g := p.file("b", flight("g", disc(800, 1000, 30, 0, minute)))
	f := p.fly("a", flight("f", disc(1050, 1000, 30, 3*minute, 4*minute)))
	p.tick(2 * second)
	for i, xM := range []float64{1025, 1075, 1025} {
		p.must(Done, "a", reportOf(f, xM, 1000, 1, int64(i)*second))
	}
	f = p.must(Done, "a", flight("f", disc(1400, 1000, 30, 3*minute, 4*minute)).over(f)).Entry
	p.must(Repeated, "a", reportOf(f, 1075, 1000, 1, second))
	p.must(Done, "b", &Activate{ID: g.ID})
}

func TestAFormerPadIsHeldHoweverFarThePlanMoves(t *testing.T) {
	p := newPool(t)
	round := pad(3*minute, 4*minute)
	round.Center = geo.LngLat{Lng: 0.009, Lat: 0.009}
	f := p.must(Done, "a", reportOf(p.fly("a", flight("f", round)), 1000, 1000, 1, 0)).Entry
	p.must(Done, "a", reportOf(f, 2000, 1000, 50, -second))
	p.must(Repeated, "a", reportOf(f, 9000, 9000, 50, -second))
	p.must(Done, "a", flight("f", disc(9000, 9000, 30, 3*minute, 4*minute)).over(f))
	p.reload()
	require.True(t, p.refusesAt(1000, 1000))
	require.True(t, p.refusesAt(2000, 1000))
	require.False(t, p.refusesAt(9000, 9000), "that report was out of reach")
}

func TestAPlanAtOtherHeightsTakesOverNoWaitingDronesPlace(t *testing.T) {
	for floorM, held := range map[float64]bool{0: false, 60: true} {
		p := newPool(t)
		now := pad(0, second)
		now.FloorM = floorM
		p.must(Done, "a", flight("parked", now, disc(3000, 1000, 30, second, hour)).over(p.parked()))
		p.tick(10 * second)
		require.Equal(t, held, p.refusesAt(1000, 1000))
	}
}

func TestAMuchWiderPadForgetsNoClimb(t *testing.T) {
	p := newPool(t)
	f := p.must(Done, "a", flight("parked", disc(1000, 1000, 300, 3*minute, 4*minute)).over(p.parked())).Entry
	p.tick(second)
	require.Equal(t, Nonconforming, p.must(Done, "a", reportOf(f, 1000, 1220, 60, second)).Entry.State)
}

func TestAPostponedFlightKeepsWhatSeveralVolumesHadInAHold(t *testing.T) {
	low, high := pad(30*second, 90*second), pad(30*second, 90*second)
	low.CeilingM, high.FloorM = 10, 10
	west, east := rectangle(900, 900, 110, 200, 30*second, 90*second), rectangle(990, 900, 110, 200, 30*second, 90*second)
	for _, booked := range [][]geo.Volume{{low, high}, {west, east}} {
		p := newPool(t)
		p.file("c", flight("ahead", pad(0, minute)))
		g := p.file("b", flight("g", booked...).window(hour))
		p.parked()
		require.Equal(t, 30*second, p.must(Done, "b", flight("g", pad(30*second, 90*second)).window(hour).over(g)).Entry.Delay)
	}
}

func TestAChangeOnTheWayHoldsThePadNoMore(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(10*second, 20*second), disc(3000, 1000, 30, 20*second, hour)))
	p.must(Done, "a", reportOf(f, 1000, 1000, 1, 0))
	p.tick(30 * second)
	f = p.must(Done, "a", flight("f", disc(3000, 1000, 40, 30*second, hour)).over(f)).Entry
	p.reload()
	p.must(Repeated, "a", reportOf(f, 1000, 1000, 1, 0))
	require.False(t, p.refusesAt(1000, 1000))
}

func TestALateReportFromTheGroundShowsAClimbOnARedrawnPad(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(hour, 2*hour)))
	p.must(Done, "a", reportOf(f, 1000, 1000, 30, 0))
	f = p.must(Done, "a", flight("f", disc(1000, 1000, 31, hour, 2*hour)).over(f)).Entry
	for _, dated := range []int64{-9 * second, -8 * second} {
		require.Equal(t, Nonconforming, p.must(Done, "a", reportOf(f, 1000, 1000, 1, dated)).Entry.State)
	}
	require.True(t, p.guards(f, 1000, 1000))
}
