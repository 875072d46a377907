package geo

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// threeRegions are a, b and c from west to east, with borders at 0 and 10 km.
func threeRegions(t require.TestingT) *Regions {
	strip := func(west float64) []LngLat { return rectangle(metro, west, -10_000, west+10_000, 10_000).Polygon }
	r, err := NewRegions([]Region{{"a", strip(-10_000)}, {"b", strip(0)}, {"none", nil}, {"c", strip(10_000)}})
	require.NoError(t, err)
	return r
}

// eastings is a flight through the given eastings, 100 µs from each to the next.
func eastings(xs ...float64) []Volume {
	var volumes []Volume
	for k := range len(xs) - 1 {
		v := rectangle(metro, min(xs[k], xs[k+1])-20, 0, max(xs[k], xs[k+1])+20, 40)
		v.Start, v.End = int64(k)*100, int64(k+1)*100
		volumes = append(volumes, v)
	}
	return volumes
}

func TestLegs(t *testing.T) {
	together := eastings(-3000, -1000, 2000, 4000, 5000)
	for i := range together {
		together[i].Start, together[i].End = 0, 400
	}
	shuffled := eastings(-2000, 0, 2000)
	shuffled[0], shuffled[1] = shuffled[1], shuffled[0]
	for name, test := range map[string]struct {
		volumes []Volume
		want    []Leg
	}{
		"one region":       {eastings(-5000, -4000, -3000), []Leg{{"a", 0, 200}}},
		"three regions":    {eastings(-2000, 0, 5000, 10_000, 12_000), []Leg{{"a", 0, 100}, {"b", 100, 300}, {"c", 300, 400}}},
		"out and back":     {eastings(-2000, 0, 2000, 0, -2000), []Leg{{"a", 0, 100}, {"b", 100, 300}, {"a", 300, 400}}},
		"along a border":   {eastings(-900, -60, -60, 70, 70, -60, -60, 70, 70, -60, -900), []Leg{{"a", 0, 1000}}},
		"in short steps":   {eastings(-100, -50, 0, 50, 100, 150, 200, 250), []Leg{{"a", 0, 200}, {"b", 200, 700}}},
		"lands just over":  {eastings(-900, -100, 50, 60), []Leg{{"a", 0, 200}, {"b", 200, 300}}},
		"last straddles":   {eastings(-5000, -3000, 1000), []Leg{{"a", 0, 150}, {"b", 150, 200}}},
		"first straddles":  {eastings(-1000, 3000, 5000), []Leg{{"a", 0, 50}, {"b", 50, 200}}},
		"only straddles":   {eastings(-3000, 1000), []Leg{{"a", 0, 50}, {"b", 50, 100}}},
		"leaves the metro": {eastings(18_000, 20_000, 22_000), []Leg{{"c", 0, 100}, {"", 100, 200}}},
		"one time for all": {together, []Leg{{"a", 0, 100}, {"b", 100, 400}}},
		"out of order":     {shuffled, []Leg{{"a", 0, 100}, {"b", 100, 200}}},
	} {
		require.Equal(t, test.want, threeRegions(t).Legs(mustPlan(t, test.volumes...)), name)
	}
}

func TestLegsCoverTheSpan(t *testing.T) {
	regions := threeRegions(t)
	forAll(t, 30, func(t *rapid.T, r *rand.Rand) {
		volumes := make([]Volume, 1+r.IntN(8))
		for i := range volumes {
			volumes[i] = anyOutline(r, nearby(r, metro, 12_000), 10+r.Float64()*4000)
			volumes[i].Start = r.Int64N(6)
			volumes[i].End = volumes[i].Start + 1 + r.Int64N(6)
		}
		p := mustPlan(t, volumes...)
		at, end := p.Span()
		previous := "no region has this id"
		for _, leg := range regions.Legs(p) {
			require.Equal(t, at, leg.Start)
			require.Greater(t, leg.End, leg.Start)
			require.NotEqual(t, previous, leg.Region)
			at, previous = leg.End, leg.Region
		}
		require.Equal(t, end, at)
	})
}

func TestRegions(t *testing.T) {
	r := threeRegions(t)
	p := mustPlan(t, eastings(-50, 10_050, 30_000, 31_000)...)
	touched := func(i int) (ordinals []int) {
		for k := range r.ids {
			if r.MayTouch(k, p, i, NewMeter(Forever)) {
				ordinals = append(ordinals, k)
			}
		}
		return ordinals
	}
	require.Equal(t, []int{0, 1, 3}, touched(0))
	require.Empty(t, touched(2))
	require.Equal(t, "b", r.At(place(metro, 5, 0)))
	require.NotEmpty(t, r.At(metro), "a border belongs to one side")
	require.Empty(t, r.At(LngLat{}))
	_, err := NewRegions([]Region{{"x", []LngLat{metro, metro, metro}}})
	require.ErrorContains(t, err, `regions["x"].polygon: has no area`)
}
