package feed

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	// A site is listed in the finest level at which it touches at most siteCells.
	siteCells = 9
	// Up to maxFinders goroutines share a list of changes, if there are finderChanges for each.
	maxFinders    = 4
	finderChanges = 32
	// These bound what is held for a list of changes, and the room that is kept for the next change.
	mostSites, keptSites = 1 << 16, 1 << 12
)

// site is an area, and all of a reader's subscriptions to exactly that area. A
// crowd that watches one airport costs a single test.
type site struct {
	rough geo.Rough
	area  *geo.Plan
	ids   []string // never empty
	// number is small, and no other site of the matcher has it.
	number int32
}

func (s *site) span() (at span) {
	for level := range int32(levels) {
		if at = spanOf(s.area.Box(0), level); at.count() <= siteCells {
			break
		}
	}
	return at
}

// listing is a site in a cell, with enough to pass over most without reading them.
type listing struct {
	box    geo.Box
	number int32
	site   *site
}

// matcher finds which of one reader's subscriptions a change concerns. Only that reader uses it.
type matcher struct {
	byID   map[string]*site
	byArea map[string]*site // by the area's encoding
	cells  map[cell][]listing
	// sitesAt counts the sites of each level.
	sitesAt [levels]int
	// numbers are those that sites have given back.
	numbers []int32
	// box holds every area that the matcher has had since it was last empty.
	box geo.Box

	finders [maxFinders]finder
	matches []match
}

// match is the sites that a change concerns.
type match struct {
	change       *record
	put, removed []*site
}

func newMatcher() *matcher {
	return &matcher{byID: map[string]*site{}, byArea: map[string]*site{}, cells: map[cell][]listing{}}
}

// add takes an id that the matcher does not have.
func (m *matcher) add(id string, area *geo.Plan) {
	key := string(area.AppendBinary(nil))
	s := m.byArea[key]
	if s == nil {
		s = &site{rough: geo.NewRough(area), area: area, number: int32(len(m.byArea))}
		if n := len(m.numbers); n > 0 {
			s.number, m.numbers = m.numbers[n-1], m.numbers[:n-1]
		}
		if len(m.byArea) == 0 {
			m.box = area.Box(0)
		}
		m.byArea[key], m.box = s, m.box.Union(area.Box(0))
		at := s.span()
		m.sitesAt[at.level]++
		for c := range at.cells() {
			m.cells[c] = append(m.cells[c], listing{area.Box(0), s.number, s})
		}
	}
	m.byID[id], s.ids = s, append(s.ids, id)
}

// remove reports whether the matcher had the id.
func (m *matcher) remove(id string) bool {
	s := m.byID[id]
	if s == nil {
		return false
	}
	delete(m.byID, id)
	s.ids = slices.DeleteFunc(s.ids, func(other string) bool { return other == id })
	if len(s.ids) > 0 {
		return true
	}
	delete(m.byArea, string(s.area.AppendBinary(nil)))
	m.numbers = append(m.numbers, s.number)
	at := s.span()
	m.sitesAt[at.level]--
	for c := range at.cells() {
		m.cells[c] = slices.DeleteFunc(m.cells[c], func(l listing) bool { return l.site == s })
		if len(m.cells[c]) == 0 {
			delete(m.cells, c)
		}
	}
	return true
}

// match returns the matches of the first changes: all of them, unless they have
// mostSites. They are good until the next call.
func (m *matcher) match(changes []*record) []match {
	m.matches = slices.Grow(m.matches[:0], len(changes))[:len(changes)]
	var taken, sites atomic.Int64
	work := func(f *finder) {
		for sites.Load() < mostSites {
			k := int(taken.Add(1)) - 1
			if k >= len(changes) {
				return
			}
			into := &m.matches[k]
			f.find(m, changes[k], into)
			sites.Add(int64(len(into.put) + len(into.removed)))
		}
	}
	var others sync.WaitGroup
	for n := 1; n < min(maxFinders, len(changes)/finderChanges, (runtime.GOMAXPROCS(0)+1)/2); n++ {
		others.Go(func() { work(&m.finders[n]) })
	}
	work(&m.finders[0])
	others.Wait()
	return m.matches[:min(int(taken.Load()), len(changes))]
}

// release lets go of the change, and of any room that few changes need.
func (c *match) release() {
	c.change = nil
	if cap(c.put)+cap(c.removed) > keptSites {
		*c = match{}
	}
}

// finder is what one goroutine needs to find each site once for a change.
type finder struct {
	round uint64
	// found holds, by number, the round in which a site was last found.
	found []uint64
	// runs are those of the plan and level being searched that may still grow.
	runs []run
}

// run is the volumes [from, to) of a plan, all of which touch one cell.
type run struct {
	cell     cell
	from, to int
}

func (f *finder) find(m *matcher, change *record, into *match) {
	f.round++
	if short := len(m.byArea) + len(m.numbers) - len(f.found); short > 0 {
		f.found = append(f.found, make([]uint64, short)...)
	}
	into.change = change
	into.put = f.overlapping(m, into.put[:0], change.arriving)
	into.removed = f.overlapping(m, into.removed[:0], change.leaving)
}

// overlapping appends the sites that overlap plan and that f has not found in this round.
// A cell's list is read once for each run of volumes that crosses it, and not for each volume.
func (f *finder) overlapping(m *matcher, sites []*site, plan *geo.Plan) []*site {
	for level := range int32(levels) {
		if plan == nil || m.sitesAt[level] == 0 {
			continue
		}
		for i := range plan.Len() {
			if at := spanOf(plan.Box(i), level); at.count() <= siteCells {
				for c := range at.cells() {
					f.extend(c, i)
				}
			} else {
				sites = f.searchWide(m, sites, plan, i, at)
			}
			// A run ends at the first volume that leaves its cell, or with the plan.
			f.runs = slices.DeleteFunc(f.runs, func(r run) bool {
				ended := r.to <= i || i == plan.Len()-1
				if ended {
					sites = f.search(m.cells[r.cell], sites, plan, r.from, r.to)
				}
				return ended
			})
		}
	}
	return sites
}

// extend adds volume i to the run in a cell, or begins one.
func (f *finder) extend(c cell, i int) {
	for k := range f.runs {
		if f.runs[k].cell == c {
			f.runs[k].to = i + 1
			return
		}
	}
	f.runs = append(f.runs, run{c, i, i + 1})
}

// searchWide looks up each cell of a large volume or, if those are more, goes through the cells that exist.
func (f *finder) searchWide(m *matcher, sites []*site, plan *geo.Plan, i int, at span) []*site {
	if at.count() <= int64(len(m.cells)) {
		for c := range at.cells() {
			sites = f.search(m.cells[c], sites, plan, i, i+1)
		}
		return sites
	}
	for c, listed := range m.cells {
		if c.level == at.level {
			sites = f.search(listed, sites, plan, i, i+1)
		}
	}
	return sites
}

func (f *finder) search(listed []listing, sites []*site, plan *geo.Plan, from, to int) []*site {
	for k := range listed {
		l := &listed[k]
		for i := from; i < to && f.found[l.number] != f.round; i++ {
			if l.box.Meets(plan.Box(i)) && l.site.rough.Overlaps(plan, i) {
				f.found[l.number] = f.round
				sites = append(sites, l.site)
			}
		}
	}
	return sites
}
