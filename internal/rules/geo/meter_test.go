package geo

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// drawOutline returns a circle or a star within about size degrees of a place.
func drawOutline(r *rand.Rand, at LngLat, size float64) Volume {
	at = LngLat{at.Lng + size*r.NormFloat64(), at.Lat + size*r.NormFloat64()}
	v := Volume{Center: at, RadiusM: 0.01 + size*1e5*r.Float64(), CeilingM: 1, End: 1}
	corners := []int{0, 3, 4, 6, 60}[r.IntN(5)]
	for k := range corners {
		sin, cos := math.Sincos(2 * math.Pi * (float64(k) + 0.4*r.Float64()) / float64(corners))
		reach := size * (0.3 + r.Float64())
		v.Polygon, v.RadiusM = append(v.Polygon, LngLat{at.Lng + reach*cos, at.Lat + reach*sin}), 0
	}
	return v
}

func TestAMetersShortCutsGiveTheExactAnswer(t *testing.T) {
	r, deep := rand.New(rand.NewPCG(15, 1)), 0
	for range 20_000 {
		at, size := LngLat{358*r.Float64() - 179, 160*r.Float64() - 80}, 1e-5*math.Pow(5000, r.Float64())
		p := mustPlan(t, drawOutline(r, at, size), drawOutline(r, at, size))
		if deeplyOverlap(p, 0, p, 1) {
			require.True(t, OutlinesOverlap(p, 0, p, 1))
			deep++
		}
		require.Equal(t, OutlinesOverlap(p, 0, p, 1), NewMeter(math.MaxInt64).RecallOverlap(p, 0, p, 1))
	}
	require.Greater(t, deep, 200)
}

func TestCirclesWithOneBoxPlainlyOverlapOnlyIfTheyDo(t *testing.T) {
	pad := mustPlan(t, circle(metro, 1), circle(metro, 1))
	require.True(t, deeplyOverlap(pad, 0, pad, 1))
	// Every longitude is in the box of a circle this near the pole.
	polar := mustPlan(t, circle(LngLat{0, 89.999}, 90), circle(LngLat{180, 89.999}, 90))
	require.Equal(t, polar.Box(0), polar.Box(1))
	require.False(t, OutlinesOverlap(polar, 0, polar, 1))
	require.False(t, deeplyOverlap(polar, 0, polar, 1))
}

func TestStacksOverlapAsTheirVolumesDo(t *testing.T) {
	r := rand.New(rand.NewPCG(15, 2))
	draw := func() *Plan {
		volumes := slices.Repeat([]Volume{drawOutline(r, LngLat{}, 1e-3)}, stackedPlan)
		for i := range volumes {
			v := &volumes[i]
			v.Start, v.FloorM = r.Int64N(100), float64(r.IntN(40))
			v.End, v.CeilingM = v.Start+1+r.Int64N(9), v.FloorM+1
		}
		return mustPlan(t, volumes...).Shift(r.Int64N(50))
	}
	for range 500 {
		a, b, want := draw(), draw(), Always
		require.Len(t, a.Stack(3), stackedPlan)
		for i := range a.Len() {
			for j := range b.Len() {
				if Overlap(a, i, b, j) {
					want = max(want, min(a.Extent(i).End, b.Extent(j).End))
				}
			}
		}
		until, overlap := NewMeter(math.MaxInt64).StacksOverlap(a, 0, b, 0)
		require.Equal(t, want > Always, overlap)
		require.True(t, !overlap || until == want)
	}
}
