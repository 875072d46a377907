// Package space finds the volumes that may overlap a given one.
//
// The index is a stack of grids over longitude and latitude, each with cells four
// times as wide as the last. A volume is stored once: in the finest grid whose
// cells are as large as it is, in the cell of its south-west corner. So a huge
// shape costs one item, and stays out of the way of small ones.
//
// A cell keeps its items in pages, ordered by length of life, then start, then
// place. A search of a busy hub therefore reads only the pages of its own few
// minutes, and a weeks-long volume does not widen any short one's page.
//
// The index only proposes candidates. Its shape depends on the order of past
// changes, so no verdict may depend on their number or order.
package space

import "github.com/airpact/airpact/internal/geo"

// batch is how many candidates a search prefetches together.
const batch = 32

// Handle names an inserted plan until it is removed. It is never zero.
type Handle uint32

// Index holds plans, each with a value. The zero value is empty and ready. Any
// number of searches may run together, but none during a change.
type Index[T any] struct {
	grids grids
	slots []slot[T] // by handle, less one
	free  []Handle
}

type slot[T any] struct {
	plan  *geo.Plan
	value T
}

// New returns an empty index.
func New[T any]() *Index[T] { return &Index[T]{} }

// Insert adds every volume of p.
func (x *Index[T]) Insert(p *geo.Plan, value T) Handle {
	var h Handle
	if n := len(x.free); n > 0 {
		h, x.free = x.free[n-1], x.free[:n-1]
	} else {
		x.slots = append(x.slots, slot[T]{})
		h = Handle(len(x.slots))
	}
	x.slots[h-1] = slot[T]{p, value}
	for i := range p.Len() {
		x.grids.insert(p, i, h)
	}
	return h
}

// Set replaces the value of a plan, and leaves its volumes in place.
func (x *Index[T]) Set(h Handle, value T) { x.slots[h-1].value = value }

// Remove takes out what Insert added. The handle may then be given out again.
func (x *Index[T]) Remove(h Handle) {
	p := x.slots[h-1].plan
	for i := range p.Len() {
		x.grids.remove(p, i, h)
	}
	x.slots[h-1] = slot[T]{}
	x.free = append(x.free, h)
}

// Search calls visit, until it returns false, once for each volume that may meet
// the outline and altitudes of volume i of p during [start, end). It misses none,
// may add some that do not overlap, and keeps to no order.
func (x *Index[T]) Search(p *geo.Plan, i int, start, end int64, visit func(value T, volume int) bool) {
	// Candidates are handed over in batches, so that their cache misses overlap.
	var handles [batch]Handle
	var refs [batch]geo.Ref
	n := 0
	flush := func() bool {
		found := refs[:n]
		n = 0
		for k := range found {
			found[k].Plan = x.slots[handles[k]-1].plan
		}
		geo.Prefetch(found)
		for k := range found {
			if !visit(x.slots[handles[k]-1].value, found[k].Volume) {
				return false
			}
		}
		return true
	}
	x.grids.search(p, i, start, end, func(h Handle, volume int) bool {
		handles[n], refs[n].Volume = h, volume
		n++
		return n < batch || flush()
	})
	flush()
}
