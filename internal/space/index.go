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

import (
	"slices"

	"github.com/airpact/airpact/internal/geo"
)

// pauseVolumes take about a tenth of a millisecond to insert or remove.
const pauseVolumes = 256

// Handle names an inserted plan until it is removed. It is never zero.
type Handle uint32

// Index holds plans, each with a value. The zero value is empty and ready. Any
// number of searches may run together, but none during a change.
type Index[T any] struct {
	// Pause, if set, is called now and then during changes. Searches may run
	// until it returns, and see a part of the plan that is coming or going.
	Pause func()

	changed int // volumes, since the last Pause
	grids   grids
	slots   []slot[T] // by handle, less one
	free    []Handle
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
	x.change(h, (*grids).insert)
	return h
}

func (x *Index[T]) change(h Handle, do func(*grids, *geo.Plan, located)) {
	p := x.slots[h-1].plan
	for from := 0; from < p.Len(); from += batch {
		n := min(batch, p.Len()-from)
		x.grids.change(p, from, n, h, do)
		if x.changed += n; x.changed >= pauseVolumes && x.Pause != nil {
			x.changed = 0
			x.Pause()
		}
	}
}

// Set replaces the value of a plan, and leaves its volumes in place.
func (x *Index[T]) Set(h Handle, value T) { x.slots[h-1].value = value }

// Remove takes out what Insert added. The handle may then be given out again.
func (x *Index[T]) Remove(h Handle) {
	x.change(h, (*grids).remove)
	x.slots[h-1] = slot[T]{}
	x.free = append(x.free, h)
}

// Search calls visit, until it returns false, once for each volume that may meet
// the outline and altitudes of volume i of p during [start, end). It misses none,
// may add some that do not overlap, and keeps to no order.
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
				refs[k] = geo.Ref{Plan: x.slots[h.handle-1].plan, Volume: int(h.volume)}
			}
			geo.Prefetch(refs[:len(some)])
			for _, h := range some {
				if !visit(int(h.i), x.slots[h.handle-1].value, int(h.volume)) {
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
