package feed

import (
	"crypto/sha256"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/airpact/airpact/internal/geo"
	"github.com/airpact/airpact/internal/index"
	"github.com/airpact/airpact/internal/space"
)

// target is a subscription inside one matcher.
type target struct {
	*Subscription
	// It is site.targets[at], unless site is nil and it is not matched.
	site *site
	at   int
	// followers and owner.followers are the readers to tell. Only the feed's own matcher has them.
	followers *followers
	owner     *operator
}

// site is an area, and all the subscriptions to exactly that area. A crowd that
// watches one airport costs a single test.
type site struct {
	area    *geo.Plan
	key     [sha256.Size]byte
	handle  space.Handle
	targets []*target // never empty
}

// matcher finds the subscriptions that a change concerns. It is for one goroutine at a time.
type matcher struct {
	areas   space.Index[*site]
	sites   map[[sha256.Size]byte]*site
	finders [maxFinders]finder
	matches []match
}

const (
	// Up to maxFinders goroutines share a list of changes, if there are finderChanges for each.
	maxFinders    = 4
	finderChanges = 32
	// These bound what is held for a list of changes, and the room that is kept for the next change.
	mostSites, keptSites = 1 << 16, 1 << 12
)

// finder is what one goroutine needs to find each site once for a change.
type finder struct {
	round uint64
	// found holds, by handle, the round in which a site was last found.
	found []uint64
}

// match is the sites that a change concerns.
type match struct {
	change       *record
	put, removed []*site
}

func (m *matcher) add(t *target) {
	key := sha256.Sum256(t.Area.AppendBinary(nil))
	s := m.sites[key]
	if s == nil {
		if m.sites == nil {
			m.sites = map[[sha256.Size]byte]*site{}
		}
		s = &site{area: t.Area, key: key}
		s.handle, m.sites[key] = m.areas.Insert(s.area, s), s
	}
	t.site, t.at, s.targets = s, len(s.targets), append(s.targets, t)
}

func (m *matcher) remove(t *target) {
	if t.site == nil {
		return
	}
	s, last := t.site, len(t.site.targets)-1
	s.targets[last].at, s.targets[t.at] = t.at, s.targets[last]
	t.site, s.targets[last], s.targets = nil, nil, s.targets[:last]
	if last == 0 {
		m.areas.Remove(s.handle)
		delete(m.sites, s.key)
	}
}

// match calls use for each change in order, until it returns false.
func (m *matcher) match(changes []*record, use func(*match) bool) {
	for more := true; more && len(changes) > 0; changes = changes[len(m.matches):] {
		m.findSome(changes)
		for k := range m.matches {
			found := &m.matches[k]
			more = more && use(found)
			if found.change = nil; cap(found.put)+cap(found.removed) > keptSites {
				*found = match{}
			}
		}
	}
}

// findSome fills m.matches for the first changes: all of them, unless they have mostSites.
func (m *matcher) findSome(changes []*record) {
	m.matches = slices.Grow(m.matches[:0], len(changes))[:len(changes)]
	var taken, sites atomic.Int64
	work := func(f *finder) {
		for sites.Load() < mostSites {
			k := int(taken.Add(1)) - 1
			if k >= len(changes) {
				return
			}
			into := &m.matches[k]
			into.change = changes[k]
			m.find(f, into)
			sites.Add(int64(len(into.put) + len(into.removed)))
		}
	}
	var others sync.WaitGroup
	for n := 1; n < min(maxFinders, len(changes)/finderChanges, (runtime.GOMAXPROCS(0)+1)/2); n++ {
		others.Go(func() { work(&m.finders[n]) })
	}
	work(&m.finders[0])
	others.Wait()
	m.matches = m.matches[:min(int(taken.Load()), len(changes))]
}

func (m *matcher) find(f *finder, into *match) {
	f.round++
	into.put, into.removed = into.put[:0], into.removed[:0]
	before, after := into.change.old, into.change.new
	if before != nil && after != nil && looksTheSame(before, after) {
		return
	}
	if after != nil {
		into.put = m.overlapping(f, into.put, after.Plan)
	}
	if before != nil && (after == nil || after.Plan != before.Plan) {
		into.removed = m.overlapping(f, into.removed, before.Plan)
	}
}

// overlapping appends the sites that overlap plan and that f has not found in this round.
func (m *matcher) overlapping(f *finder, sites []*site, plan *geo.Plan) []*site {
	m.areas.SearchEach(plan, 0, plan.Len(), 0, func(i int, s *site, _ int) bool {
		if short := int(s.handle) + 1 - len(f.found); short > 0 {
			f.found = append(f.found, make([]uint64, short)...)
		}
		if f.found[s.handle] != f.round && geo.Overlap(s.area, 0, plan, i) {
			f.found[s.handle] = f.round
			sites = append(sites, s)
		}
		return true
	})
	return sites
}

// visit calls do for each subscription concerned, in the order of the places.
func (c *match) visit(do func(Cursor, *target)) {
	for k, sites := range [...][]*site{c.removed, c.put} {
		for _, s := range sites {
			for _, t := range s.targets {
				do(After(c.change.cursor)-1+Cursor(k), t)
			}
		}
	}
}

func looksTheSame(a, b *index.Entry) bool {
	return a.Token == b.Token && a.State == b.State && a.Custodian == b.Custodian && a.Plan == b.Plan
}
