package feed

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestTheSievePassesEveryChangeThatMatchesAndFewOthers(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for _, middle := range []geo.LngLat{{Lng: -97, Lat: 38}, {}, {Lng: 180, Lat: -16}, {Lat: 89.45}} {
		circle := func(mostM float64) *geo.Plan {
			at := geo.LngLat{Lng: math.Remainder(middle.Lng+rng.Float64()-0.5, 360), Lat: middle.Lat + rng.Float64() - 0.5}
			area, err := geo.NewArea(geo.Volume{Center: at, RadiusM: math.Pow(mostM, rng.Float64()), CeilingM: 1, End: 1})
			require.NoError(t, err)
			return area
		}
		m, matched, passed := newMatcher(), 0, 0
		const edits, tries = 400, 50
		for range edits {
			id := fmt.Sprint(rng.IntN(40))
			m.remove(id)
			m.add(id, circle(3000))
			for range tries {
				change := newRecord(index.Change{Old: &index.Entry{Plan: circle(300)}, New: &index.Entry{Plan: circle(8000)}})
				if found := m.match([]*record{change})[0]; len(found.put)+len(found.removed) > 0 {
					require.True(t, change.near(m), "near %v", middle)
					matched++
				} else if change.near(m) {
					passed++
				}
			}
		}
		require.Greater(t, matched, 100)
		if middle.Lat < 80 { // Beside a pole, cells are so narrow that any area has too many.
			require.Less(t, passed, edits*tries/4)
		}
	}
}
