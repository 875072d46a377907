package index

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
)

// report sends a position as a node would, and returns whether it needed a write.
func (p pool) report(f *Entry, xM, altitudeM float64, dated int64, onGround bool) bool {
	c, needed := p.Judge(p.Get(f.ID), Report{Point: at(xM, 1000), AltitudeM: altitudeM, Time: t0 + dated, OnGround: onGround})
	if needed {
		p.must(Done, "a", c)
	}
	return needed
}

func (p pool) hover(f *Entry, xM float64) bool { return p.report(f, xM, 50, p.Present()-t0, false) }

// lingering returns a drone that was last seen over its pad, whose time there is over.
func (p pool) lingering() *Entry {
	f := p.fly("a", flight("f", pad(0, 10*second), disc(1500, 1000, 30, 10*second, hour)))
	p.hover(f, 1000)
	p.tick(20 * second)
	return f
}

func TestADroneOnTheGroundTakesNoSkyAndFewWrites(t *testing.T) {
	p := newPool(t)
	parked := p.fly("a", flight("parked", disc(1000, 1000, 400, 10*minute, hour)))
	for _, altitudeM := range []float64{0, 60, -30} { // Nothing looks at its height.
		require.Equal(t, altitudeM == 0, p.report(parked, 1000, altitudeM, -parkedStand, true), "only the first is logged")
	}
	require.False(t, p.report(parked, 1000, 0, 0, true))
	f := p.fly("b", flight("ahead in the queue", pad(0, minute)))
	p.must(Done, "b", flight("ahead in the queue", disc(1100, 1000, 30, 0, minute), pad(minute, 5*minute)).over(f))
	require.Equal(t, Activated, p.Get(parked.ID).State)
}

func TestADroneThatHoversLowBeforeItsPlanKeepsItsPad(t *testing.T) {
	for _, cancelled := range []bool{false, true} {
		p := newPool(t)
		booked := p.file("b", flight("booked", pad(0, minute)))
		passer := p.fly("c", flight("passer", disc(3000, 1000, 30, 0, hour)))
		f := p.fly("a", flight("f", pad(15*minute, hour)))
		p.report(f, 1000, 5, 0, false)
		if cancelled {
			p.must(Done, "a", &Forget{p.must(Done, "a", &Close{ID: f.ID, State: Cancelled}).Entry.Cursor})
		}
		p.reload()
		p.must(Refused, "b", &Activate{ID: booked.ID})
		p.must(Done, "b", &Close{ID: booked.ID, State: Cancelled})
		p.must(Refused, "b", flight("emergency", pad(0, minute)).priority(100))
		passer = p.must(Done, "c", flight("passer", pad(-30*second, -20*second), disc(3000, 1000, 30, 0, hour)).over(passer)).Entry
		p.must(Refused, "c", flight("passer", disc(3000, 1000, 30, 0, minute), pad(minute, 2*minute)).over(passer))
		p.file("b", flight("next door", disc(1070, 1000, 30, 0, minute)))
	}
}

func TestOnlyAReportAfterAPlacesWindowFreesIt(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, 30*second), disc(1500, 1000, 30, 0, hour)))
	require.True(t, p.report(f, 1000, 50, 0, false))
	p.tick(14 * second)
	require.False(t, p.report(f, 1010, 50, 14*second, false), "the place stands for it")
	p.report(f, 1500, 50, 10*second, false)
	p.report(f, 1500, 0, 14*second, true)
	p.tick(30 * second)
	require.True(t, p.refusesAt(1010, 1000), "none of those was made later")
	require.True(t, p.report(f, 1500, 50, 14*second+1, false))
	require.False(t, p.refusesAt(1010, 1000))
}

func TestTwoReportsWithOneTimeKeepBothPlacesThroughAChangeOfPad(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(15*minute, hour)))
	p.hover(f, 1000)
	p.must(Done, "a", flight("f", disc(1400, 1000, 30, 15*minute, hour)).over(f))
	p.hover(f, 1060)
	p.hover(f, 1000)
	p.must(Done, "a", flight("f", disc(9000, 1000, 30, 0, hour)).over(p.Get(f.ID)))
	p.must(Done, "a", &Recover{ID: f.ID})
	require.Empty(t, p.Hazards(f.ID))
	require.True(t, p.refusesAt(1000, 1000) && p.refusesAt(1060, 1000))
}

