// Package boxes joins ranges of longitude and latitude, and finds those that meet a given one.
package boxes

import (
	"math"

	"github.com/airpact/airpact/internal/rules/geo"
)

// Around returns a box that holds a plan's volumes in [from, to).
func Around(p *geo.Plan, from, to int) geo.Box {
	box := p.Box(from)
	for i := from + 1; i < to; i++ {
		box = Union(box, p.Box(i))
	}
	return box
}

// Union takes the narrower way round, since longitudes wrap.
func Union(a, b geo.Box) geo.Box {
	widthFrom := func(a, b geo.Box) uint32 {
		return uint32(min(max(uint64(a.Width), uint64(b.West-a.West)+uint64(b.Width)), math.MaxUint32))
	}
	box := geo.Box{West: a.West, Width: widthFrom(a, b), South: min(a.South, b.South), North: max(a.North, b.North)}
	if width := widthFrom(b, a); width < box.Width {
		box.West, box.Width = b.West, width
	}
	return box
}

// Rounded moves each side of a box outward, to a grid of 2^bits steps.
func Rounded(b geo.Box, bits uint) geo.Box {
	mask := uint32(1)<<bits - 1
	return geo.Box{
		West: b.West &^ mask, Width: uint32(min(uint64(b.West&mask)+uint64(b.Width), math.MaxUint32)) | mask,
		South: b.South &^ int32(mask), North: b.North | int32(mask),
	}
}
