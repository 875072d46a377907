package geo

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var metro = LngLat{-93.2, 44.9}

func TestClockwiseTriangleIsTheSmallArea(t *testing.T) {
	for _, origin := range awkwardPlaces {
		corners := []LngLat{place(origin, -50, -50), place(origin, 0, 50), place(origin, 50, -50)}
		for range 2 {
			for _, v := range []Volume{polygon(corners...), polygon(append(corners[:3:3], corners[0])...)} {
				require.True(t, overlap(t, v, circle(origin, 1)))
				require.False(t, overlap(t, v, circle(place(origin, -45, 45), 1)))
				require.False(t, overlap(t, v, rectangle(origin, 5000, 5000, 6000, 6000)))
				require.InEpsilon(t, 0.005, mustPlan(t, v).AreaKm2(0), 0.01)
			}
			slices.Reverse(corners)
		}
	}
}

func TestLargeAreasAreAccepted(t *testing.T) {
	for _, km2 := range []float64{300, 10_000, 1_000_000} {
		half := math.Sqrt(km2) * 500
		v := rectangle(metro, -half, -half, half, half)
		require.InEpsilon(t, km2, mustPlan(t, v).AreaKm2(0), 0.01)
		require.True(t, overlap(t, v, circle(metro, 5)))
	}
	require.InEpsilon(t, 10_000, mustPlan(t, circle(metro, 56_419)).AreaKm2(0), 0.001)
}

func TestJustInsideARimIsAConflict(t *testing.T) {
	// A degree of the equator is 111,319.491 m, and of a meridian there 110,574.389 m.
	for at, metres := range map[LngLat]float64{{1, 0}: 111_319.491, {0, 1}: 110_574.389} {
		wedge := polygon(at, LngLat{2*at.Lng + 0.1*at.Lat, 2*at.Lat + 0.1*at.Lng}, LngLat{2 * at.Lng, 2 * at.Lat})
		require.True(t, overlap(t, circle(LngLat{}, metres+0.01), wedge))
		require.False(t, overlap(t, circle(LngLat{}, metres-0.05), wedge))
	}
	for degrees := range 360 { // an inscribed polygon would miss most of these
		sin, cos := math.Sincos(float64(degrees) * math.Pi / 180)
		at := place(metro, 1000*cos, 1000*sin)
		require.True(t, overlap(t, circle(metro, vincentyM(metro, at)), circle(at, 0.01)))
	}
}

func TestRangesAreHalfOpen(t *testing.T) {
	base := circle(metro, 30)
	with := func(start, end int64, floorM, ceilingM float64) Volume {
		v := base
		v.Start, v.End, v.FloorM, v.CeilingM = start, end, floorM, ceilingM
		return v
	}
	require.True(t, overlap(t, base, with(10*hour+hour/2, 11*hour+hour/2, 100, 130)))
	require.True(t, overlap(t, base, with(11*hour-1, 12*hour, math.Nextafter(130, 0), 160)))
	require.False(t, overlap(t, base, with(11*hour, 12*hour, 100, 130)))
	require.False(t, overlap(t, base, with(10*hour, 11*hour, 130, 160)))

	p := mustPlan(t, base)
	later := p.Shift(hour)
	require.False(t, Overlap(p, 0, later, 0))
	require.True(t, OverlapInSpace(p, 0, later, 0))
	require.Equal(t, base, p.Volume(0))
	require.Equal(t, with(11*hour, 12*hour, 100, 130), later.Volume(0))
	require.True(t, p.Contains(metro, 100, 10*hour))
	require.False(t, p.Contains(metro, 130, 10*hour) || p.Contains(metro, 100, 11*hour))
}

func TestAreaIsUnboundedOnlyWhereAsked(t *testing.T) {
	v := circle(metro, 30)
	v.CeilingM, v.End = math.Inf(1), Forever
	area, err := NewArea(v)
	require.NoError(t, err)
	far, early, low := circle(metro, 1), circle(metro, 1), circle(metro, 1)
	far.FloorM, far.CeilingM, far.Start, far.End = 90_000, 91_000, lastTime-1, lastTime
	early.Start, early.End = 0, 10*hour
	low.FloorM, low.CeilingM = 0, 100
	p := mustPlan(t, far, early, low)
	require.True(t, Overlap(area, 0, p, 0))
	require.False(t, Overlap(area, 0, p, 1) || Overlap(area, 0, p, 2))
	_, end := area.Shift(hour).Span()
	require.Equal(t, Forever, end)
}