func TestDeclaringActivatedFreesNoPlace(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	p.hover(f, 1700)
	require.Equal(t, Activated, p.must(Done, "a", &Recover{ID: f.ID}).Entry.State)
	require.True(t, p.refusesAt(1700, 1000))
	p.tick(second)
	p.hover(f, 1700)
	require.Equal(t, Nonconforming, p.Get(f.ID).State, "it is still there")
	p.tick(10 * second)
	p.hover(f, 1000)
	require.False(t, p.refusesAt(1700, 1000))
}

func TestADroneThatFallsSilentAfterAChangeInTheAirGetsItsWholeHazard(t *testing.T) {
	here, beyond := disc(2000, 1000, 30, 0, 5*minute), disc(3000, 1000, 30, 4*minute, hour)
	for _, onward := range [][]geo.Volume{{here, beyond}, {here}} {
		p := newPool(t)
		f := p.fly("a", flight("f", pad(-minute, 0), here, beyond))
		p.hover(f, 2000)
		p.must(Done, "a", flight("f", onward...).over(f))
		p.tick(20 * second)
		p.hover(f, 2000)
		p.tick(20*second + LinkLife)
		require.True(t, p.guards(f, 2400, 1000))
	}
}

func TestAHazardHoldsTheLastReportThatWasNotLogged(t *testing.T) {
	for _, speedMS := range []int64{10, 20, 40, 80} {
		for last := range int64(20) {
			p := newPool(t)
			f := p.fly("a", flight("f", pad(-minute, 0), rectangle(900, 950, 3000, 100, 0, hour)))
			for now := range last + 1 {
				p.tick(now * second)
				p.hover(f, float64(1000+speedMS*now))
			}
			p.tick(last*second + LinkLife)
			require.True(t, p.guards(f, float64(1000+speedMS*last+50), 1000), "%d m/s, %d s", speedMS, last)
		}
	}
}

func TestOnlyAFlightThatStrayedOrWasDeclaredStaysContingent(t *testing.T) {
	for name, c := range map[string]struct {
		first func(pool, *Entry)
		want  State
	}{
		"silent":                 {func(p pool, f *Entry) { p.hover(f, 5000) }, Activated},
		"silent in an excursion": {func(p pool, f *Entry) { p.hover(f, 6520) }, Activated},
		"strayed":                {func(p pool, f *Entry) { p.hover(f, 7000) }, Contingent},
		"declared":               {func(p pool, f *Entry) { p.must(Done, "a", &Stray{ID: f.ID, State: Nonconforming}) }, Contingent},
	} {
		p := newPool(t)
		f := p.fly("a", flight("f", disc(5000, 1000, 1500, 0, hour)))
		c.first(p, f)
		p.tick(LinkLife)
		p.tick(3 * minute)
		require.Equal(t, Contingent, p.Get(f.ID).State, name)
		p.reload()
		p.hover(f, 5000)
		require.Equal(t, c.want, p.Get(f.ID).State, name)
		require.Equal(t, c.want == Activated, len(p.Hazards(f.ID)) == 0, name)
	}
}

func TestARepeatedReportEndsNoSilence(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	c := p.reportOf(f, 1000, 1000, 50, 0)
	p.must(Done, "a", c)
	p.tick(50 * second)
	p.must(Done, "a", c)
	p.tick(LinkLife + second)
	require.Equal(t, Nonconforming, p.Get(f.ID).State)
	p.must(Done, "a", c)
	require.Equal(t, Nonconforming, p.Get(f.ID).State)
}

func TestTheHazardOfAnExcursionGrowsWithItsTimeOrDistance(t *testing.T) {
	for xM, grows := range map[float64]int64{6520: briefly, 6560: 0} {
		p := newPool(t)
		f := p.fly("a", flight("f", disc(5000, 1000, 1500, 0, hour)))
		for now := int64(0); now < 20*second; now += 1300_000 {
			p.tick(now)
			p.hover(f, xM)
			require.True(t, p.guards(f, xM, 1000))
			require.Equal(t, now >= grows, p.guards(f, xM+300, 1000), "%v m, after %d s", xM, now/second)
		}
	}
}

