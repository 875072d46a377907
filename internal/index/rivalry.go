package index

import (
	"slices"

	"github.com/airpact/airpact/internal/geo"
)

// maxClaims is the most claims that one provider has at once.
const maxClaims = 256

// rivalry decides which entries block a reservation that overlaps them.
type rivalry struct {
	priority int
	// plain lets it overlap other entries that declare no priority.
	plain bool
	// flying is the plan in force, if the drone may be in the air.
	flying         *geo.Plan
	flyingPriority int
	// underWay says that the flight cannot wait for a later slot.
	underWay bool
	// legacy is set while an earlier release's log is replayed.
	legacy *legacyRivalry

	keeper *keeper
}

// set reports whether any answer of blocks may have changed. old may be nil.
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

// window is the longest delay that a commit may be granted.
func (r *rivalry) window(c *Commit) int64 {
	if r.underWay {
		return 0
	}
	return c.Window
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
	return e.Kind != Reservation || e.Priority >= r.priority || e.Undeclared
}

// mayKeep reports whether a flying plan may go on overlapping e, which blocks it.
func (r *rivalry) mayKeep(e *Entry) bool {
	return r.flying != nil && r.legacy == nil && (e.Kind != Reservation || e.Priority != r.priority)
}

// conflicts returns those of the entries, which the plan next overlaps, that refuse it.
func (r *rivalry) conflicts(next *shape, overlapped []*Entry) (conflicts []*Entry) {
	spent := 0
	for _, e := range overlapped {
		if r.blocks(e) && (!r.mayKeep(e) || !r.keeperOf(next).keeps(e.Plan, &spent)) {
			conflicts = append(conflicts, e)
		}
	}
	return conflicts
}

func (r *rivalry) keeperOf(next *shape) *keeper {
	if r.keeper == nil || r.keeper.next != next {
		r.keeper = newKeeper(r.flying, next)
	}
	return r.keeper
}

// standing sorts out what overlaps a reservation of the given priority.
func (s *state) standing(priority int, overlapped []*Entry) Standing {
	var st Standing
	for _, e := range overlapped {
		unknown := e.Undeclared && e.Priority < priority && !s.legacy.Load()
		if e.Kind != Reservation || e.Priority > priority || unknown {
			st.Flags = append(st.Flags, e)
		} else if e.Priority < priority {
			st.Outranks = append(st.Outranks, e)
		}
	}
	return st
}

// withoutClaims drops the claims, and reports whether one defers the priority.
func withoutClaims(entries []*Entry, priority int) (rest []*Entry, deferred bool) {
	rest = slices.DeleteFunc(entries, func(e *Entry) bool {
		deferred = deferred || e.Kind == claim && e.Priority > priority
		return e.Kind == claim
	})
	return rest, deferred
}

// settleClaim ends the filing's claim, and makes a new one if v refuses it only
// for missed tokens. Lower priorities then cannot change their tokens under it,
// so its next try, with the tokens that v lists, gets through.
func (s *state) settleClaim(f *filing, v *Verdict) {
	earned := v.Outcome == Refused && len(v.Conflicts)+len(v.ClosedRegions) == 0 && f.Priority > 0
	if !earned && s.claims.Len() == 0 {
		return
	}
	a, id := s.accounts[f.party], scoped(f.party, f.ID)
	old, had := s.claims.Get(row{id: id})
	if earned && (had || a.claims < maxClaims) {
		s.swap(s.claims, old, &Entry{
			ID: id, Kind: claim, Priority: f.Priority, Owner: a.id, Plan: f.granted.plan,
			Expires: s.clock.steady + ClaimLife, weight: f.weight,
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
