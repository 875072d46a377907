package geo

import (
	"cmp"
	"slices"
)

// leafBoxes is the most boxes that a boxTree tries one by one.
const leafBoxes = 8

// boxed is a value with its box.
type boxed[T any] struct {
	box   Box
	value T
}

// boxTree finds those of a fixed set of boxes that meet another. Its shape follows from its
// input alone, so every node visits them in one order. A nil tree is empty.
type boxTree[T any] struct {
	box    Box
	leaves []boxed[T]
	halves [2]*boxTree[T]
}

// newBoxTree reorders items, and keeps them.
func newBoxTree[T any](items []boxed[T]) *boxTree[T] {
	if len(items) == 0 {
		return nil
	}
	t := &boxTree[T]{box: items[0].box}
	for _, item := range items {
		t.box = t.box.Union(item.box)
	}
	if len(items) <= leafBoxes {
		t.leaves = items
		return t
	}
	wide := int64(t.box.Width) > int64(t.box.North)-int64(t.box.South)
	slices.SortStableFunc(items, func(a, b boxed[T]) int {
		if wide {
			return cmp.Compare(a.box.West-t.box.West, b.box.West-t.box.West)
		}
		return cmp.Compare(a.box.South, b.box.South)
	})
	t.halves = [2]*boxTree[T]{newBoxTree(items[:len(items)/2]), newBoxTree(items[len(items)/2:])}
	return t
}

// any reports whether a test holds for some value whose box meets box.
func (t *boxTree[T]) any(box Box, test func(T) bool) bool {
	if t == nil || !t.box.Meets(box) {
		return false
	}
	for _, item := range t.leaves {
		if item.box.Meets(box) && test(item.value) {
			return true
		}
	}
	return t.halves[0].any(box, test) || t.halves[1].any(box, test)
}
