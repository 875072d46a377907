package geo

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/golang/geo/s2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/airpact/airpact/internal/base/effort"
)

// forAll runs a property on 100 seeds, rounds times each. rapid reports the seed.
func forAll(t *testing.T, rounds int, property func(*rapid.T, *rand.Rand)) {
	t.Parallel()
	if effort.Long() {
		rounds *= 50
	}
	rapid.Check(t, func(t *rapid.T) {
		r := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), rapid.Uint64().Draw(t, "stream")))
		for range rounds {
			property(t, r)
		}
	})
}

func TestSincos(t *testing.T) {
	for degrees := -180.0; degrees <= 180; degrees += 0.0137 {
		sin, cos := sincos(degrees)
		require.InDelta(t, math.Sin(degrees*math.Pi/180), sin, 3e-14)
		require.InDelta(t, math.Cos(degrees*math.Pi/180), cos, 3e-14)
	}
	require.Equal(t, LngLat{180, 12}.point(), LngLat{-180, 12}.point())
	require.Equal(t, LngLat{33, 90}.point(), LngLat{-71, 90}.point())
}

func TestSideIsExact(t *testing.T) {
	forAll(t, 100, func(t *rapid.T, r *rand.Rand) {
		origin := anyPlace(r)
		a, b := origin.point(), nearby(r, origin, anySizeM(r)).point()
		c := a.plus(b.minus(a).times(float64(r.IntN(3)))).plus(vec{float64(r.IntN(3) - 1), float64(r.IntN(2)), 0})
		if r.IntN(2) == 0 {
			c = a.plus(b.minus(a).times(r.Float64())).point()
		}
		if max(math.Abs(c.x), math.Abs(c.y), math.Abs(c.z)) > unit {
			return
		}
		det := new(big.Int)
		for _, f := range [][3]float64{
			{a.x, b.y, c.z}, {-a.x, b.z, c.y}, {b.x, c.y, a.z}, {-b.x, c.z, a.y}, {c.x, a.y, b.z}, {-c.x, a.z, b.y},
		} {
			term := big.NewInt(int64(f[0]))
			det.Add(det, term.Mul(term.Mul(term, big.NewInt(int64(f[1]))), big.NewInt(int64(f[2]))))
		}
		require.Equal(t, det.Sign(), side(a, b, c))
	})
}

func TestGeodesicMatchesVincenty(t *testing.T) {
	forAll(t, 100, func(t *rapid.T, r *rand.Rand) {
		p := anyPlace(r)
		q := nearby(r, p, 1.8*anySizeM(r))
		require.InDelta(t, vincentyM(p, q), geodesicM(surface(p.point()), surface(q.point())), 0.001)
	})
}

func TestPolygonsMatchS2(t *testing.T) {
	forAll(t, 30, func(t *rapid.T, r *rand.Rand) {
		origin, sizeM := anyPlace(r), 3*anySizeM(r)
		v, w := star(r, origin, sizeM), star(r, nearby(r, origin, 1.3*sizeM), sizeM*(0.05+r.Float64()))
		p := mustPlan(t, polygon(v...), polygon(w...))
		want := oraclePolygonsOverlap(v, w)
		require.Equal(t, want, Overlap(p, 0, p, 1))
		require.Equal(t, want, Overlap(p, 1, p, 0))
		require.Equal(t, oracleCross(v, w), sweep(p.outline(0, new(room)).ring, p.outline(1, new(room)).ring) >= 0)
		require.InEpsilon(t, s2Loop(v).Area()*6371*6371, p.AreaKm2(0), 0.01)
	})
}

func anyOutline(r *rand.Rand, center LngLat, sizeM float64) Volume {
	if r.IntN(4) == 0 {
		return circle(center, sizeM)
	}
	return polygon(star(r, center, sizeM)...)
}

