package index

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

func outlineOf(v geo.Volume) (outline [][2]float64) {
	for _, corner := range v.Polygon {
		outline = append(outline, [2]float64{corner.Lng, corner.Lat})
	}
	return outline
}

// bruteGoverns reports whether a provider's terms apply to party's volume. The tests' regions are rectangles.
func bruteGoverns(c *charter.Charter, provider, party string, v geo.Volume) (touches bool) {
	corners := v.Polygon
	if corners == nil { // A circle has a rim of 2 cm, and a degree is this long at the equator.
		east, north := (v.RadiusM+0.02)/111_319.5, (v.RadiusM+0.02)/110_574.3
		corners = []geo.LngLat{{Lng: v.Center.Lng - east, Lat: v.Center.Lat - north}, {Lng: v.Center.Lng + east, Lat: v.Center.Lat + north}}
	}
	for _, r := range c.Outlines() {
		low, high := r.Polygon[0], r.Polygon[2]
		leaves := slices.ContainsFunc(corners, func(at geo.LngLat) bool {
			return min(at.Lng-low.Lng, at.Lat-low.Lat, high.Lng-at.Lng, high.Lat-at.Lat) < 1e-12
		})
		if comesFirst := r.ID == party || r.ID < provider; comesFirst && !leaves {
			return false
		}
		touches = touches || r.ID == provider && geo.OutlinesOverlap(plan(v), 0, plan(geo.Volume{Polygon: r.Polygon, CeilingM: 1, End: 1}), 0)
	}
	return touches
}

// farCity is 3,000 km from the strips.
const farCity = 3_000_000

// sharedCity gives b and c overlapping polygons in the far city.
func sharedCity(c *charter.Charter) {
	c.Providers[1].MorePolygons = [][][2]float64{outlineOf(rectangle(farCity, 0, 20_000, 20_000, 0, 1))}
	c.Providers[2].MorePolygons = [][][2]float64{outlineOf(rectangle(farCity+10_000, 0, 20_000, 20_000, 0, 1))}
}

func TestAPlaceBelongsToTheFlightsOwnProviderAndThenToTheFirstInTheCharter(t *testing.T) {
	const onlyB, both, onlyC, neither = farCity + 5000, farCity + 15_000, farCity + 25_000, farCity + 35_000
	for _, test := range []struct {
		xM            float64
		party, holder string
	}{
		{onlyB, "a", "b"}, {both, "a", "b"}, {onlyC, "a", "c"}, {neither, "a", "a"},
		{onlyB, "c", "b"}, {both, "c", "c"}, {both, "b", "b"}, {onlyC, "b", "c"},
	} {
		p := newPool(t)
		p.must(Done, "a", p.amendment(sharedCity))
		p.reload()
		f := p.fly(test.party, flight("flying", disc(test.xM, 5000, 30, 0, minute)))
		for _, id := range parties {
			p.send(id, &Handoff{ID: f.ID, At: t0})
		}
		require.Equal(t, test.holder, p.Get(f.ID).Custodian, "%v", test)

		for _, id := range parties {
			p.must(Done, id, &Terms{Closures: []Closure{{Start: geo.Always, End: geo.Forever, BelowPriority: 1}}})
		}
		closed := p.Check(test.party, flight("later", disc(test.xM, 5000, 30, hour, 2*hour))).ClosedRegions
		require.ElementsMatch(t, slices.DeleteFunc([]string{test.holder}, func(id string) bool { return id == test.party }), closed, "%v", test)
	}
}

func TestAFlightChangesLegWhereAnOverlapBegins(t *testing.T) {
	p := newPool(t, sharedCity)
	var volumes []geo.Volume
	for k := range int64(13) {
		volumes = append(volumes, rectangle(farCity+2000*float64(k+1), 5000, 2000, 30, k*minute, (k+1)*minute))
	}
	for owner, changesAt := range map[string]int64{"a": 9 * minute, "b": 9 * minute, "c": 4 * minute} {
		want := []geo.Leg{{Region: "b", Start: t0, End: t0 + changesAt}, {Region: "c", Start: t0 + changesAt, End: t0 + 13*minute}}
		require.Equal(t, want, p.Regions(owner).Legs(plan(volumes...)), owner)
	}
}

