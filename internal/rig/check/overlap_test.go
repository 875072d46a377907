package check

import (
	"math"
	"testing"

	"github.com/golang/geo/s1"
	"github.com/golang/geo/s2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	_ "github.com/airpact/airpact/internal/base/effort" // It fixes rapid's seed.
)

func outline(radiusM float64, numbers ...float64) solid {
	return newSolid(&volume{Outline: numbers, RadiusM: radiusM, CeilingM: 1, End: 1}, nil)
}

func meet(t require.TestingT, a, b solid) contact {
	var p, q probe
	p.aim(a)
	q.aim(b)
	require.Equal(t, p.meets(b, 0), q.meets(a, 0))
	if boxA, boxB := boxAround(a, span{}, span{}, 0), boxAround(b, span{}, span{}, 0); p.meets(b, 0) != apart {
		require.True(t, boxA.touches(&boxB))
	}
	return p.meets(b, 0)
}

func TestTheBand(t *testing.T) {
	const degreeEastM, degreeNorthM = 111319.4908, 110574.2727 // on the equator of WGS84
	rectangle := func(west, east float64) solid {
		return outline(0, west, -0.001, east, -0.001, east, 0.001, west, 0.001)
	}
	for gapM, want := range map[float64]contact{-0.015: overlapping, -0.005: unsure, 0: unsure, 0.045: unsure, 0.055: apart} {
		require.Equal(t, want, meet(t, rectangle(-0.01, 0), rectangle(gapM/degreeEastM, 0.01)), gapM)
		require.Equal(t, want, meet(t, outline(5000, 0, 0), rectangle((5000+gapM)/degreeEastM, 0.1)), gapM)
		require.Equal(t, want, meet(t, outline(300, 0, 0), outline(700, 0, (1000+gapM)/degreeNorthM)), gapM)
	}
	require.Equal(t, overlapping, meet(t, rectangle(0, 0.01), rectangle(0, 0.01)), "equal outlines")
	require.Equal(t, overlapping, meet(t, outline(0, 0, 89.99, 120, 89.99, -120, 89.99), outline(1, 0, 90)), "round the pole")
	require.Equal(t, overlapping, meet(t, rectangle(179.99, -179.99), outline(1, 180, 0)), "over the antimeridian")
}

func TestPolygonsAgreeWithS2(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lng, lat := rapid.Float64Range(-180, 180).Draw(t, "lng"), rapid.Float64Range(-80, 80).Draw(t, "lat")
		star := func(lng float64) (solid, *s2.Polyline, *s2.Loop) {
			var numbers []float64
			reaches := rapid.SliceOfN(rapid.Float64Range(0.0005, 0.01), 4, 9).Draw(t, "reaches")
			for i, reach := range reaches {
				sin, cos := math.Sincos(2 * math.Pi * float64(i) / float64(len(reaches)))
				numbers = append(numbers, lng+reach*cos, lat+reach*sin)
			}
			s := outline(0, numbers...)
			var ring s2.Polyline
			for _, p := range s.points {
				ring = append(ring, s2.Point{Vector: p})
			}
			closed := append(ring, ring[0]) //nolint:gocritic // ring stays open.
			return s, &closed, s2.LoopFromPoints(ring)
		}
		a, ringA, loopA := star(lng)
		b, ringB, loopB := star(lng + rapid.Float64Range(0, 0.015).Draw(t, "offset"))
		gap := s1.InfAngle()
		for _, pair := range [][2]*s2.Polyline{{ringA, ringB}, {ringB, ringA}} {
			for _, vertex := range *pair[0] {
				nearest, _ := pair[1].Project(vertex)
				gap = min(gap, nearest.Distance(vertex))
			}
		}
		if gap.Radians()*equatorM > 0.06 {
			require.Equal(t, map[bool]contact{true: overlapping, false: apart}[loopA.Intersects(loopB)], meet(t, a, b))
		}
	})
}

func TestWhatIsCalledFarIsApart(t *testing.T) {
	far, near := 0, 0
	rapid.Check(t, func(t *rapid.T) {
		lng, lat := rapid.Float64Range(-180, 180).Draw(t, "lng"), rapid.Float64Range(-80, 80).Draw(t, "lat")
		size := math.Pow(10, rapid.Float64Range(-7, 0).Draw(t, "size")) // in degrees
		shapes := func(lat float64) []solid {
			return []solid{outline(size*111_000, lng, lat), outline(0, lng, lat, lng+size/9, lat+size, lng-size/9, lat+size), outline(0, lng, lat, lng-size/9, lat-size, lng+size/9, lat-size)}
		}
		for step := range 60 {
			for _, a := range shapes(lat) {
				var p probe
				p.aim(a)
				for _, b := range shapes(lat + size*float64(step)/20) {
					if p.isFarFrom(&b) {
						far++
						require.Equal(t, apart, p.meetsOutline(b))
					} else {
						near++
					}
				}
			}
		}
	})
	require.Positive(t, min(far, near))
}
