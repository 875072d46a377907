package space

import (
	"slices"
	"sync"

	"github.com/airpact/airpact/internal/geo"
)

// A search waits for memory far longer than it computes: a cell, its keys, a page
// and its items are four cache misses in a row. So it goes in stages, each of which
// gathers a batch and reads it ahead in a tight loop, where the misses overlap.
const (
	batch = 32
	// runVolumes is the most neighbouring volumes that are searched for together.
	runVolumes = 8
	// runUs is the longest that they may last in all.
	runUs = 1 << (tickBits + 9)
	// wideCells is the size from which a volume's outline is tried against each cell.
	wideCells = 4
)

// search is the state of one Search or SearchEach.
type search struct {
	plan    *geo.Plan
	longer  int64 // is added to the end of each volume
	stopped bool

	probes []probe
	leaves []leaf
	hits   []hit

	// members are the volumes of the run that starts at memberOf, placed in the cell memberIn.
	members  []query
	memberOf int
	memberIn *cell
}

var searches = sync.Pool{New: func() any { return new(search) }}

// receiver is handed candidates, and reports whether to go on. It is passed
// along, since keeping it in a search would move every caller's closure to the heap.
type receiver func([]hit) bool

// run is some neighbouring volumes of the plan, [from, to). Pages are scanned once
// for all of them, and the few items that this leaves are tried against each.
type run struct {
	from, to int
	query
}

// probe is a run in one cell.
type probe struct {
	run
	cell *cell
	grid *grid
	at   square
}

// leaf is a page that a probe must read.
type leaf struct {
	probe *probe
	page  *page
}

// hit is a stored volume that may meet volume i of the plan.
type hit struct {
	handle    Handle
	volume, i uint16
}

// nextRun takes volumes for as long as, together, they are no larger than the finest cell.
func nextRun(p *geo.Plan, from, limit int, longer int64) run {
	start, end := p.Times(from)
	r := run{from, from + 1, query{bounds: ranges(p, from, start, end+longer), box: p.Box(from)}}
	for ; r.to < min(limit, from+runVolumes); r.to++ {
		begins, ends := p.Times(r.to)
		box := r.box.Union(p.Box(r.to))
		if start, end = min(start, begins), max(end, ends); end-start > runUs || max(int64(box.Width), height(box)) > 1<<finestBits {
			break
		}
		b := ranges(p, r.to, begins, ends+longer)
		r.box = box
		r.include(&b)
	}
	if r.to == from+1 {
		r.band = p.Band(from)
	}
	return r
}

func (s *search) add(p probe, to receiver) {
	// The box of a ring or a river holds many cells that the shape itself is far from.
	if p.to == p.from+1 && p.grid.level < globe && max(int64(p.box.Width), height(p.box)) > wideCells<<p.size &&
		!s.plan.MayReach(p.from, p.grid.reach(p.at)) {
		return
	}
	if s.probes = append(s.probes, p); len(s.probes) == batch {
		s.openCells(to)
	}
}

// openCells holds several cells at once. That cannot deadlock, since the one writer waits for only one.
func (s *search) openCells(to receiver) {
	var held [batch]*cell
	n := 0
	for k := range s.probes {
		if c := s.probes[k].cell; !slices.Contains(held[:n], c) {
			c.mu.RLock()
			held[n] = c
			n++
		}
	}
	defer func() {
		for _, c := range held[:n] {
			c.mu.RUnlock()
		}
	}()
	readKeys(held[:n])
	for k := 0; k < len(s.probes) && !s.stopped; k++ {
		p := &s.probes[k]
		p.cell.during(&p.bounds, func(pg *page) bool {
			if s.leaves = append(s.leaves, leaf{p, pg}); len(s.leaves) == 2*batch {
				s.openPages(to)
			}
			return !s.stopped
		})
	}
	s.openPages(to)
	s.probes = s.probes[:0]
}

func (s *search) openPages(to receiver) {
	var pages [2 * batch]*page
	for k, l := range s.leaves {
		pages[k] = l.page
	}
	readPages(pages[:len(s.leaves)])
	met := s.leaves[:0]
	for _, l := range s.leaves {
		if l.probe.meets(&l.page.bounds) {
			pages[len(met)], met = l.page, append(met, l)
		}
	}
	readItems(pages[:len(met)])
	for k := 0; k < len(met) && !s.stopped; k++ {
		if s.scan(met[k].probe, met[k].page.items); len(s.hits) >= batch || k == len(met)-1 {
			s.stopped, s.hits = !to(s.hits), s.hits[:0]
		}
	}
	s.leaves = s.leaves[:0]
}

func (s *search) scan(p *probe, items []item) {
	for k := range items {
		it := &items[k]
		if !p.meets(&it.bounds) {
			continue
		}
		if p.to == p.from+1 {
			s.try(&p.query, p.from, it)
			continue
		}
		for m := range s.membersIn(p) {
			if q := &s.members[m]; q.meets(&it.bounds) {
				s.try(q, p.from+m, it)
			}
		}
	}
}

// membersIn is put off until an item needs it, which in most cells none does.
func (s *search) membersIn(p *probe) []query {
	if s.memberIn == nil || s.memberOf != p.from {
		s.members, s.memberOf, s.memberIn = s.members[:0], p.from, nil
		for i := p.from; i < p.to; i++ {
			start, end := s.plan.Times(i)
			s.members = append(s.members, query{bounds: ranges(s.plan, i, start, end+s.longer), box: s.plan.Box(i), band: s.plan.Band(i)})
		}
	}
	if s.memberIn != p.cell {
		s.memberIn = p.cell
		for m := range s.members {
			s.members[m].enter(p.grid)
			s.members[m].moveTo(p.at, p.grid)
		}
	}
	return s.members
}

func (s *search) try(q *query, i int, it *item) {
	if q.bandMeets(&it.bounds) && it.bandMeets(&q.bounds) {
		s.hits = append(s.hits, hit{it.handle, it.volume, uint16(i)})
	}
}
