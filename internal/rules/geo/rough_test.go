package geo

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// A wrong shortcut would show where two outlines only just meet or only just miss,
// so each pair is moved together until they touch, and tried at every step.
func TestRoughAgreesWithOverlap(t *testing.T) {
	forAll(t, 20, func(t *rapid.T, r *rand.Rand) {
		draw := func(seed uint64, at LngLat, sizeM float64) Volume {
			r := rand.New(rand.NewPCG(seed, 0))
			if r.IntN(2) == 0 {
				return anyOutline(r, at, sizeM)
			}
			sin, cos := math.Sincos(r.Float64() * math.Pi)
			x, y := sizeM*0.7, sizeM*0.7*(0.02+0.98*r.Float64())
			corner := func(x, y float64) LngLat { return place(at, x*cos-y*sin, x*sin+y*cos) }
			return polygon(corner(x, y), corner(-x, y), corner(-x, -y), corner(x, -y))
		}
		origin, sizeM, otherM, seed := anyPlace(r), 5*math.Pow(600, r.Float64()), 5*math.Pow(600, r.Float64()), r.Uint64()
		area, err := NewArea(draw(r.Uint64(), origin, sizeM))
		require.NoError(t, err)
		rough := NewRough(area)
		sin, cos := math.Sincos(r.Float64() * 2 * math.Pi)
		for near, far := 0.0, 2*(sizeM+otherM); far-near > 0.01; {
			metres := (near + far) / 2
			p := mustPlan(t, draw(seed, place(origin, metres*cos, metres*sin), otherM))
			want := Overlap(area, 0, p, 0)
			require.Equal(t, want, rough.Overlaps(p, 0))
			if want {
				near = metres
			} else {
				far = metres
			}
		}
	})
}

func TestRoughIsNotMisledByAVolumeAcrossTheAntimeridian(t *testing.T) {
	area, err := NewArea(circle(LngLat{}, 500))
	require.NoError(t, err)
	rough := NewRough(area)
	require.False(t, rough.Overlaps(mustPlan(t, rectangle(LngLat{Lng: 180}, -100, -100, 100, 100)), 0))
}
