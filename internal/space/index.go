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
// Each cell has a lock of its own. Under one lock for all, thousands of changes
// a second make every search queue, and each change wait for that queue to run.
//
// The index only proposes candidates. Its shape depends on the order of past
// changes, so no verdict may depend on their number or order.
package space

import (
	"slices"
	"sync/atomic"

	"github.com/airpact/airpact/internal/geo"
)

// Handle names an inserted plan until it is removed. It is never zero.
type Handle uint32

// Index holds plans, each with a value. The zero value is empty and ready. One
// goroutine at a time may change it, while any number search it. They may find
// all, part or none of a plan that is coming or going.
type Index[T any] struct {
	grids grids
	// slots are by handle, less one. A search reads one only while it holds a cell with an item of it.
	slots atomic.Pointer[[]slot[T]]
	used  Handle // the highest given out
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
	h := x.newHandle()
	*x.slot(h) = slot[T]{p, value}
	x.change(h, true)
	return h
}

func (x *Index[T]) slot(h Handle) *slot[T] { return &(*x.slots.Load())[h-1] }

func (x *Index[T]) newHandle() (h Handle) {
	if n := len(x.free); n > 0 {
		h, x.free = x.free[n-1], x.free[:n-1]
		return h
	}
	var slots []slot[T]
	if x.used > 0 {
		slots = *x.slots.Load()
	}
	if x.used++; int(x.used) > len(slots) {
		grown := slices.Grow(slots, 1)
		x.slots.Store(new(grown[:cap(grown)]))
	}
	return x.used
}

func (x *Index[T]) change(h Handle, inserting bool) {
	p := x.slot(h).plan
	for from := 0; from < p.Len(); from += batch {
		x.grids.change(p, from, min(batch, p.Len()-from), h, inserting)
	}
}

// Remove takes out what Insert added. The handle may then be given out again.
func (x *Index[T]) Remove(h Handle) {
	x.change(h, false)
	*x.slot(h) = slot[T]{}
	x.free = append(x.free, h)
}

// Search calls visit, until it returns false, once for each volume that may meet
// the outline and altitudes of volume i of p during [start, end). It misses none,
// may add some that do not overlap, and keeps to no order. Changes wait for
// visit, so it must be brief, and must not use the index.
func (x *Index[T]) Search(p *geo.Plan, i int, start, end int64, visit func(value T, volume int) bool) {
	x.search(p, run{i, i + 1, query{bounds: ranges(p, i, start, end), box: p.Box(i), band: p.Band(i)}}, i+1, 0,
		func(_ int, value T, volume int) bool { return visit(value, volume) })
}

// SearchEach is Search for each volume i of p in [from, to), during its own time
// and for longer µs after. Where they follow a route, that is faster than one by one.
func (x *Index[T]) SearchEach(p *geo.Plan, from, to int, longer int64, visit func(i int, value T, volume int) bool) {
	x.search(p, nextRun(p, from, to, longer), to, longer, visit)
}

// search goes on from a first run to the volume before limit.
func (x *Index[T]) search(p *geo.Plan, r run, limit int, longer int64, visit func(i int, value T, volume int) bool) {
	var refs [batch]geo.Ref
	receive := func(hits []hit) bool {
		for some := range slices.Chunk(hits, batch) {
			for k, h := range some {
				refs[k] = geo.Ref{Plan: x.slot(h.handle).plan, Volume: int(h.volume)}
			}
			geo.Prefetch(refs[:len(some)])
			for _, h := range some {
				if !visit(int(h.i), x.slot(h.handle).value, int(h.volume)) {
					return false
				}
			}
		}
		return true
	}
	s := searches.Get().(*search)
	defer searches.Put(s)
	s.plan, s.longer, s.stopped, s.memberIn = p, longer, false, nil
	for x.grids.search(s, r, receive); r.to < limit && !s.stopped; x.grids.search(s, r, receive) {
		r = nextRun(p, r.to, limit, longer)
	}
	s.openCells(receive)
}
