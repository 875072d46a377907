package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

func TestCustodyStaysUntilANewPlanBegins(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		p := newPool(t, version)
		f := p.fly("a", flight("f", disc(1.5*stripM, 1000, 30, 0, hour)))
		p.must(Done, "b", &Handoff{ID: f.ID})
		p.must(Done, "a", flight("f", pad(minute, hour)).over(f))
		if gated {
			p.must(WrongState, "a", &Handoff{ID: f.ID})
			p.tick(minute)
		}
		p.must(Done, "a", &Handoff{ID: f.ID})
	})
}

// withPolygons gives providers, by their places in the charter, more polygons.
func withPolygons(t *testing.T, more map[int][]geo.Volume) pool {
	p := newPool(t)
	p.must(Done, "a", p.amendment(func(c *charter.Charter) {
		for i, polygons := range more {
			for _, polygon := range polygons {
				c.Providers[i].MorePolygons = append(c.Providers[i].MorePolygons, outlineOf(polygon))
			}
		}
	}))
	return p
}

// custodianAfterHandoffs has every provider ask for a flight.
func (p pool) custodianAfterHandoffs(id ID) string {
	for _, party := range parties {
		p.send(party, &Handoff{ID: id, At: p.Now()})
	}
	return p.Get(id).Custodian
}

func TestABentCorridorStaysOutOfTheRegionThatItGoesRound(t *testing.T) {
	p := withPolygons(t, map[int][]geo.Volume{1: {rectangle(farCity, 0, 20_000, 20_000, 0, 1)}})
	straight := p.fly("a", flight("straight", rectangle(farCity-900, 0, 100, 5000, 0, hour)))
	require.Equal(t, "a", p.custodianAfterHandoffs(straight.ID))
	bent := geo.Volume{CeilingM: 100, Start: t0, End: t0 + hour, Polygon: []geo.LngLat{
		at(farCity-600, 5000), at(farCity-600, -600), at(farCity+5000, -600), at(farCity+5000, -500), at(farCity-500, -500), at(farCity-500, 5000),
	}}
	require.Equal(t, "a", p.custodianAfterHandoffs(p.fly("a", flight("bent", bent)).ID))
}

func TestAProviderTakesCustodyOverItsOwnHubInARivalsRegion(t *testing.T) {
	for _, halfM := range []float64{650, 450, 40} {
		p := withPolygons(t, map[int][]geo.Volume{0: {rectangle(1.5*stripM-halfM, 5000-halfM, 2*halfM, 2*halfM, 0, 1)}})
		var home []geo.Volume
		for k := range int64(21) {
			home = append(home, disc(1.5*stripM+float64(2000-100*k), 5000, 70, 5*k*second, (5*k+10+k/20*600)*second))
		}
		f := p.fly("a", flight("home", home...))
		require.Equal(t, "b", p.custodianAfterHandoffs(f.ID))
		p.tick(3 * minute)
		require.Equal(t, "a", p.custodianAfterHandoffs(f.ID), "in a polygon of %v m", 2*halfM)
	}
}

func TestAStrayThatHasNotReportedKeepsItsCustodian(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", disc(stripM-3000, 5000, 300, 0, 20*second), disc(stripM+3000, 5000, 300, 20*second, hour)))
	p.must(Done, "a", &Stray{ID: f.ID, State: Nonconforming, Plan: plan(disc(stripM-3000, 5000, 400, 0, 10*minute))})
	require.Equal(t, "a", p.custodianAfterHandoffs(f.ID))
	p.tick(30 * second)
	require.Equal(t, "a", p.custodianAfterHandoffs(f.ID))
}

func TestCustodyWaitsForADroneThatIsShortOfTheBorder(t *testing.T) {
	for state, firstEnds := range map[State]int64{Activated: hour, Nonconforming: 10 * second} {
		p := newPool(t)
		f := p.fly("a", flight("f", disc(stripM-3000, 5000, 300, 0, firstEnds), disc(stripM+3000, 5000, 300, 20*second, hour)))
		custodianFrom := func(eastM float64) string {
			if c, needed := p.Judge(p.Get(f.ID), Report{Point: at(eastM, 5000), AltitudeM: 50, Time: p.Now()}); needed {
				p.must(Done, "a", c)
			}
			return p.custodianAfterHandoffs(f.ID)
		}
		for k := range int64(40) {
			require.Equal(t, "a", custodianFrom(stripM-3000))
			p.tick((k + 1) * second)
		}
		require.Equal(t, state, p.Get(f.ID).State)
		p.tick(75 * second)
		require.Equal(t, "b", custodianFrom(stripM+200), "once it has crossed, though outside its plan")
		p.tick(80 * second)
		require.Equal(t, "b", custodianFrom(stripM-200), "custody never goes back")
	}
}

func TestASilentStrayLeavesACustodianThatHasBeenRemoved(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", disc(1.5*stripM, 5000, 300, 0, hour)))
	p.must(Done, "b", &Handoff{ID: f.ID})
	p.must(Done, "a", &Stray{ID: f.ID, State: Nonconforming, Plan: plan(disc(1.5*stripM, 5000, 400, 0, 10*minute))})
	p.removeAndReload("b")
	require.Equal(t, "a", p.custodianAfterHandoffs(f.ID))
}
