package boxes

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	_ "github.com/airpact/airpact/internal/base/effort" // It fixes rapid's seed.
	"github.com/airpact/airpact/internal/rules/geo"
)

// draw crowds boxes round the places where longitudes wrap or change sign.
func draw(rng *rand.Rand) geo.Box {
	size := uint32(1) << (10 + rng.IntN(20))
	south := rng.Int32N(int32(size)) - int32(size/2)
	box := geo.Box{West: rng.Uint32N(2)<<31 + rng.Uint32N(size) - size/2, Width: rng.Uint32N(size), South: south, North: south + rng.Int32N(int32(size))}
	if rng.IntN(20) == 0 {
		box.Width = math.MaxUint32 - box.Width*rng.Uint32N(2)
	}
	return box
}

func TestASearchFindsWhatAScanWould(t *testing.T) {
	rapid.Check(t, func(rt *rapid.T) {
		rng, held := rand.New(rand.NewPCG(rapid.Uint64().Draw(rt, "seed"), 0)), map[int]geo.Box{}
		var x Index[int]
		for range 200 {
			value := rng.IntN(50)
			if box, ok := held[value]; ok {
				x.Remove(box, value)
				delete(held, value)
			} else {
				held[value] = draw(rng)
				x.Insert(held[value], value)
			}
			sought, want, got := draw(rng), map[int]geo.Box{}, map[int]geo.Box{}
			for value, box := range held {
				if box.Meets(sought) {
					want[value] = box
				}
			}
			x.Search(sought, func(box geo.Box, value int) { got[value] = box })
			require.Equal(rt, want, got)
		}
		for value, box := range held {
			x.Remove(box, value)
		}
		require.Empty(rt, x.boxes)
	})
}
