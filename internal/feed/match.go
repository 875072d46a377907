package feed

import (
	"crypto/sha256"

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
	// matched is the matcher's round in which it last matched.
	matched uint64
}

// matcher finds the subscriptions that a change concerns. It is for one goroutine at a time.
type matcher struct {
	areas        space.Index[*site]
	sites        map[[sha256.Size]byte]*site
	round        uint64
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

// match calls visit for each subscription that the change concerns, in the order of the places.
func (m *matcher) match(change *record, visit func(Cursor, *target)) {
	before, after := change.old, change.new
	if before != nil && after != nil && looksTheSame(before, after) {
		return
	}
	m.round++
	m.put, m.removed = m.put[:0], m.removed[:0]
	if after != nil {
		m.put = m.overlapping(m.put, after.Plan)
	}
	if before != nil && (after == nil || after.Plan != before.Plan) {
		m.removed = m.overlapping(m.removed, before.Plan)
	}
	visitAll(m.removed, After(change.cursor)-1, visit)
	visitAll(m.put, After(change.cursor), visit)
}

func visitAll(sites []*site, place Cursor, visit func(Cursor, *target)) {
	for _, s := range sites {
		for _, t := range s.targets {
			visit(place, t)
		}
	}
}

// overlapping appends the sites that overlap plan and have not matched in this round.
func (m *matcher) overlapping(found []*site, plan *geo.Plan) []*site {
	m.areas.SearchEach(plan, 0, plan.Len(), 0, func(i int, s *site, _ int) bool {
		if s.matched != m.round && geo.Overlap(s.area, 0, plan, i) {
			s.matched = m.round
			found = append(found, s)
		}
		return true
	})
	return found
}

func looksTheSame(a, b *index.Entry) bool {
	return a.Token == b.Token && a.State == b.State && a.Custodian == b.Custodian && a.Plan == b.Plan
}