func TestRimIsTrueToTheCentimetre(t *testing.T) {
	forAll(t, 20, func(t *rapid.T, r *rand.Rand) {
		origin, sizeM := anyPlace(r), anySizeM(r)
		v, center := anyOutline(r, origin, sizeM), nearby(r, origin, 1.5*sizeM)
		gapM := oracleGapM(v, center)
		require.Equal(t, gapM < rimM, mustPlan(t, v).Contains(center, 100, 10*hour))
		if gapM < 0.1 || gapM > MaxRadiusM-1 {
			return
		}
		p := mustPlan(t, v, circle(center, gapM+0.01), circle(center, gapM-0.05))
		require.True(t, Overlap(p, 0, p, 1) && Overlap(p, 1, p, 0))
		require.False(t, Overlap(p, 0, p, 2) || Overlap(p, 2, p, 0))
	})
}

// A spike's tip is put 1 cm inside an edge, and then 5 cm outside it.
func TestEdgeIsTrueToTheCentimetre(t *testing.T) {
	forAll(t, 30, func(t *rapid.T, r *rand.Rand) {
		origin, sizeM := anyPlace(r), 2*anySizeM(r)
		sin, cos := math.Sincos(r.Float64() * 7)
		at := func(x, y float64) LngLat { return place(origin, x*cos-y*sin, x*sin+y*cos) }
		tip := sizeM * (1.8*r.Float64() - 0.9)
		spike := func(y float64) Volume { return polygon(at(tip, y), at(tip+sizeM, sizeM), at(tip, sizeM)) }
		p := mustPlan(t, polygon(at(-sizeM, 0), at(sizeM, 0), at(0, -sizeM)), spike(-0.01), spike(0.05))
		require.True(t, Overlap(p, 0, p, 1))
		require.False(t, Overlap(p, 0, p, 2))
	})
}

func TestOutlinesWithinMatchesOracle(t *testing.T) {
	forAll(t, 2, func(t *rapid.T, r *rand.Rand) {
		origin, sizeM := anyPlace(r), anySizeM(r)/2
		v, w := anyOutline(r, origin, sizeM), rectangle(place(origin, 3*sizeM, sizeM), -sizeM, -sizeM, sizeM, sizeM)
		gapM := math.Inf(1)
		for _, at := range w.Polygon {
			gapM = min(gapM, oracleGapM(v, at))
		}
		for _, at := range v.Polygon {
			gapM = min(gapM, oracleGapM(w, at))
		}
		if v.Polygon == nil {
			gapM = oracleGapM(w, v.Center) - v.RadiusM
		}
		p := mustPlan(t, v, w)
		require.True(t, outlinesWithin(p, 0, p, 1, gapM+0.01) && outlinesWithin(p, 1, p, 0, gapM+0.01))
		require.False(t, outlinesWithin(p, 0, p, 1, gapM-0.01) || outlinesWithin(p, 1, p, 0, gapM-0.01))
	})
}

func TestBoxHoldsTheWholeBorder(t *testing.T) {
	forAll(t, 20, func(t *rapid.T, r *rand.Rand) {
		v := star(r, anyPlace(r), 3.5*anySizeM(r))
		box := mustPlan(t, polygon(v...)).Box(0)
		for k := range min(len(v), 10) {
			at := fromS2(s2.Interpolate(r.Float64(), s2Point(v[k]), s2Point(v[(k+1)%len(v)])))
			require.True(t, box.Meets(boxAround([]LngLat{at})))
			beyond := nearby(r, at, anySizeM(r))
			require.True(t, box.Grown(vincentyM(at, beyond)).Meets(boxAround([]LngLat{beyond})))
		}
	})
}

func TestSelfCrossingMatchesS2(t *testing.T) {
	forAll(t, 30, func(t *rapid.T, r *rand.Rand) {
		origin, sizeM := anyPlace(r), 10+anySizeM(r)
		v := star(r, origin, sizeM)
		k := r.IntN(len(v))
		v[k] = nearby(r, v[k], sizeM*r.Float64()*r.Float64())
		_, err := NewPlan([]Volume{polygon(v...)})
		require.Equal(t, oracleCross(v, v), err != nil, "%v", err)
	})
}

