package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

func TestAHazardFollowsADroneThatFliesAway(t *testing.T) {
	for _, c := range []struct{ speedMS, everyS int64 }{{40, 1}, {140, 5}, {40, 200}} {
		p := newPool(t)
		f := p.fly("a", flight("f", pad(0, hour)))
		var xM float64
		for now := int64(0); now <= 400; now += c.everyS {
			p.tick(now * second)
			xM = float64(1100 + c.speedMS*now)
			p.hover(f, xM)
			require.True(t, p.guards(f, xM+300, 1000), "%+v, after %d s", c, now)
		}
		p.must(Done, "a", stray(f, Contingent, disc(xM+1800, 1000, 100, 400*second, 10*minute)))
		p.must(Invalid, "a", stray(f, Contingent, disc(xM+6000, 1000, 100, 400*second, 10*minute)))
	}
}

func TestAFarFirstReportRaisesTheAlarmAndClosesOnlyItsOwnSpot(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		p := newPool(t, version)
		f := p.fly("a", flight("f", pad(0, hour)))
		if !gated {
			p.must(Invalid, "a", p.reportOf(f, 50_000, 1000, 50, 0))
			return
		}
		for now := int64(0); now < 20*minute; now += 20 * second {
			p.tick(now)
			p.hover(f, 50_000)
			p.reload()
			require.NotEqual(t, Activated, p.Get(f.ID).State)
			require.True(t, p.refusesAt(50_000, 1000) && p.guards(f, 6000, 1000))
			require.False(t, p.refusesAt(50_100, 1000))
		}
	})
}

func TestAHazardCatchesUpWithADroneThatIsFirstHeardJustOutOfReach(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	for now := range int64(25) {
		p.tick(now * second)
		p.hover(f, 9000)
		require.True(t, p.refusesAt(9000, 1000))
	}
	require.True(t, p.guards(f, 9000, 1000))
}

func TestQuickFalseStepsLeadNoHazardFarAway(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	for step := range int64(100) {
		p.report(f, float64(1100+900*step), 50, step, false)
	}
	for _, v := range p.Hazards(f.ID)[0].Plan.Volumes() {
		require.Less(t, geo.DistanceM(v.Center, at(1000, 1000)), 2.2*HazardReachM)
	}
}

func TestATrueDroneRecoversFromAFirstFixOnAnotherContinent(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", pad(0, hour)))
	p.hover(f, -19_000_000)
	p.tick(30 * second)
	p.hover(f, 1000)
	require.Equal(t, Activated, p.Get(f.ID).State)
	require.Len(t, p.Get(f.ID).Places, 1)
}
