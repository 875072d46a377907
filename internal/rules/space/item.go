package space

import (
	"cmp"
	"math"
	"math/bits"

	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	cellBits = 15 // a cell is 2^15 local units wide, and an item reaches into the next
	tickBits = 20 // a tick is 2^20 µs, about a second
	bandBits = 8  // an item's band is kept in units of 2^8
)

// bounds is a box in four dimensions, rounded outward. Altitudes are half-open, so
// that stacked layers are not each other's candidates. The rest include their ends.
type bounds struct {
	start, end               uint32 // ticks since 1970
	west, east, south, north uint16 // local units from the cell's corner
	floorM, ceilingM         int16
}

// item is one stack of volumes, in half a cache line.
type item struct {
	bounds
	handle            Handle
	volume            uint16
	bandA, bandB      int8 // its geo.Band, in local units
	bandLow, bandHigh int16
}

func tick(us int64) uint32 { return uint32(max(0, min(us>>tickBits, math.MaxUint32))) }

// ranges returns bounds with only the times and altitudes set.
func ranges(e geo.Extent) bounds {
	return bounds{
		start: tick(e.Start), end: tick(max(e.Start+1, e.End) - 1),
		floorM:   int16(max(math.MinInt16, min(math.Floor(e.FloorM), math.MaxInt16-1))),
		ceilingM: int16(max(math.MinInt16+1, min(math.Ceil(e.CeilingM), math.MaxInt16))),
	}
}

func (b *bounds) meets(c *bounds) bool {
	// A difference is negative where they are apart. One branch is cheaper than eight.
	return (int64(c.end)-int64(b.start))|(int64(b.end)-int64(c.start))|
		(int64(c.east)-int64(b.west))|(int64(b.east)-int64(c.west))|
		(int64(c.north)-int64(b.south))|(int64(b.north)-int64(c.south))|
		(int64(c.ceilingM)-int64(b.floorM)-1)|(int64(b.ceilingM)-int64(c.floorM)-1) >= 0
}

// setBand stores a band whose steps are 2^-unitBits local units.
func (it *item) setBand(band geo.Band, unitBits uint) {
	fit := func(x int64) int16 { return int16(max(math.MinInt16, min(x>>(unitBits+bandBits), math.MaxInt16-1))) }
	it.bandA, it.bandB, it.bandLow, it.bandHigh = int8(band.A), int8(band.B), fit(band.Low), fit(band.High)+1
}

// bandMeets reports whether the item's band meets b, which meets its bounds.
func (it *item) bandMeets(b *bounds) bool {
	band := geo.Band{A: int64(it.bandA), B: int64(it.bandB), Low: int64(it.bandLow) << bandBits, High: int64(it.bandHigh) << bandBits}
	x, y := int64(it.west), int64(it.south) // the band's true corner is up to one unit further
	return band.Meets(int64(b.west)-x-1, int64(b.south)-y-1, int64(b.east)-x+1, int64(b.north)-y+1)
}

// lives is how many classes items fall into by length of life.
const lives = 6

// lifeBits bounds a class: its items last under 2^lifeBits ticks. That is 4.5
// minutes, 36 minutes, 4.8 hours, 38 hours, 13 days, and any time.
func lifeBits(life int) int {
	if life == lives-1 {
		return 32
	}
	return 8 + 3*life
}

func (it *item) life() int { return min(lives-1, max(0, bits.Len32(it.end-it.start)-6)/3) }

// A period is a quarter of the longest life in a class. A search pays for the items that start in some periods.
func periodBits(life int) int { return 6 + 3*life }

// periodsDuring returns the first and the last period in which an item of a class may start, if it lives at b's time.
func periodsDuring(life int, b *bounds) (first, last uint32) {
	return saturate(int64(b.start)-1<<lifeBits(life)) >> periodBits(life), b.end >> periodBits(life)
}

// epoch is a class, and under it eight periods in a row. A page's items all start in one.
type epoch uint32

const epochPeriodBits, epochLifeShift = 3, 28

func epochOf(life int, period uint32) epoch {
	return epoch(life)<<epochLifeShift | epoch(period>>epochPeriodBits)
}

func (e epoch) life() int { return int(e >> epochLifeShift) }

func (e epoch) firstPeriod() uint32 { return uint32(e) % (1 << epochLifeShift) << epochPeriodBits }

func (it *item) epoch() epoch {
	life := it.life()
	return epochOf(life, it.start>>periodBits(life))
}

// key orders the items of an epoch in a cell: by place, in Z order, and then by floor. No two have the same.
type key struct {
	place  uint32
	handle Handle
	volume uint16
}

func (k key) compare(l key) int {
	if a, b := uint64(k.place)<<32|uint64(k.handle), uint64(l.place)<<32|uint64(l.handle); a != b {
		return cmp.Compare(a, b)
	}
	return int(k.volume) - int(l.volume)
}

func (it *item) key() key {
	spread := func(local uint16) uint32 {
		x := uint32(local >> (cellBits - 8))
		x = (x | x<<4) & 0x0f0f
		x = (x | x<<2) & 0x3333
		return (x | x<<1) & 0x5555
	}
	return key{spread(it.west)<<17 | spread(it.south)<<16 | uint32(uint16(it.floorM)), it.handle, it.volume}
}
