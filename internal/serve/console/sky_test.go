package console

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
	"github.com/airpact/airpact/internal/rules/index"
)

const minuteUS = 60_000_000

// disc is at 100 to 130 m, for one minute.
func disc(lng, lat, radiusM float64, minute int64) geo.Volume {
	return geo.Volume{Center: geo.LngLat{Lng: lng, Lat: lat}, RadiusM: radiusM, FloorM: 100, CeilingM: 130, Start: minute * minuteUS, End: (minute + 1) * minuteUS}
}

func entry(t testing.TB, kind index.Kind, owner string, volumes ...geo.Volume) *index.Entry {
	plan, err := geo.NewPlan(volumes)
	require.NoError(t, err)
	return &index.Entry{Kind: kind, Owner: owner, Custodian: owner, Plan: plan}
}

// wide shows both regions, for an hour.
func wide() view {
	return view{West: -1, East: 1, South: 0, North: 1, Columns: 200, Rows: 100, filter: filter{UntilMS: 3_600_000, CeilingM: 1000}}
}

// drawn draws a pool of two regions, which meet at longitude 0.
func drawn(t testing.TB, v view, entries ...*index.Entry) *picture {
	square := func(west float64) []geo.LngLat {
		return []geo.LngLat{{Lng: west}, {Lng: west + 1}, {Lng: west + 1, Lat: 1}, {Lng: west, Lat: 1}}
	}
	regions, err := geo.NewRegions([]geo.Region{{ID: "west", Polygon: square(-1)}, {ID: "east", Polygon: square(0)}})
	require.NoError(t, err)
	require.NoError(t, v.check())
	return draw(slices.Values(entries), &charter.Charter{Providers: []charter.Provider{{ID: "west"}, {ID: "east"}}}, regions.For, &v)
}

// bySea is a volume as a card shows it.
func bySea(e *index.Entry, i int) geo.Volume {
	v := e.Plan.Volume(i)
	_ = (&heights.Site{Datum: client.Datum{Above: client.AboveSeaLevel}}).FromEllipsoid(&v)
	return v
}

func TestAViewJudgesHeightsByTheSeaLevelUnderEachVolume(t *testing.T) {
	for _, lng := range []float64{-60, 0, 80} {
		flight := entry(t, index.Reservation, "west", disc(lng, 0.5, 50, 0))
		for above, want := range map[float64]int{0.1: 1, 0: 0} {
			v := wide()
			v.West, v.East, v.FloorM, v.CeilingM = -90, 90, -1000, bySea(flight, 0).FloorM+above
			require.Equal(t, want, drawn(t, v, flight).Volumes, "at %v, %v m above its floor", lng, above)
		}
	}
}

func TestThePresentStandsInOnlyForWhatWasSoThen(t *testing.T) {
	all := []*index.Entry{{StateSince: 10, CustodySince: 10}, {StateSince: 11}, {StateSince: 5, CustodySince: 11}}
	require.Equal(t, all[:1], slices.Collect(unchangedSince(slices.Values(all), 10)))
}

func TestAViewFiltersByPlaceTimeAltitudeAndProvider(t *testing.T) {
	flight := entry(t, index.Reservation, "west", disc(-0.5, 0.5, 50, 0), disc(-0.4, 0.5, 50, 1))
	hazard := entry(t, index.Hazard, "west", disc(0.5, 0.5, 50, 5))
	highestM := max(bySea(flight, 0).CeilingM, bySea(flight, 1).CeilingM, bySea(hazard, 0).CeilingM)
	for name, test := range map[string]struct {
		edit    func(*view)
		volumes int
	}{
		"all":                    {func(*view) {}, 3},
		"place":                  {func(v *view) { v.East = -0.45 }, 1},
		"round the world":        {func(v *view) { v.West, v.East = 359.55, 361 }, 2},
		"more than the world":    {func(v *view) { v.West, v.East, v.South, v.North = -400, 400, -90, 90 }, 3},
		"time is half-open":      {func(v *view) { v.FromMS, v.UntilMS = 60_000, 300_000 }, 1},
		"altitude is half-open":  {func(v *view) { v.FloorM = highestM }, 0},
		"a hazard is not hidden": {func(v *view) { v.Hidden = []string{"west"} }, 1},
	} {
		v := wide()
		test.edit(&v)
		p := drawn(t, v, flight, hazard)
		require.Equal(t, test.volumes, p.Volumes, name)
		require.Len(t, p.Shapes, test.volumes, name)
		require.Empty(t, p.Cells, name)
	}
}

func TestAHandoffIsWhereAFlightCrosses(t *testing.T) {
	flight := entry(t, index.Reservation, "west", disc(-0.02, 0.5, 50, 0), disc(-0.01, 0.5, 50, 1), disc(0.01, 0.5, 50, 2), disc(0.02, 0.5, 50, 3))
	for _, custodian := range []string{"west", "east"} {
		flight.Custodian = custodian
		p := drawn(t, wide(), flight)
		require.Len(t, p.Handoffs, 1)
		require.InDeltaSlice(t, []float64{0, 0.5}, p.Handoffs[0].Point[:], 0.011)
		require.Equal(t, "east", p.Providers[p.Handoffs[0].To])
		require.Equal(t, custodian == "east", p.Handoffs[0].Done)
	}
}

