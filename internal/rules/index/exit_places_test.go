package index

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// underAnUrgentFlight hovers a drone in 20 m round xM, under a higher priority whose own drone has the place 500 m round x = 5000.
// The higher priority's outline has its middle at xM, so it has no heart, and only the place guards that drone.
func (p pool) underAnUrgentFlight(xM float64) {
	f := p.fly("a", flight("f", disc(xM, 1000, 20, 0, hour)))
	p.hover(f, xM)
	urgent := p.fly("a", flight("urgent", disc(5000, 1000, 500, 0, hour)).priority(50).key(f))
	p.hover(urgent, 5000)
	p.must(Done, "a", p.keyed(flight("urgent", disc(xM, 1000, 1500, 0, hour)).priority(50).over(p.Get(urgent.ID))))
	p.tick(10 * second)
}

func TestAnExitEntersNoPlaceAndComesNoNearerInOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := newPool(t)
		apartM := rapid.Float64Range(420, 700).Draw(t, "apart")
		xM := 5000 - apartM
		p.underAnUrgentFlight(xM)
		fix := p.Get(idOf("urgent")).Places.Believed().Point()
		heldM := gapM(p.Get(idOf("f")).Plan, []int{0}, fix, unmetered())
		for range 8 {
			east, north := rapid.Float64Range(-300, 300).Draw(t, "east"), rapid.Float64Range(-300, 300).Draw(t, "north")
			next := disc(xM+east, 1000+north, 30, 10*second, minute)
			if p.Check("a", p.keyed(flight("f", next))).Outcome == Done && math.Hypot(apartM-east, north) < 525 {
				require.Less(t, apartM, 525.0, "it was outside the place")
				require.GreaterOrEqual(t, gapM(plan(next), []int{0}, fix, unmetered()), heldM-70)
			}
		}
		if apartM < 515 || apartM > 535 { // Between those, the margin of this plan would enter the place.
			p.replan(Done, run(xM, 1000, xM-1600, 1000, 10*second)...)
		}
	})
}

func TestExitsInAChainComeNoNearerToADrone(t *testing.T) {
	p := newPool(t)
	p.underAnUrgentFlight(4510)
	p.replan(Refused, disc(4510, 1000, 100, 10*second, minute))
	p.replan(Done, disc(4510, 1000, 60, 10*second, minute))
	p.replan(Done, disc(4510, 1000, 60, 10*second, 2*minute))
	p.replan(Refused, disc(4510, 1000, 65, 10*second, minute))
}

func TestAnExitStaysOutOfAPlaceThatItsDroneIsNotIn(t *testing.T) {
	p := newPool(t)
	p.underAnUrgentFlight(4450)
	p.replan(Refused, disc(4450, 1000, 60, 10*second, minute))
	p.replan(Done, disc(4450, 1000, 40, 10*second, minute))
}

func TestAStrayLeavesAnotherStraysPlaceAndComesNoNearer(t *testing.T) {
	p := newPool(t)
	p.hover(p.fly("a", flight("f", disc(4000, 3000, 20, 0, hour))), 4500)
	p.hover(p.fly("a", flight("lost", disc(4600, 3000, 30, 0, hour))), 4950)
	p.tick(10 * second)
	p.replan(Refused, run(4500, 1000, 4700, 1000, 10*second)...)
	p.replan(Done, run(4500, 1000, 4200, 1000, 10*second)...)
}