func TestALandingFreesThePlaceAndTheHazard(t *testing.T) {
	p := newPool(t)
	f := p.lingering()
	p.hover(f, 1200)
	p.tick(26 * second)
	require.True(t, p.report(f, 1200, 0, 26*second, true))
	require.Equal(t, Activated, p.Get(f.ID).State)
	p.report(f, 1200, 0, 27*second, true) // It is off its plan, so one report is not enough.
	require.False(t, p.refusesAt(1200, 1000))
	p.tick(10 * minute)
	require.Empty(t, p.Hazards(f.ID), "a drone on the ground may be silent")
}

func TestAJumpThatNoDroneCanMakeFreesNothing(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, 10*second), disc(9000, 1000, 30, 0, hour)))
	p.hover(f, 1000)
	for now := 20 * second; now <= 50*second; now += second {
		p.tick(now)
		p.hover(f, 9000)
		require.Equal(t, now < 50*second, p.refusesAt(1000, 1000), "after %d s", now/second)
	}
}

func TestANinthPlaceIsRefusedOnlyIfNoneHasBeenOvertaken(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	for i := range 40 { // It flies off fast, and reports often.
		p.report(f, float64(1100+100*i), 50, int64(i), false)
	}
	require.LessOrEqual(t, len(p.Get(f.ID).Places), roomyPlaces+1)
	for i := range 40 { // A backlog comes newest first.
		p.report(f, float64(5000-100*i), 50, -int64(i)*second, false)
	}
	require.True(t, p.refusesAt(5000, 1000))
	p.tick(minute)
	for i := range maxPlaces {
		p.must(Done, "a", p.reportOf(f, float64(1000+550*i), 2000, 50, minute))
	}
	p.must(OverQuota, "a", p.reportOf(f, 1000, 3000, 50, minute))
}

func TestWindowsAndAdviceAgreeBehindALingeringDrone(t *testing.T) {
	p := newPool(t)
	f := p.lingering()
	next := flight("next", pad(20*second, 30*second))
	delay, found := p.EarliestDelay("b", next)
	require.True(t, found)
	require.Equal(t, 75*second, delay)
	require.Equal(t, delay, p.Check("b", next.window(hour)).Delay)
	require.True(t, p.must(Refused, "b", next.window(minute)).WindowFull)
	granted := p.file("b", next.window(hour))
	require.Equal(t, delay, granted.Delay)
	require.Empty(t, p.Query(plan(pad(20*second, 90*second)), ID{}, 10).Matches, "no query finds a place")
	require.Empty(t, p.Standing(granted).Flags)

	p.tick(40 * second)
	require.Equal(t, f.ID, p.must(Refused, "b", &Activate{ID: granted.ID}).Conflicts[0].Flight)
	p.hover(f, 1500)
	p.must(Done, "b", &Activate{ID: granted.ID})
}

func TestAFollowerInTheAirKeepsOnlyWhatItHadOfAPlace(t *testing.T) {
	p := newPool(t)
	away := disc(3000, 1000, 30, 0, minute)
	g := p.fly("b", flight("g", away, pad(minute, 2*minute)))
	p.lingering()
	p.must(Refused, "b", flight("g", away, pad(50*second, 2*minute)).over(g))
	p.must(Done, "b", flight("g", away, pad(70*second, 3*minute)).over(g))
}

func TestAWideVolumesPlaceStandsForNoReportFromAShorterOne(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", disc(5000, 1000, 1500, 0, hour), disc(6600, 1000, 30, 0, 3*second), disc(9000, 1000, 30, 0, 2*hour)))
	p.hover(f, 6450)
	p.tick(second)
	require.True(t, p.hover(f, 6600))
	p.tick(3 * second)
	require.True(t, p.refusesAt(6600, 1000))
}