// crowd is flights of ten volumes each in the north-east, thickest near one point.
func crowd(t testing.TB, flights int) (entries []*index.Entry) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range flights {
		lng, lat, first := 0.1+0.8*rng.Float64()*rng.Float64(), 0.55+0.4*rng.Float64()*rng.Float64(), rng.Int64N(40)
		var volumes []geo.Volume
		for i := range int64(10) {
			volumes = append(volumes, disc(lng+0.002*float64(i), lat, 100, first+i))
		}
		entries = append(entries, entry(t, index.Reservation, "east", volumes...))
	}
	return entries
}

func TestACrowdBecomesDotsAndHidesNoRestriction(t *testing.T) {
	v := wide()
	p := drawn(t, v, append(crowd(t, 1200), entry(t, index.Restriction, "gone", disc(0.2, 0.6, 10, 0)))...)
	require.Equal(t, 12_001, p.Volumes)
	require.Equal(t, []shape{{Provider: 2, Kind: "restriction", Points: []float64{0.2, 0.6}, RadiusM: 10}}, p.Shapes)
	require.Empty(t, p.Tracks)
	dots := 0
	for cell := range v.Columns * v.Rows {
		if count := int(p.Cells[2*cell]); count > 0 {
			dots += count
			require.True(t, cell%v.Columns >= v.Columns/2 && cell/v.Columns < v.Rows/2, "cell %d is not in the north-east", cell)
			require.Equal(t, "east", p.Providers[p.Cells[2*cell+1]])
		}
	}
	require.Equal(t, 12_000, dots)
	require.Equal(t, dots, p.Dotted)
}

func TestABadViewIsRefused(t *testing.T) {
	for _, edit := range []func(*view){
		func(v *view) { v.East = v.West }, func(v *view) { v.North = 91 }, func(v *view) { v.Rows = 0 },
		func(v *view) { v.Rows, v.Columns = 1<<32, 1<<32 }, func(v *view) { v.UntilMS = 1 << 62 }, func(v *view) { v.FloorM = v.CeilingM },
	} {
		v := wide()
		edit(&v)
		require.Error(t, v.check(), "%+v", v)
	}
}

func BenchmarkDraw300000Volumes(b *testing.B) {
	entries, moment := crowd(b, 30_000), wide()
	moment.FromMS, moment.UntilMS = 1_200_000, 1_201_000
	for name, v := range map[string]view{"one moment": moment, "all at once": wide()} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				drawn(b, v, entries...)
			}
		})
	}
}

func TestRestrictionsWithManyVerticesAreAllOutlined(t *testing.T) {
	const zones, vertices, radius = 60, 1000, 0.01
	square := disc(0, 0, 0, 0)
	square.Polygon = []geo.LngLat{{Lng: 0.5, Lat: 0.2}, {Lng: 0.6, Lat: 0.2}, {Lng: 0.6, Lat: 0.3}, {Lng: 0.5, Lat: 0.3}}
	var entries []*index.Entry
	for k := range zones {
		zone := disc(0, 0, 0, 0)
		for i := range vertices {
			sin, cos := math.Sincos(2 * math.Pi * float64(i) / vertices)
			zone.Polygon = append(zone.Polygon, geo.LngLat{Lng: 0.01*float64(k) + radius*cos, Lat: 0.5 + radius*sin})
		}
		entries = append(entries, entry(t, index.Restriction, "west", zone))
	}
	p := drawn(t, wide(), append(entries, entry(t, index.Restriction, "west", square))...)
	require.Zero(t, p.Dotted)
	require.Equal(t, zones, p.Rough)
	require.Len(t, p.Shapes, zones+1)
	require.Equal(t, []float64{0.5, 0.2, 0.6, 0.2, 0.6, 0.3, 0.5, 0.3}, p.Shapes[zones].Points)
	total := 0
	for _, s := range p.Shapes[:zones] {
		area, n := 0.0, len(s.Points)
		for i := 0; i < n; i += 2 {
			area += (s.Points[i]*s.Points[(i+3)%n] - s.Points[(i+2)%n]*s.Points[i+1]) / 2
		}
		require.InEpsilon(t, math.Pi*radius*radius, area, 0.001)
		total += n / 2
	}
	require.LessOrEqual(t, total, maxShapeVertices)
}

func TestACrowdOfRestrictionsHidesNoLargeOneAndNoHazard(t *testing.T) {
	var entries []*index.Entry
	for range maxShapes + 1 {
		entries = append(entries, entry(t, index.Restriction, "west", disc(0.505, 0.505, 10, 0)), entry(t, index.Reservation, "east", disc(0.505, 0.505, 10, 0)))
	}
	p := drawn(t, wide(), append(entries, entry(t, index.Restriction, "west", disc(0.2, 0.6, 9000, 0)), entry(t, index.Hazard, "west", disc(0.3, 0.6, 5, 0)))...)
	require.Len(t, p.Shapes, maxShapes+1)
	require.Equal(t, shape{Kind: "restriction", Points: []float64{0.2, 0.6}, RadiusM: 9000}, p.Shapes[0])
	require.Equal(t, "hazard", p.Shapes[maxShapes].Kind)
	require.Equal(t, []byte{255, restrictionCell}, p.Cells[2*(49*200+150):][:2], "a restriction's dot is not a flight's")
}