func TestSameAndNestedOutlinesOverlap(t *testing.T) {
	for _, origin := range awkwardPlaces {
		v := rectangle(origin, -10, -10, 10, 10)
		require.True(t, overlap(t, v, v))
		require.True(t, overlap(t, v, polygon(v.Polygon[:3]...)))
		require.True(t, overlap(t, v, rectangle(origin, -1, -1, 1, 1)))
		require.True(t, overlap(t, v, rectangle(origin, -50, -1, 50, 1)))
		require.False(t, overlap(t, v, rectangle(LngLat{math.Remainder(origin.Lng+180, 360), -origin.Lat}, -50, -50, 50, 50)))
	}
}

func TestPolesAndAntimeridianAsTyped(t *testing.T) {
	across := polygon(LngLat{179.9, 10}, LngLat{-179.9, 10}, LngLat{-179.9, 10.1}, LngLat{179.9, 10.1})
	require.True(t, overlap(t, across, circle(LngLat{-180, 10.05}, 1)))
	require.False(t, overlap(t, across, circle(LngLat{0, 10.05}, 1)))
	round := polygon(LngLat{0, 89}, LngLat{120, 89}, LngLat{-120, 89})
	wedge := polygon(LngLat{0, 89}, LngLat{20, 89}, LngLat{20, 90}, LngLat{0, 90})
	require.True(t, overlap(t, round, circle(LngLat{5, 90}, 1)))
	require.True(t, overlap(t, wedge, circle(LngLat{-170, 89.9999}, 12)))
	require.False(t, overlap(t, wedge, circle(LngLat{-170, 89.9999}, 11)))
}

// spiral is a band 1 m wide that winds round every 10 m, eight corners a turn.
func spiral(corners int, offsetM float64) Volume {
	out := make([]LngLat, corners)
	for k := range corners / 2 {
		sin, cos := math.Sincos(float64(k) * math.Pi / 4)
		r := 100 + offsetM + 10*float64(k)/8
		out[k], out[corners-1-k] = place(metro, r*cos, r*sin), place(metro, (r+1)*cos, (r+1)*sin)
	}
	return polygon(out...)
}

// comb has diagonal teeth 10 km long. Those of side 1 and -1 interlock, 14 cm apart.
func comb(corners int, side float64) Volume {
	at := func(x int, y float64) LngLat { return place(metro, float64(4*x)+y, y) }
	var out []LngLat
	for k := range corners - 2 {
		out = append(out, at(k, 250*side+5000-10_000*float64(k%2)))
	}
	return polygon(append(out, at(corners-3, 6000*side), at(0, 6000*side))...)
}

func TestTenThousandCorners(t *testing.T) {
	require.False(t, overlap(t, spiral(10_000, 0), spiral(10_000, 5)))
	require.False(t, overlap(t, spiral(10_000, 0), circle(metro, 50)))
	nudged := spiral(10_000, 5)
	nudged.Polygon[4999] = spiral(10_000, 0.5).Polygon[4999]
	require.True(t, overlap(t, spiral(10_000, 0), nudged))
	require.False(t, overlap(t, comb(9_999, 1), comb(9_999, -1)))

	nudged.Polygon[4000] = metro
	_, err := NewPlan([]Volume{nudged})
	require.ErrorContains(t, err, "crosses or touches itself")
}

func TestStaysWithinSeesTheMiddleOfAnOutline(t *testing.T) {
	ring := mustPlan(t, rectangle(metro, -8000, -8000, 8000, -7900), rectangle(metro, -8000, 7900, 8000, 8000),
		rectangle(metro, -8000, -8000, -7900, 8000), rectangle(metro, 7900, -8000, 8000, 8000))
	hazards := mustPlan(t, rectangle(metro, -8000, -8000, 8000, 8000), rectangle(metro, -8000, 3100, 8000, 12_800))
	require.False(t, StaysWithin(hazards, 0, ring, 5000))
	require.True(t, StaysWithin(hazards, 1, ring, 5000))
}