func TestTheSettingsAgainstRivalsWaitForTheGate(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) { c.SetInForce(5) })
	for _, edit := range []func(*charter.Charter){
		sharedCity,
		func(c *charter.Charter) { c.EmergencyPriority = 50 },
		func(c *charter.Charter) { c.Quotas.Pads = 1 },
		func(c *charter.Charter) {
			c.Providers[1].Quotas = new(c.Quotas)
			c.Providers[1].Quotas.OutrankingKm2 = 1
		},
	} {
		amend := p.amendment(edit)
		require.ErrorContains(t, amend.Amendment.Charter.Validate(), "need pool version 6")
		_, err := Decode(p.Encode(amend), false, nil)
		require.ErrorIs(t, err, errEncoding)
	}
}

func TestFromTheGateOnNoTermsRefuseAnEmergencyOrAFlightAtHome(t *testing.T) {
	p := newPool(t, func(c *charter.Charter) {
		c.SetInForce(5)
		c.Providers[2].Region = c.Providers[1].Region
	})
	p.must(Done, "b", &Terms{Closures: []Closure{{Start: geo.Always, End: geo.Forever, BelowPriority: 101}}})
	inB := flight("in b", disc(stripM+5000, 5000, 30, hour, 2*hour))
	require.Equal(t, Refused, p.Check("a", inB.priority(100)).Outcome)
	require.Equal(t, Refused, p.Check("c", inB).Outcome)

	gate := p.amendment(func(c *charter.Charter) { c.SetInForce(6) })
	gate.Amendment.Sign("d", keyOf("d"))
	p.must(Done, "a", gate)
	require.Equal(t, Done, p.Check("a", inB.priority(100)).Outcome)
	require.Equal(t, Refused, p.Check("a", inB.priority(99)).Outcome)
	require.Equal(t, Done, p.Check("c", inB).Outcome)

	p.must(Done, "a", p.amendment(func(c *charter.Charter) { c.EmergencyPriority = 50 }))
	require.Equal(t, Done, p.Check("a", inB.priority(50)).Outcome)
}

// Each provider has a strip of each metro, and has closed its region.
func BenchmarkRegions(b *testing.B) {
	for _, size := range [][2]int{{5, 1}, {25, 40}} {
		p := newPool(b, func(c *charter.Charter) {
			c.Providers, c.Authorities = nil, nil
			for i := range size[0] {
				var polygons [][][2]float64
				for metro := range size[1] {
					polygons = append(polygons, outlineOf(rectangle(float64(metro%10*440_000+i*4000), float64(metro/10*500_000), 4000, 100_000, 0, 1)))
				}
				m := member(fmt.Sprint("p", i))
				m.Region, m.MorePolygons = polygons[0], polygons[1:]
				c.Providers = append(c.Providers, m)
			}
		})
		for _, m := range p.Charter().Providers {
			p.must(Done, m.ID, &Terms{Closures: []Closure{{Start: t0 + hour, End: t0 + 2*hour, BelowPriority: 1}}})
		}
		var volumes []geo.Volume
		for k := range int64(10) {
			volumes = append(volumes, rectangle(float64(1000+500*k), 5000, 500, 30, k*minute, (k+1)*minute))
		}
		r, crossing := p.state.Load().rules.Load(), plan(volumes...)
		b.Run(fmt.Sprint("terms/", size), func(b *testing.B) {
			for b.Loop() {
				r.barring("p2", 0, crossing)
			}
		})
		b.Run(fmt.Sprint("legs/", size), func(b *testing.B) {
			for b.Loop() {
				p.Regions("p2").Legs(crossing)
			}
		})
	}
}
