package geo

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/golang/geo/s2"
	"github.com/stretchr/testify/require"
)

// The oracle shares no arithmetic with the package: it is S2, edge by edge, and
// Vincenty's formula.

func s2Point(p LngLat) s2.Point { return s2.PointFromLatLng(s2.LatLngFromDegrees(p.Lat, p.Lng)) }

func fromS2(p s2.Point) LngLat {
	at := s2.LatLngFromPoint(p)
	return LngLat{max(-180, min(180, at.Lng.Degrees())), max(-90, min(90, at.Lat.Degrees()))}
}

func s2Loop(polygon []LngLat) *s2.Loop {
	points := make([]s2.Point, len(polygon))
	for k, at := range polygon {
		points[k] = s2Point(at)
	}
	loop := s2.LoopFromPoints(points)
	loop.Normalize()
	return loop
}

func vincentyM(p, q LngLat) float64 {
	const a, f = 6378137.0, 1 / 298.257223563
	const b = a * (1 - f)
	sinU1, cosU1 := math.Sincos(math.Atan((1 - f) * math.Tan(p.Lat*math.Pi/180)))
	sinU2, cosU2 := math.Sincos(math.Atan((1 - f) * math.Tan(q.Lat*math.Pi/180)))
	l := (q.Lng - p.Lng) * math.Pi / 180
	lambda := l
	var sinS, cosS, sigma, cos2A, cos2M float64
	for range 8 {
		sinL, cosL := math.Sincos(lambda)
		sinS, cosS = math.Hypot(cosU2*sinL, cosU1*sinU2-sinU1*cosU2*cosL), sinU1*sinU2+cosU1*cosU2*cosL
		if sinS == 0 {
			return 0
		}
		sigma = math.Atan2(sinS, cosS)
		sinA := cosU1 * cosU2 * sinL / sinS
		cos2A, cos2M = 1-sinA*sinA, 0
		if cos2A > 1e-12 {
			cos2M = cosS - 2*sinU1*sinU2/cos2A
		}
		c := f / 16 * cos2A * (4 + f*(4-3*cos2A))
		lambda = l + (1-c)*f*sinA*(sigma+c*sinS*(cos2M+c*cosS*(2*cos2M*cos2M-1)))
	}
	u2 := cos2A * (a*a - b*b) / (b * b)
	bigA := 1 + u2/16384*(4096+u2*(-768+u2*(320-175*u2)))
	bigB := u2 / 1024 * (256 + u2*(-128+u2*(74-47*u2)))
	delta := bigB * sinS * (cos2M + bigB/4*(cosS*(2*cos2M*cos2M-1)-bigB/6*cos2M*(4*sinS*sinS-3)*(4*cos2M*cos2M-3)))
	return b * bigA * (sigma - delta)
}

// oracleBorderM is the distance from p to a polygon's border, by ternary search.
func oracleBorderM(polygon []LngLat, p LngLat) float64 {
	sphere := func(k int) float64 {
		return s2.DistanceFromSegment(s2Point(p), s2Point(polygon[k]), s2Point(polygon[(k+1)%len(polygon)])).Radians()
	}
	least, best := math.Inf(1), math.Inf(1)
	for k := range polygon {
		least = min(least, sphere(k))
	}
	for k := range polygon {
		if sphere(k) > least*1.02 {
			continue
		}
		a, b := s2Point(polygon[k]), s2Point(polygon[(k+1)%len(polygon)])
		at := func(t float64) float64 { return vincentyM(p, fromS2(s2.Interpolate(t, a, b))) }
		low, high := 0.0, 1.0
		for range 60 {
			if third := (high - low) / 3; at(low+third) < at(high-third) {
				high -= third
			} else {
				low += third
			}
		}
		best = min(best, at(low))
	}
	return best
}

// oracleGapM is the distance from a position to an outline, zero inside.
func oracleGapM(v Volume, p LngLat) float64 {
	switch {
	case v.Polygon == nil:
		return max(0, vincentyM(v.Center, p)-v.RadiusM)
	case s2Loop(v.Polygon).ContainsPoint(s2Point(p)):
		return 0
	}
	return oracleBorderM(v.Polygon, p)
}

