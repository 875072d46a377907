// Package boxes finds, among many ranges of longitude and latitude, those that meet a given one.
package boxes

import (
	"math"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// Rounded moves each side of a box outward, to a grid of 2^bits steps.
func Rounded(b geo.Box, bits uint) geo.Box {
	mask := uint32(1)<<bits - 1
	return geo.Box{
		West: b.West &^ mask, Width: uint32(min(uint64(b.West&mask)+uint64(b.Width), math.MaxUint32)) | mask,
		South: b.South &^ int32(mask), North: b.North | int32(mask),
	}
}

// grains are the grids that boxes are rounded to at each level: 39, 10 and 2.4 km.
var grains = [...]uint{22, 20, 18}

// Index holds values, each with a box. Boxes that round to the same one share a
// branch, so nothing is ever balanced. The zero value is empty and ready.
type Index[T comparable] struct {
	// boxes is beside branches or, below the last grain, beside values.
	boxes    []geo.Box
	branches []Index[T]
	values   []T
}

// Insert adds a value.
func (x *Index[T]) Insert(box geo.Box, value T) {
	for _, bits := range grains {
		rounded := Rounded(box, bits)
		i := slices.Index(x.boxes, rounded)
		if i < 0 {
			i, x.boxes, x.branches = len(x.boxes), append(x.boxes, rounded), append(x.branches, Index[T]{})
		}
		x = &x.branches[i]
	}
	x.boxes, x.values = append(x.boxes, box), append(x.values, value)
}

// Remove takes out what Insert added.
func (x *Index[T]) Remove(box geo.Box, value T) { x.remove(grains[:], box, value) }

func (x *Index[T]) remove(grains []uint, box geo.Box, value T) {
	if len(grains) == 0 {
		i := slices.Index(x.values, value)
		x.boxes, x.values = slices.Delete(x.boxes, i, i+1), slices.Delete(x.values, i, i+1)
		return
	}
	i := slices.Index(x.boxes, Rounded(box, grains[0]))
	x.branches[i].remove(grains[1:], box, value)
	if len(x.branches[i].boxes) == 0 {
		x.boxes, x.branches = slices.Delete(x.boxes, i, i+1), slices.Delete(x.branches, i, i+1)
	}
}

// Search visits each value whose box meets the given one. visit must not change the index.
func (x *Index[T]) Search(box geo.Box, visit func(geo.Box, T)) {
	x.While(box, func(b geo.Box, value T) bool {
		visit(b, value)
		return true
	})
}

// While is Search until visit returns false, and then returns false too.
func (x *Index[T]) While(box geo.Box, visit func(geo.Box, T) bool) bool {
	for i, b := range x.boxes {
		switch {
		case !b.Meets(box):
		case len(x.values) > 0 && !visit(b, x.values[i]), len(x.values) == 0 && !x.branches[i].While(box, visit):
			return false
		}
	}
	return true
}
