package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
)

func TestAnActivatedFlightIsWarnedOfADroneThatLingers(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		for _, arrives := range []int64{30 * second, 55 * second} {
			p := newPool(t, version)
			next := p.fly("b", flight("next", pad(arrives, 2*minute)))
			beside := p.fly("b", flight("beside", disc(1070, 1000, 30, 0, hour)))
			f := p.fly("a", flight("f", pad(0, 10*second), disc(1500, 1000, 30, 10*second, hour)))
			p.hover(f, 1000)
			for now := second; now <= arrives-15*second; now += second {
				p.tick(now)
				p.reload()
			}
			require.Equal(t, gated, len(p.Standing(next).Flags) > 0)
			require.Empty(t, p.Standing(beside).Flags)
			require.Equal(t, Activated, p.Get(f.ID).State)
			require.NoError(t, p.Verify())
			p.hover(f, 1500)
			require.Empty(t, p.Standing(next).Flags)
		}
	})
}

func TestAWarningGrowsIntoTheHazardOfASilentDrone(t *testing.T) {
	p := newPool(t)
	p.fly("b", flight("next", disc(1500, 1000, 30, 10*second, hour)))
	f := p.fly("a", flight("f", pad(-minute, 0), disc(1500, 1000, 30, 0, 10*second), pad(10*second, hour)))
	p.hover(f, 1500)
	p.tick(10 * second)
	require.True(t, p.guards(f, 1500, 1000) && !p.guards(f, 1900, 1000))
	p.tick(LinkLife)
	require.True(t, p.guards(f, 1900, 1000))
}

func TestAPunctualDroneWarnsNobody(t *testing.T) {
	for every, activated := range map[int64]bool{5 * second: true, 45 * second: false} {
		p := newPool(t)
		if next := p.file("b", flight("next", pad(11*second, minute))); activated {
			p.must(Done, "b", &Activate{ID: next.ID})
		}
		f := p.fly("a", flight("f", pad(0, 11*second), disc(1500, 1000, 30, 11*second, hour)))
		for now := int64(0); now < 2*minute; now += second {
			p.tick(now)
			require.Empty(t, p.Hazards(f.ID), "after %d s", now/second)
			if now%every == 0 {
				p.hover(f, map[bool]float64{true: 1000, false: 1500}[now < 11*second])
			}
		}
	}
}

func TestALateLastReportDoesNotPutOffTheEndOfItsVolume(t *testing.T) {
	p := newPool(t)
	next := p.fly("b", flight("next", pad(15*second, 35*second)))
	f := p.fly("a", flight("f", pad(-minute, 5*second), disc(1500, 1000, 30, 0, hour)))
	p.report(f, 1000, 50, -35*second, false)
	for now := second; now <= 22*second; now += second {
		p.tick(now)
	}
	require.NotEmpty(t, p.Standing(next).Flags)
}

func TestALateReportNearItsVolumesEndPutsOffNoWarningAndRaisesNone(t *testing.T) {
	for _, fallsSilent := range []bool{false, true} {
		p := newPool(t)
		next := p.fly("b", flight("next", pad(20*second, minute)))
		f := p.fly("a", flight("f", pad(0, 20*second), disc(1500, 1000, 30, 10*second, hour)))
		for dated := int64(0); dated < 30*second; dated += second {
			now := dated + 12*second
			p.tick(now)
			require.Equal(t, fallsSilent && now >= 20*second, len(p.Standing(next).Flags) > 0, "after %d s", now/second)
			if dated == 0 || !fallsSilent {
				p.report(f, map[bool]float64{true: 1000, false: 1500}[dated < 20*second], 50, dated, false)
			}
		}
	}
}