// oracleCross reports whether edges of a and b cross, skipping those that share a vertex.
func oracleCross(a, b []LngLat) bool {
	first, second := s2Loop(a), s2Loop(b)
	for i := range a {
		for j := range b {
			if s2.CrossingSign(first.Vertex(i), first.Vertex(i+1), second.Vertex(j), second.Vertex(j+1)) == s2.Cross {
				return true
			}
		}
	}
	return false
}

func oraclePolygonsOverlap(a, b []LngLat) bool {
	return oracleCross(a, b) || s2Loop(a).ContainsPoint(s2Point(b[0])) || s2Loop(b).ContainsPoint(s2Point(a[0]))
}

// place maps metres on a plane to positions round an origin, keeping lines straight.
func place(origin LngLat, x, y float64) LngLat {
	o := s2Point(origin)
	sin, cos := math.Sincos(origin.Lng * math.Pi / 180)
	east := s2.PointFromCoords(-sin, cos, 0)
	return fromS2(s2.Point{Vector: o.Mul(6371000).Add(east.Mul(x)).Add(o.Cross(east.Vector).Mul(y)).Normalize()})
}

// awkwardPlaces are the poles, the antimeridian, and where the sweep changes face.
var awkwardPlaces = []LngLat{
	{0, 90}, {77, -90}, {120, 89.999}, {-30, -89.9}, {180, 0}, {-180, 65}, {179.9999, -40},
	{0, 0}, {45, 35.26438968}, {-135, -35.26438968}, {-93.2, 44.9},
}

func anyPlace(r *rand.Rand) LngLat {
	if r.IntN(3) > 0 {
		return awkwardPlaces[r.IntN(len(awkwardPlaces))]
	}
	return LngLat{r.Float64()*360 - 180, r.Float64()*180 - 90}
}

// anySizeM is from 1 m to 200 km, evenly in its logarithm.
func anySizeM(r *rand.Rand) float64 { return math.Pow(200_000, r.Float64()) }

// star is a simple polygon, usually concave, of either winding.
func star(r *rand.Rand, center LngLat, sizeM float64) []LngLat {
	polygon := make([]LngLat, 4+r.IntN([]int{3, 20, 120}[r.IntN(3)]))
	turn := r.Float64() * 7
	for k := range polygon {
		sin, cos := math.Sincos(turn + (float64(k)+0.8*r.Float64())*2*math.Pi/float64(len(polygon)))
		reach := sizeM * (0.1 + 0.9*r.Float64())
		polygon[k] = place(center, reach*cos, reach*sin)
	}
	if r.IntN(2) == 0 {
		slices.Reverse(polygon)
	}
	return polygon
}

func nearby(r *rand.Rand, origin LngLat, sizeM float64) LngLat {
	return place(origin, (2*r.Float64()-1)*sizeM, (2*r.Float64()-1)*sizeM)
}

const hour = 3600_000_000

func polygon(positions ...LngLat) Volume {
	return Volume{Polygon: positions, FloorM: 100, CeilingM: 130, Start: 10 * hour, End: 11 * hour}
}

func circle(center LngLat, radiusM float64) Volume {
	v := polygon()
	v.Center, v.RadiusM = center, radiusM
	return v
}

func rectangle(origin LngLat, west, south, east, north float64) Volume {
	return polygon(place(origin, west, south), place(origin, east, south), place(origin, east, north), place(origin, west, north))
}

func mustPlan(t require.TestingT, volumes ...Volume) *Plan {
	p, err := NewPlan(volumes)
	require.NoError(t, err)
	return p
}

// overlap also checks that the order makes no difference.
func overlap(t *testing.T, v, w Volume) bool {
	a, b := mustPlan(t, v), mustPlan(t, w)
	require.Equal(t, Overlap(a, 0, b, 0), Overlap(b, 0, a, 0))
	return Overlap(a, 0, b, 0)
}