func TestAnyProviderThatProvesThePassMayReport(t *testing.T) {
	p, pass := newPool(t), []byte("pass")
	f := p.file("a", flight("f", pad(0, hour)))
	p.must(Done, "a", &Activate{ID: f.ID, PassKey: KeyOfPass(pass)})
	send := func(want Outcome, party string, proof PassProof) {
		c := p.reportOf(f, 1000, 1000, 50, 0)
		c.Proof = proof
		p.must(want, party, c)
	}
	send(Forbidden, "c", PassProof{})
	send(Forbidden, "c", ProvePass([]byte("other"), f.ID, "c"))
	send(Done, "c", ProvePass(pass, f.ID, "c"))
	send(Forbidden, "d", ProvePass(pass, f.ID, "c"))
	p.must(Done, "a", &Reseal{[]Resealed{{ID: f.ID, PlannedOn: f.PlannedOn, Seal: 1, PassKey: KeyOfPass([]byte("new"))}}})
	send(Forbidden, "c", ProvePass(pass, f.ID, "c"))
}

func TestDamagedReportsAreSafe(t *testing.T) {
	t.Parallel()
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, minute), disc(1020, 1000, 30, 0, hour)))
	whole := Encode(p.givingBack(f, 1000, Cut{Sooner: second}, Cut{}))
	for i := range whole {
		for bit := range 8 {
			q := newPool(t)
			require.NoError(t, q.Restore(bytes.NewReader(p.snapshot()), p.Hash()))
			whole[i] ^= 1 << bit
			q.Apply("a", q.Prepare("a", whole))
			whole[i] ^= 1 << bit
			q.tick(2 * minute)
			q.reload()
		}
	}
}

func TestFormat3sDronesKeepTheirSky(t *testing.T) {
	p := emptyPool(t)
	old := func(party string, c Command) *Entry {
		v := p.ApplyPrepared(party, p.PrepareFormat3(party, p.fresh(c)))
		require.True(t, v.Outcome.OK(), v.Reason)
		return v.Entry
	}
	for _, party := range parties {
		old(party, &Clock{Now: t0})
	}
	fly := func(xM float64, start, end int64) *Entry {
		return old("a", &Activate{ID: old("a", flight(xM, disc(xM, 1000, 30, start, end), disc(xM, 3000, 30, end, hour))).ID})
	}
	see := func(f *Entry, xM float64, dated int64, edit func(*format3Sight)) {
		c := &format3Sight{ID: f.ID, Token: f.Token, Sighting: rounded(at(xM, 1000), 50)}
		c.Dated = t0 + dated
		edit(c)
		old("a", c)
	}
	inside := func(c *format3Sight) { c.Until, c.In = t0+hour, 1 }
	lingers, waits, strays := fly(1000, -minute, 10*second), fly(4000, 20*minute, 30*minute), fly(8000, -minute, 30*minute)
	see(lingers, 1000, 0, inside)
	see(lingers, 2000, -5*second, func(*format3Sight) {})
	see(waits, 4000, 0, func(c *format3Sight) { c.Early, c.Pad = true, 1 })
	see(strays, 8700, 0, func(*format3Sight) {})
	p.reload()
	require.True(t, p.Before4())

	p.tick(0)
	p.must(Done, "a", &Recover{ID: strays.ID})
	p.tick(20 * second)
	p.reload()
	require.Empty(t, p.state.Load().holds)
	for _, xM := range []float64{1000, 2000, 4000, 8700} {
		require.True(t, p.refusesAt(xM, 1000), xM)
	}
	require.Equal(t, Activated, p.Get(waits.ID).State)
	p.report(waits, 4000, 0, 20*second, true)
	require.False(t, p.refusesAt(4000, 1000))
	require.NoError(t, p.Verify())
}

func TestNothingIsGivenBackBesideAnotherPlace(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour), disc(1500, 1000, 30, 0, 2*hour)))
	give := p.givingBack(f, 1500, Cut{Sooner: hour - second}, Cut{})
	p.hover(f, 1000)
	require.Equal(t, f.Token, p.must(Done, "a", give).Entry.Token)
	p.tick(2 * second)
	require.True(t, p.refusesAt(1000, 1000))
}

func TestAReportIsJudgedAgainIfAPlanPassesIt(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	c := p.reportOf(f, 1000, 1000, 50, 0)
	p.must(Done, "a", flight("f", disc(1100, 1000, 30, 0, hour)).over(f))
	p.must(Behind, "a", c)
}
