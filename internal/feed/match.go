package feed

import (
	"github.com/airpact/airpact/internal/geo"
	"github.com/airpact/airpact/internal/index"
	"github.com/airpact/airpact/internal/space"
)

// target is a subscription inside one matcher.
type target struct {
	*Subscription
	handle space.Handle
	// matched is the matcher's round in which it last matched.
	matched uint64
	// followers and owner.followers are the readers to tell. Only the feed's own matcher has them.
	followers *followers
	owner     *operator
}

// idle is whether nobody at this node would hear of a match.
func (t *target) idle() bool {
	return t.owner != nil && len(t.owner.followers.readers) == 0 && len(t.followers.readers) == 0
}

// matcher finds the subscriptions that a change concerns. It is for one goroutine at a time.
type matcher struct {
	areas        space.Index[*target]
	round        uint64
	put, removed []*target
}

func (m *matcher) add(t *target)    { t.handle = m.areas.Insert(t.Area, t) }
func (m *matcher) remove(t *target) { m.areas.Remove(t.handle) }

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
	for _, t := range m.removed {
		visit(After(change.cursor)-1, t)
	}
	for _, t := range m.put {
		visit(After(change.cursor), t)
	}
}

// overlapping appends the targets that overlap plan and have not matched in this round.
func (m *matcher) overlapping(found []*target, plan *geo.Plan) []*target {
	for i := range plan.Len() {
		start, end := plan.Times(i)
		m.areas.Search(plan, i, start, end, func(t *target, _ int) bool {
			if t.matched != m.round && !t.idle() && geo.Overlap(t.Area, 0, plan, i) {
				t.matched = m.round
				found = append(found, t)
			}
			return true
		})
	}
	return found
}

func looksTheSame(a, b *index.Entry) bool {
	return a.Token == b.Token && a.State == b.State && a.Custodian == b.Custodian && a.Plan == b.Plan
}
