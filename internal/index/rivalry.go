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

	shape *shape // of flying
	kept  map[*geo.Plan]bool
}

// set reports whether any answer of blocks may have changed.
func (r *rivalry) set(priority int, plain bool, old *Entry) bool {
	next := rivalry{priority: priority, plain: plain}
	if old != nil && old.Kind == Reservation && old.State.Flying() {
		next.flying, next.flyingPriority = old.Plan, old.Priority
	}
	if r.priority == priority && r.plain == plain && r.flying == next.flying && r.flyingPriority == next.flyingPriority {
		return false
	}
	*r = next
	return true
}

func (r *rivalry) blocks(e *Entry) bool {
	switch {
	case e.Kind == claim, r.plain && e.Undeclared:
		return false
	case e.Kind == Reservation && e.Priority <= r.priority:
		return e.Priority == r.priority
	}
	return r.flying == nil || !r.keeps(e.Plan)
}

// keeps reports whether the flying plan already overlaps p.
func (r *rivalry) keeps(p *geo.Plan) bool {
	if r.shape == nil {
		r.shape, r.kept = newShape(r.flying), map[*geo.Plan]bool{}
	}
	kept, known := r.kept[p]
	if !known {
		kept = r.shape.overlaps(newShape(p))
		r.kept[p] = kept
	}
	return kept
}

// standing sorts out what overlaps a reservation of the given priority.
func standing(priority int, overlapped []*Entry) Standing {
	var st Standing
	for _, e := range overlapped {
		if e.Kind != Reservation || e.Priority > priority {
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
