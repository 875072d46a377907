package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
)

func TestAJumpJustAfterReportsThatWereNotLoggedFreesNothing(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, 30*second), disc(4000, 1000, 30, 0, hour)))
	p.hover(f, 1000)
	p.tick(14 * second)
	require.False(t, p.hover(f, 1000))
	p.tick(15 * second)
	p.hover(f, 4000)
	p.tick(40 * second)
	require.True(t, p.refusesAt(1000, 1000), "it was 3 km from there a second before")
}

func TestFalseJumpsLeaveRoomForTheTrueDroneAndPushOutNoPlaceOfIts(t *testing.T) {
	for _, trueFirst := range []bool{false, true} {
		p := newPool(t)
		f := p.fly("a", flight("f", pad(0, hour)))
		if trueFirst {
			p.hover(f, 2000)
		}
		for i := range 2 * maxPlaces {
			p.report(f, 1000, float64(10_000+5000*i), int64(1+i), false)
		}
		p.reload()
		require.Equal(t, trueFirst, p.refusesAt(2000, 1000))
		p.tick(second)
		p.hover(f, 2700)
		require.True(t, p.refusesAt(2700, 1000))
	}
}

func TestAJumpWithdrawsNoHazard(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	p.hover(f, 5000)
	for now := 6 * second; now < 34*second; now += 4 * second {
		p.tick(now)
		p.reload()
		p.hover(f, 1000)
		couldFly := now >= 20*second
		require.Equal(t, couldFly, p.Get(f.ID).State == Activated, "after %d s", now/second)
		require.Equal(t, !couldFly, p.guards(f, 5000, 1000), "after %d s", now/second)
	}

	silent := p.fly("a", flight("silent", disc(9000, 1000, 1500, 0, hour)))
	p.hover(silent, 9000)
	p.tick(2 * minute)
	p.report(silent, 9000, 50_000, 2*minute, false)
	require.True(t, p.guards(silent, 9000, 1000))
}

func TestAPunctualDroneRecoversAtOnceFromAJump(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	p.hover(f, 1000)
	p.report(f, 5000, 50, 1, false)
	require.True(t, p.guards(f, 5000, 1000), "the jump may be the true report")
	p.report(f, 1000, 50, 2, false)
	require.Equal(t, Activated, p.Get(f.ID).State)
}

func TestALandingAfterAJumpLeavesNoDroneInTheAir(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	p.hover(f, 1000)
	p.report(f, 1000, 30_000, second, false)
	p.tick(15 * second)
	p.report(f, 1000, 0, 15*second, true)
	p.tick(3 * minute)
	require.Equal(t, Activated, p.Get(f.ID).State)
	require.Empty(t, p.Hazards(f.ID))
}

func TestJumpsLeadNoHazardAwayFromItsFlight(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	p.hover(f, 1000)
	p.report(f, 5500, 50, 1, false)
	p.must(Invalid, "a", p.reportOf(f, 10_000, 1000, 50, 2))
}

func TestAPlaceIsAPadOnlyWhileThePlanHasThatPad(t *testing.T) {
	for name, c := range map[string]struct {
		onward []geo.Volume
		whole  bool
	}{
		"it goes round":  {[]geo.Volume{disc(1000, 1000, 200, 0, 30*second), disc(3000, 1000, 30, 20*second, hour)}, true},
		"it lands later": {[]geo.Volume{pad(0, 2*hour)}, false},
	} {
		p := newPool(t)
		f := p.fly("a", flight("f", disc(5000, 1000, 30, -minute, 0), pad(0, hour)))
		p.hover(f, 1000)
		p.must(Done, "a", flight("f", c.onward...).over(f))
		p.tick(LinkLife)
		require.True(t, p.guards(f, 1000, 1000), name)
		require.Equal(t, c.whole, p.guards(f, 1400, 1000), name)
	}
}

func TestAVolumeThatIsDeclaredForLaterBlocksNothingNow(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	p.hover(f, 1000)
	p.must(Done, "a", stray(f, Nonconforming, disc(5000, 1000, 100, 8*minute, 9*minute)))
	p.tick(second)
	p.reload()
	require.False(t, p.refusesAt(5000, 1000), "the drone cannot be there yet")
	p.tick(8 * minute)
	require.True(t, p.refusesAt(5000, 1000))
}

func TestAReportGetsAPlaceIfTheOneThatStoodForItHasGone(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, 30*second), disc(1500, 1000, 30, 0, hour)))
	p.hover(f, 1000)
	p.tick(10 * second)
	slow := p.reportOf(f, 1000, 1000, 50, 10*second)
	require.NotZero(t, slow.Stands)
	p.tick(15 * second)
	p.hover(f, 1500)
	p.must(Done, "a", slow)
	p.tick(40 * second)
	require.True(t, p.refusesAt(1000, 1000))
}

func TestAReportFromJustBeforeAChangeIsJudgedAsOfThePlansStart(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", disc(1100, 1000, 30, -minute, hour)))
	p.must(Done, "a", flight("f", pad(second/2, hour)).over(f)) // It begins now, and the present trails.
	require.Equal(t, inPlan, p.reportOf(f, 1000, 1000, 50, -8*second).Course)
	p.must(Done, "a", flight("f", pad(minute, hour)).over(p.Get(f.ID)))
	require.True(t, p.reportOf(f, 1000, 1000, 50, -8*second).Course.Astray())
}

func TestAPadsPlaceHoldsADroneJustUnderItsFloor(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	p.report(f, 1000, -3, 0, false)
	require.True(t, p.Get(f.ID).Places.Newest().Space.Contains(at(1000, 1000), -3, 0))
}

func TestAFastDroneThatReportsSeldomIsNotDoubted(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", rectangle(900, 950, 30_000, 100, 0, hour)))
	p.report(f, 1000, 50, -45*second, false)
	for now := int64(0); now < 120; now += 15 {
		p.tick(now * second)
		p.hover(f, float64(5000+100*now))
		require.Len(t, p.Get(f.ID).Places, 1, "after %d s", now)
	}
}
