package index

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

func TestTermsTrapNoDroneAndAnExitOpensNoRegion(t *testing.T) {
	p := newPool(t)
	p.must(Done, "b", &Terms{Closures: []Closure{{Start: geo.Always, End: geo.Forever, BelowPriority: 1}}})
	p.hover(p.fly("a", flight("f", disc(stripM-100, 1000, 20, 0, hour))), stripM-100)
	p.file("a", restriction("over", disc(stripM-700, 1000, 800, 0, hour)))
	exit, onward := run(stripM-100, 1000, stripM+150, 1000, 0), run(stripM-100, 1000, stripM+3000, 1000, 0)
	require.Equal(t, []string{"b"}, p.replan(Refused, onward...).ClosedRegions)
	p.replan(Done, exit...)
	p.reload()
	p.replan(Refused, onward...)
	p.replan(Done, disc(stripM+160, 1000, 40, 0, 4*minute))
	p.replan(Refused, disc(stripM+160, 1000, 40, 0, hour))
}

func TestAPadTrapsNoDroneAndAnExitOpensNoPad(t *testing.T) {
	p := newPool(t)
	p.putPad(Created, "a", padAt("hub", 4500, 1000))
	above := disc(4500, 1000, 20, 0, hour)
	above.FloorM = 70
	p.must(Done, "b", p.reportOf(p.fly("b", flight("f", above)), 4500, 1000, 80, 0))
	land := func(want Outcome, by int64) {
		p.must(want, "b", p.keyed(flight("f", disc(4500, 1000, 20, 0, by)).over(p.Get(idOf("f")))))
	}
	land(Refused, 2*minute)
	p.file("a", restriction("over", disc(5000, 1000, 800, 0, 3*minute)))
	land(Done, 2*minute)
	land(Refused, 50*minute)
}

func TestAFullQuotaTrapsNoDrone(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) { c.Quotas.HeldKm2Hours = 20 })
	p.hover(p.fly("a", flight("f", disc(4460, 1000, 5, 0, minute))), 4460)
	p.file("a", flight("the rest", rectangle(1000, 50_000, 4000, 5050, 0, hour)).priority(1))
	p.file("a", restriction("over", police()))
	exit := run(4460, 1000, 3500, 1000, 0)
	p.must(OverQuota, "a", p.keyed(flight("f", append(exit, disc(1000, 9000, 800, 0, hour))...).over(p.Get(idOf("f")))))
	p.replan(Done, exit...)
}

// The usual traffic seldom has a caught drone beside a closed region, and never one that flies beyond its room.
func TestExitsIntoAClosedRegionAgainstBruteForce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, m := newPool(t), model{}
		p.Observe(m)
		p.putPad(Created, "b", padAt("hub", stripM+200, 1000))
		if rapid.Bool().Draw(t, "closed") {
			p.must(Done, "b", &Terms{Closures: []Closure{{Start: geo.Always, End: geo.Forever, BelowPriority: 1}}})
		}
		p.hover(p.fly("a", flight("f", disc(stripM-100, 1000, 20, 0, hour))), stripM-100)
		p.file("a", restriction("over", disc(stripM-700, 1000, 800, 0, hour)))
		r := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		spot := func(fromM int) geo.Volume {
			return disc(float64(stripM+fromM+r.IntN(400)), float64(900+r.IntN(200)), 40, 0, pick(r, minute, 2*minute, 4*minute, hour))
		}
		for range 8 {
			c := p.keyed(flight("f", spot(-300), spot(100)).over(p.Get(idOf("f"))))
			p.fresh(c)
			m.checkCommit(t, p, "a", c)
		}
	})
}
