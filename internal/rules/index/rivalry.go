package index

import (
	"github.com/airpact/airpact/internal/rules/geo"
)

// maxClaims is the most claims that one provider has at once.
const maxClaims = 256

// rivalry decides which entries block a reservation that overlaps them.
type rivalry struct {
	priority int
	// plain is set for an Undeclared intent while the charter allows plain overlap. It may then
	// overlap any reservation, and other entries that declare no priority.
	plain bool
	// flying is the plan in force, if the drone may be in the air.
	flying         *geo.Plan
	flyingPriority int
	// underWay says that the flight cannot wait for a later slot.
	underWay bool
	// legacy is set while an earlier release's log is replayed.
	legacy *legacyRivalry
}

// set makes r that of a plan which replaces old, which may be nil. It reports whether
// any answer of blocks may have changed.
func (r *rivalry) set(s *state, priority int, plain bool, old *Entry) bool {
	next := rivalry{priority: priority, plain: plain}
	if old != nil && old.Kind == Reservation && old.State.Flying() {
		next.flying, next.flyingPriority = old.Plan, old.Priority
	}
	if s.legacy.Load() {
		next.legacy = new(legacyRivalry)
	} else {
		next.underWay = old.underWay(s.shownPresent.Load())
	}
	if r.priority == priority && r.plain == plain && r.flying == next.flying && r.flyingPriority == next.flyingPriority &&
		r.underWay == next.underWay && (r.legacy == nil) == (next.legacy == nil) {
		return false
	}
	*r = next
	return true
}

// blocks is whether e stands in the way of a plan that has no overlap with it to keep.
// Nothing outranks a standard reference whose priority is unknown.
func (r *rivalry) blocks(e *Entry) bool {
	switch {
	case e.Kind == claim, r.plain && e.Undeclared:
		return false
	case r.legacy != nil:
		return r.blocksLegacy(e)
	}
	return e.Kind != Reservation || !r.plain && (e.Priority >= r.priority || e.Unranked())
}

// mayKeep reports whether a flying plan may go on overlapping e, which blocks it.
func (r *rivalry) mayKeep(e *Entry) bool {
	return r.flying != nil && r.legacy == nil && (e.Kind != Reservation || e.Priority != r.priority || e.Shared)
}

// conflicts returns the entries of those hits that refuse the plan.
func (r *rivalry) conflicts(hits []hit) (conflicts []*Entry) {
	spent := 0
	for _, h := range hits {
		kept := h.keeping.kept && spent <= keepBudget
		spent += h.keeping.cost
		if e := h.slot.entry.Load(); r.blocks(e) && !kept {
			conflicts = append(conflicts, e)
		}
	}
	return conflicts
}

// standing sorts out what overlaps a reservation of the given priority.
func (s *state) standing(priority int, overlapped []*Entry) Standing {
	var st Standing
	for _, e := range overlapped {
		unknown := e.Unranked() && e.Priority < priority && !s.legacy.Load()
		if e.Kind != Reservation || e.Priority > priority || unknown || e.Shared && e.Priority == priority {
			st.Flags = append(st.Flags, e)
		} else if e.Priority < priority {
			st.Outranks = append(st.Outranks, e)
		}
	}
	return st
}

// settleClaim ends the filing's claim, and makes a new one if v refuses a priority above 0
// only for missed tokens. A claim defers lower priorities on the plan's volumes for a second.
// They then cannot change their tokens, so the next try, with those that v lists, gets through.
func (s *state) settleClaim(f *filing, v *Verdict) {
	earned := v.Outcome == Refused && v.hint != Blocked && len(v.Conflicts)+len(v.ClosedRegions) == 0 && f.Priority > 0
	if !earned && s.claims.Len() == 0 {
		return
	}
	a, id := s.accounts[f.party], scoped(f.party, f.ID)
	old, had := s.claims.Get(row{id: id})
	if earned && (had || a.claims < maxClaims) {
		s.swap(s.claims, old, &Entry{
			ID: id, Kind: claim, Priority: f.Priority, Owner: a.id, Plan: f.granted.Plan,
			Expires: s.clock.steady + claimLife, weight: f.weight,
		}, f.granted, s.cursor)
	} else if had {
		s.swap(s.claims, old, nil, nil, s.cursor)
	}
}

func (s *state) lapseClaims() {
	for _, r := range s.claims.Items() {
		if r.entry.Expires <= s.clock.steady {
			s.swap(s.claims, r, nil, nil, s.cursor)
		}
	}
}
