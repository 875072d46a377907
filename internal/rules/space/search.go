package space

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/airpact/airpact/internal/base/prefetch"
	"github.com/airpact/airpact/internal/rules/geo"
)

// A search waits for memory far longer than it computes: a cell, its epochs, a page, its tags
// and an item are five cache misses in a row. So it goes in stages, each of which
// asks ahead for what the next will read of a whole batch, so that the misses overlap.
const (
	batch = 32
	// runVolumes is the most neighbouring volumes that are searched for together.
	runVolumes = 8
	// runUs is the longest that they may last in all.
	runUs = 1 << (tickBits + 9)
	// wideCells is the size from which a volume's outline is tried against each cell.
	wideCells = 4
	// gatherPages is about the most that are looked at under one hold of the cells.
	gatherPages = 1 << 8
)

// search is the state of one search.
type search struct {
	plan *geo.Plan
	// stacked says that only the leaders of the plan's stacks are sought.
	stacked bool
	meter   *geo.Meter
	stopped bool

	probes    []probe
	visits    []visit
	leaves    []leaf
	sightings []sighting
	hits      []hit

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

// visit is a stretch of pages for a probe.
type visit struct {
	probe  *probe
	pages  []page
	epochs []epoch
}

// leaf is a page whose tags a probe must read.
type leaf struct {
	probe *probe
	page  *page
	limit tag
}

// sighting is an item whose tag a probe has met.
type sighting struct {
	probe *probe
	item  *item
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
	prefetch.Of(p.cell)
	s.probes = append(s.probes, p)
	if len(s.probes) == batch {
		s.openCells(to)
	}
}

func (s *search) openCells(to receiver) {
	for rest := s.probes; len(rest) > 0 && !s.stopped; {
		rest = rest[s.openSome(rest, to):]
		s.stopped = s.stopped || !to(nil) || s.meter.Over()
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
			c.prefetch()
			held[n] = c
			n++
		}
	}
	defer func() {
		for _, c := range held[:n] {
			c.mu.RUnlock()
		}
	}()
	for pages := 0; made < len(probes) && pages < gatherPages; made++ {
		var room [lives]stretch
		p := &probes[made]
		for _, some := range p.cell.during(room[:0], &p.bounds) {
			s.visits = append(s.visits, visit{p, p.cell.pages[some.from:some.to], p.cell.epochs[some.from:some.to]})
			prefetch.All(p.cell.pages[some.from:min(some.to, some.from+batch)])
			pages += some.to - some.from
		}
	}
	s.openPages(to)
	s.visits = s.visits[:0]
	return made
}

// openPages makes the visits. Those of one probe are together.
func (s *search) openPages(to receiver) {
	kept := 0
	for k := 0; k < len(s.visits) && !s.stopped; k++ {
		v := &s.visits[k]
		p := v.probe
		place, e := p.cell.limitOf(&p.bounds), v.epochs[0]
		limit := place | e.sides(p.end, p.start)
		for n := 0; n < len(v.pages) && !s.stopped; n++ {
			if v.epochs[n] != e {
				e = v.epochs[n]
				limit = place | e.sides(p.end, p.start)
			}
			pg := &v.pages[n]
			if kept += int(pg.count); pg.cover.within(limit) {
				prefetch.All(pg.tags())
				if s.leaves = append(s.leaves, leaf{p, pg, limit}); len(s.leaves) == batch {
					s.scanTags(to)
				}
			}
		}
		if k+1 == len(s.visits) || s.visits[k+1].probe != p {
			s.stopped, kept = s.stopped || !p.payFor(kept, s.meter), 0
		}
	}
	s.scanTags(to)
}

// scanTags reads the leaves, and hands over their hits.
func (s *search) scanTags(to receiver) {
	leaves, sightings := s.leaves, s.sightings[:0]
	if s.leaves = leaves[:0]; s.stopped {
		return
	}
	for _, l := range leaves {
		for met := meeting(l.page.tags(), l.limit); met != 0; met &= met - 1 {
			it := &l.page.items()[bits.TrailingZeros64(met)]
			prefetch.Of(it)
			sightings = append(sightings, sighting{l.probe, it})
		}
	}
	s.sightings = sightings
	s.scanItems(sightings)
	if len(s.hits) > 0 {
		s.stopped, s.hits = s.stopped || !to(s.hits), s.hits[:0]
	}
}

// meeting returns a bit for each of a page's tags that is within a limit.
//
//go:noinline
func meeting(tags []tag, limit tag) (met uint64) {
	for k := len(tags) - 1; k >= 0; k-- {
		met += met
		if tags[k].within(limit) {
			met++
		}
	}
	return met
}

func (s *search) scanItems(sightings []sighting) {
	near := 0
	for _, seen := range sightings {
		p, it := seen.probe, seen.item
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
	s.stopped = !s.meter.Spend(nearWork*near + candidateWork*len(s.hits))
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
