package index

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/airpact/airpact/internal/rules/geo"
)

func TestADroneThatGrazesAnEntryGoesNoFurtherIn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := newPool(t)
		xM := rapid.Float64Range(4000, 6000).Draw(t, "x")
		f := p.fly("a", flight("f", disc(xM, 1000, 20, 0, hour)))
		if rapid.Bool().Draw(t, "reports") {
			p.hover(f, xM)
		} else {
			p.must(Done, "a", &Stray{ID: f.ID, State: Nonconforming})
		}
		p.tick(10 * second) // Its room is now the widest.
		bearing, radiusM := rapid.Float64Range(-180, 180).Draw(t, "bearing"), rapid.Float64Range(120, 3000).Draw(t, "radius")
		in, over := at(xM, 1000).Facing(bearing), police()
		over.Center, over.RadiusM = in.At(radiusM, 0), radiusM
		if rapid.Bool().Draw(t, "strip") {
			over.Polygon, over.RadiusM = in.Wedge(-10, 2*radiusM, 3000, 3000), 0
		}
		p.file("a", restriction("over", over))
		landing := func(inwardM float64) geo.Volume {
			sin, cos := math.Sincos(bearing * math.Pi / 180)
			return disc(xM+inwardM*sin, 1000+inwardM*cos, 40, 10*second, 2*minute)
		}
		require.Equal(t, beyondItsRoom, p.replan(Refused, landing(140)).Reason)
		p.replan(Done, landing(40))
		p.reload()
		p.replan(Refused, landing(100))
	})
}

func TestAnExitComesNoNearerToAStray(t *testing.T) {
	p := newPool(t)
	p.hover(p.fly("a", flight("f", disc(4500, 1000, 20, 0, hour))), 4500)
	p.hover(p.fly("a", flight("lost", disc(4600, 3000, 30, 0, hour))), 4900)
	p.tick(10 * second)
	p.replan(Refused, run(4500, 1000, 4750, 1000, 10*second)...)
	p.replan(Done, run(4500, 1000, 4200, 1000, 10*second)...)
}

func TestNoExitLandsWhereADroneIsDeclaredToBe(t *testing.T) {
	p := newPool(t)
	p.hover(p.fly("a", flight("f", disc(4500, 1000, 20, 0, hour))), 4500)
	p.must(Done, "b", stray(p.fly("b", flight("lost", disc(5000, 1500, 30, 0, hour))), Nonconforming, disc(4540, 1000, 30, 0, 9*minute)))
	p.replan(Refused, disc(4530, 1000, 50, 0, minute))
}

func TestNoExitTakesThePadOfAnIntentThatOverstays(t *testing.T) {
	p := newPool(t)
	p.activeIntent(0, minute)
	f := p.fly("a", flight("f", pad(minute, 2*minute)))
	p.tick(minute + 5*second)
	p.hover(f, 1000)
	require.Equal(t, Hazard, p.replan(Refused, pad(minute, 4*minute)).Conflicts[0].Kind)
}
