package space

import (
	"slices"
	"sync"

	"github.com/airpact/airpact/internal/rules/geo"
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
	// gatherItems is about the most candidates that are gathered under one hold of the cells.
	gatherItems = 1 << 14
)

// search is the state of one search.
type search struct {
	plan *geo.Plan
	// stacked says that only the leaders of the plan's stacks are sought.
	stacked bool
	meter   *geo.Meter
	stopped bool
	// gathered counts the candidates since no cell was last held.
	gathered int

	probes []probe
	leaves []leaf
	hits   []hit

	// members are the volumes of the run that starts at memberOf, placed in the cell memberIn.
	members  []member
	memberOf int
	memberIn *cell
}

type member struct {
	query
	volume  int
	reaches bool
}

var searches = sync.Pool{New: func() any { return new(search) }}

// receiver is handed candidates, and reports whether to go on. It is handed nil whenever no cell is
// held. It is passed along, since keeping it in a search would move every caller's closure to the heap.
type receiver func([]hit) bool

// run is some neighbouring volumes of the plan, [from, to). Pages are scanned once
// for all of them, and the few items that this leaves are tried against each.
type run struct {
	from, to int
	taken    int // how many of them are sought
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

func extentOf(p *geo.Plan, i int, stacked bool) geo.Extent {
	if stacked {
		return p.StackExtent(i)
	}
	return p.Extent(i)
}

// nextRun takes volumes for as long as, together, they are no larger than the finest cell.
// If stacked, it takes only leaders, of which from must be one, and ends before another.
func nextRun(p *geo.Plan, from, limit int, stacked bool) run {
	all := extentOf(p, from, stacked)
	r := run{from: from, to: from + 1, taken: 1, query: query{box: p.Box(from)}}
	for ; r.to < limit; r.to++ {
		if stacked && !p.Leads(r.to) {
			continue
		}
		e, box := extentOf(p, r.to, stacked), r.box.Union(p.Box(r.to))
		e = geo.Extent{Start: min(all.Start, e.Start), End: max(all.End, e.End), FloorM: min(all.FloorM, e.FloorM), CeilingM: max(all.CeilingM, e.CeilingM)}
		if r.taken == runVolumes || e.End-e.Start > runUs || max(int64(box.Width), height(box)) > 1<<finestBits {
			break
		}
		all, r.box, r.taken = e, box, r.taken+1
	}
	r.bounds = ranges(all)
	return r
}

func (s *search) add(p probe, to receiver) {
	// The box of a ring or a river holds many cells that the shape itself is far from.
	if p.taken == 1 && !s.meter.Replicated() && p.grid.level < globe && max(int64(p.box.Width), height(p.box)) > wideCells<<p.size &&
		!s.plan.MayReach(p.from, p.grid.reach(p.at)) {
		return
	}
	s.probes = append(s.probes, p)
	if len(s.probes) == batch {
		s.openCells(to)
	}
}

func (s *search) openCells(to receiver) {
	for rest := s.probes; len(rest) > 0 && !s.stopped; {
		rest = rest[s.openSome(rest, to):]
		s.stopped, s.gathered = s.stopped || !to(nil) || s.meter.Over(), 0
	}
	s.probes = s.probes[:0]
}

// openSome returns how many of the probes it has made. It holds several cells at
// once. That cannot deadlock, since the one writer waits for only one.
func (s *search) openSome(probes []probe, to receiver) (made int) {
	var held [batch]*cell
	n := 0
	for k := range probes {
		if c := probes[k].cell; !slices.Contains(held[:n], c) {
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
	for ; made < len(probes) && !s.stopped && s.gathered < gatherItems; made++ {
		p, pages := &probes[made], 0
		p.cell.during(&p.bounds, func(pg *page) bool {
			pages++
			s.stopped = !p.payFor(pg, pages, s.meter)
			s.leaves = append(s.leaves, leaf{p, pg})
			if len(s.leaves) == 2*batch {
				s.openPages(to)
			}
			return !s.stopped
		})
	}
	s.openPages(to)
	return made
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
		s.scan(met[k].probe, met[k].page.items)
		if len(s.hits) >= batch || len(s.hits) > 0 && (k == len(met)-1 || s.stopped) {
			s.stopped, s.hits = s.stopped || !to(s.hits), s.hits[:0]
		}
	}
	s.leaves = s.leaves[:0]
}

func (s *search) scan(p *probe, items []item) {
	near, known := 0, len(s.hits)
	for k := range items {
		it := &items[k]
		if !p.meets(&it.bounds) {
			continue
		}
		near++
		if p.taken == 1 {
			s.try(&p.query, p.from, it)
			continue
		}
		for m := range s.membersIn(p) {
			if q := &s.members[m]; q.meets(&it.bounds) && q.reaches {
				s.try(&q.query, q.volume, it)
			}
		}
	}
	s.gathered += len(s.hits) - known
	s.stopped = !s.meter.Spend(nearWork*near + candidateWork*(len(s.hits)-known))
}

// membersIn places each volume of a run in the probe's cell. That is put off until an item needs it,
// which in most cells none does.
func (s *search) membersIn(p *probe) []member {
	if s.memberIn == nil || s.memberOf != p.from {
		s.members, s.memberOf, s.memberIn = s.members[:0], p.from, nil
		for i := p.from; len(s.members) < p.taken; i++ {
			if !s.stacked || s.plan.Leads(i) {
				q := query{bounds: ranges(extentOf(s.plan, i, s.stacked)), box: s.plan.Box(i), band: s.plan.Band(i)}
				s.members = append(s.members, member{query: q, volume: i})
			}
		}
	}
	if s.memberIn != p.cell {
		s.memberIn = p.cell
		for m := range s.members {
			q := &s.members[m]
			q.enter(p.grid, true)
			q.reaches = q.moveTo(p.at)
		}
	}
	return s.members
}

func (s *search) try(q *query, i int, it *item) {
	if q.bandMeets(&it.bounds) && it.bandMeets(&q.bounds) {
		s.hits = append(s.hits, hit{it.handle, it.volume, uint16(i)})
	}
}
