package space

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// randomBounds are near each other, but for a few that lie at the ends of each range.
func randomBounds(r *rand.Rand, around uint32) (b bounds) {
	b.start = saturate(int64(around) + r.Int64N(1<<r.IntN(14)) - r.Int64N(1<<r.IntN(14)))
	b.end = saturate(int64(b.start) + r.Int64N(1<<[]int{4, 8, 8, 8, 11, 20, 33}[r.IntN(7)]))
	b.west, b.south = uint16(r.IntN(1<<cellBits)), uint16(r.IntN(1<<cellBits))
	b.east, b.north = b.west+uint16(r.IntN(1<<cellBits)), b.south+uint16(r.IntN(1<<cellBits))
	b.floorM = []int16{math.MinInt16, -700, 0, 29, 30, 31, 59, 60, 2000}[r.IntN(9)]
	b.ceilingM = []int16{b.floorM + 1, b.floorM + 30, b.floorM + 700, math.MaxInt16}[r.IntN(4)]
	return b
}

// Stored logs were judged at this price, whatever a cell looked like then.
func TestACellCountsByPeriodAndItsTagsHideNoItem(t *testing.T) {
	r, passedOver := rand.New(rand.NewPCG(1, 2)), 0
	for _, around := range []uint32{0, 1 << 21, 1_700_000_000, math.MaxUint32} {
		var c cell
		var room stock
		var items []item
		for step := range 3000 {
			if k := r.IntN(len(items) + 1); k < len(items) && r.IntN(4) < 1+2*(step/2000) {
				c.remove(&items[k], &room)
				items = slices.Delete(items, k, k+1)
			} else {
				items = append(items, item{bounds: randomBounds(r, around), handle: Handle(step + 1)})
				c.insert(&items[len(items)-1], &room)
			}
			if step%10 != 0 {
				continue
			}
			b, kept, met := randomBounds(r, around), 0, 0
			for _, it := range items {
				life := it.life()
				period := int64(it.start) >> periodBits(life)
				if period >= (int64(b.start)-1<<lifeBits(life))>>periodBits(life) && period <= int64(b.end)>>periodBits(life) {
					kept++
				}
				if it.meets(&b) {
					met++
				}
			}
			require.Equal(t, kept, c.population(&b))
			for _, some := range c.during(nil, &b) {
				for n := some.from; n < some.to; n++ {
					limit, p := c.limitOf(&b)|c.epochs[n].sides(b.end, b.start), &c.pages[n]
					for k, it := range p.items() {
						if !p.cover.within(limit) || meeting(p.tags(), limit)>>k&1 == 0 {
							passedOver++
						} else if it.meets(&b) {
							met--
						}
					}
				}
			}
			require.Zero(t, met)
		}
	}
	require.Greater(t, passedOver, 100_000)
}
