package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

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

func TestKnownIssueABentCorridorIsHandedToTheRegionThatItGoesRound(t *testing.T) {
	p := withPolygons(t, map[int][]geo.Volume{1: {rectangle(farCity, 0, 20_000, 20_000, 0, 1)}})
	straight := p.fly("a", flight("straight", rectangle(farCity-900, 0, 100, 5000, 0, hour)))
	require.Equal(t, "a", p.custodianAfterHandoffs(straight.ID))
	bent := geo.Volume{CeilingM: 100, Start: t0, End: t0 + hour, Polygon: []geo.LngLat{
		at(farCity-600, 5000), at(farCity-600, -600), at(farCity+5000, -600), at(farCity+5000, -500), at(farCity-500, -500), at(farCity-500, 5000),
	}}
	custodian := p.custodianAfterHandoffs(p.fly("a", flight("bent", bent)).ID)
	known.Issue(t, custodian == "a", "%s has custody of a flight that keeps 500 m outside its region", custodian)
}

func TestKnownIssueARivalKeepsCustodyOverAProvidersOwnSmallHub(t *testing.T) {
	custodianOver := func(halfM float64) string {
		p := withPolygons(t, map[int][]geo.Volume{0: {rectangle(1.5*stripM-halfM, 5000-halfM, 2*halfM, 2*halfM, 0, 1)}})
		var home []geo.Volume
		for k := range int64(21) {
			home = append(home, disc(1.5*stripM+float64(2000-100*k), 5000, 70, 5*k*second, (5*k+10+k/20*600)*second))
		}
		f := p.fly("a", flight("home", home...))
		require.Equal(t, "b", p.custodianAfterHandoffs(f.ID))
		p.tick(3 * minute)
		return p.custodianAfterHandoffs(f.ID)
	}
	require.Equal(t, "a", custodianOver(650))
	known.Issue(t, custodianOver(450) == "a", "a rival has custody over the middle of a provider's own polygon of 900 m")
}

func TestKnownIssueAStrayIsHandedToARegionThatItNeverReached(t *testing.T) {
	p := newPool(t)
	f := p.fly("a", flight("f", disc(stripM-3000, 5000, 300, 0, 20*second), disc(stripM+3000, 5000, 300, 20*second, hour)))
	p.must(Done, "a", &Stray{ID: f.ID, State: Nonconforming, Plan: plan(disc(stripM-3000, 5000, 400, 0, 10*minute))})
	require.Equal(t, "a", p.custodianAfterHandoffs(f.ID))
	p.tick(30 * second)
	known.Issue(t, p.custodianAfterHandoffs(f.ID) == "a", "custody of a drone that is stuck 3 km short of a border follows its timetable")
}

func TestKnownIssueAVolumeOnAProvidersOwnSeamIsRefusedByARivalsTerms(t *testing.T) {
	p := withPolygons(t, map[int][]geo.Volume{
		1: {rectangle(farCity, 0, 20_000, 20_000, 0, 1)},
		2: {rectangle(farCity+2000, 2000, 8000, 8000, 0, 1), rectangle(farCity+10_000, 2000, 8000, 8000, 0, 1)},
	})
	p.must(Done, "b", &Terms{Closures: []Closure{{Start: geo.Always, End: geo.Forever, BelowPriority: 1}}})
	p.file("c", flight("beside", disc(farCity+9000, 5000, 30, 0, hour)))
	v := p.Check("c", flight("across", disc(farCity+10_000, 5000, 30, 0, hour)))
	known.Issue(t, v.Outcome == Done, "a flight inside its own provider's region is closed by %v", v.ClosedRegions)
}

func TestKnownIssueAWindowMissesTheEarliestDelayPastSixteenStays(t *testing.T) {
	getsEarliest := func(closedVisit int64) bool {
		p := newPool(t)
		var shuttle []geo.Volume
		for k := range int64(24) {
			start := hour + 10*k*minute
			shuttle = append(shuttle, disc(1.5*stripM, 5000, 30, start, start+minute), pad(start+5*minute, start+6*minute))
		}
		closed := t0 + hour + 10*closedVisit*minute
		p.must(Done, "b", &Terms{Closures: []Closure{{Start: closed, End: closed + 2*minute, BelowPriority: 1}}})
		v := p.send("a", p.fresh(flight("shuttle", shuttle...).window(10*minute)))
		return v.Outcome == Created && v.Delay <= 2*minute+second
	}
	require.True(t, getsEarliest(9))
	known.Issue(t, getsEarliest(19), "a plan that is clear two minutes later is not given that delay")
}