// On a small grid, corners fall on edges and edges along each other all the time.
// The plain test of every pair, in integers, is the oracle.
func TestDegenerateRingsMatchBruteForce(t *testing.T) {
	type cell struct{ x, y int }
	turn := func(a, b, c cell) int { return (b.x-a.x)*(c.y-a.y) - (b.y-a.y)*(c.x-a.x) }
	on := func(a, b, c cell) bool { return turn(a, b, c) == 0 && (a.x-c.x)*(b.x-c.x)+(a.y-c.y)*(b.y-c.y) <= 0 }
	touch := func(v, w []cell, same bool) bool {
		for i := range v {
			for j := range w {
				a, b, c, d := v[i], v[(i+1)%len(v)], w[j], w[(j+1)%len(w)]
				if same && (i == j || (i+1)%len(v) == j || (j+1)%len(v) == i) {
					continue
				}
				if on(a, b, c) || on(a, b, d) || on(c, d, a) || on(c, d, b) ||
					(turn(a, b, c)*turn(a, b, d) < 0 && turn(c, d, a)*turn(c, d, b) < 0) {
					return true
				}
			}
		}
		return false
	}
	forAll(t, 500, func(t *rapid.T, r *rand.Rand) {
		face, sign := r.IntN(3), float64(2*r.IntN(2)-1)
		var cells [2][]cell
		var rings [2][]vec
		simple := true
		for n := range 2 {
			for size := 4 + r.IntN(3); len(cells[n]) < size; {
				c := cell{r.IntN(5) + 3*n, r.IntN(5)}
				if len(cells[n]) == 0 || (c != cells[n][len(cells[n])-1] && c != cells[n][0]) {
					xyz := slices.Repeat([]float64{float64(c.x << 20), float64(c.y << 20), sign * unit}, 2)[face:]
					cells[n], rings[n] = append(cells[n], c), append(rings[n], vec{xyz[0], xyz[1], xyz[2]})
				}
			}
			want := touch(cells[n], cells[n], true)
			if want != (sweep(rings[n], nil) >= 0) || want != (selfTouch(rings[n]) >= 0) {
				t.Fatalf("%v: touches itself: want %v", cells[n], want)
			}
			simple = simple && !want
		}
		if want := touch(cells[0], cells[1], false); simple {
			require.Equal(t, want, sweep(rings[0], rings[1]) >= 0, "%v", cells)
			require.Equal(t, want, (&outline{ring: rings[0]}).borderTouches(rings[1]), "%v", cells)
		}
	})
}

// A circle is within d of a smaller one exactly when its far rim is.
func TestStaysWithinMatchesCircles(t *testing.T) {
	forAll(t, 3, func(t *rapid.T, r *rand.Rand) {
		origin := anyPlace(r)
		center, radiusM := nearby(r, origin, 3000), 200+r.Float64()*5000
		hazard, flight := mustPlan(t, circle(center, radiusM)), mustPlan(t, circle(origin, 100))
		furthestM := vincentyM(origin, center) + radiusM - 100
		require.True(t, StaysWithin(hazard, 0, flight, furthestM))
		require.False(t, StaysWithin(hazard, 0, flight, furthestM/1.031))
	})
}

func TestBandHoldsTheWholeBorder(t *testing.T) {
	forAll(t, 100, func(t *rapid.T, r *rand.Rand) {
		origin, sizeM := anyPlace(r), 10+anySizeM(r)
		far := nearby(r, origin, sizeM)
		p, err := NewPlan([]Volume{polygon(origin, far, nearby(r, far, sizeM/1000))})
		if err != nil {
			return // too thin
		}
		at := fromS2(s2.Interpolate(r.Float64(), s2Point(origin), s2Point(far)))
		band, x, y := p.Band(0), int64(uint32(steps(at.Lng))-p.Box(0).West), steps(at.Lat)-int64(p.Box(0).South)
		require.True(t, band.Meets(x, y, x, y))
	})
}
