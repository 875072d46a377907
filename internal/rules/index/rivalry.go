package index

import (
	"github.com/airpact/airpact/internal/rules/geo"
)

// maxClaims is the most claims that one provider has at once.
const maxClaims = 256

// rivalry decides which entries block a reservation that overlaps them.
type rivalry struct {
	priority int
	// plain is set for an Undeclared intent while the charter allows plain overlap. It may then overlap
	// other such intents. plainOverAll is set too before pool version 5, which let it overlap any reservation.
	plain, plainOverAll bool
	// booked is the plan in force. flying is the same, if the drone may be in the air.
	booked, flying   *geo.Plan
	flyingPriority   int
	flyingUndeclared bool
	// underWay says that the flight cannot wait for a later slot.
	underWay bool
	// former and legacy are set while an earlier release's log is replayed.
	former bool
	legacy *legacyRivalry
}

// set makes r that of a plan which replaces old, which may be nil. It reports whether
// any answer of blocks may have changed.
func (r *rivalry) set(s *state, priority int, plain bool, old *Entry) bool {
	next := rivalry{priority: priority, plain: plain, plainOverAll: plain && s.version() < 5, former: s.former.Load()}
	if old != nil && old.Kind == Reservation && !old.State.Closed() && (!next.former || old.State.Flying()) {
		next.booked = old.Plan
	}
	if old != nil && old.Kind == Reservation && old.State.Flying() && !old.Unactivated {
		next.flying, next.flyingPriority, next.flyingUndeclared = old.Plan, old.Priority, old.Undeclared
	}
	if s.legacy.Load() {
		next.legacy = new(legacyRivalry)
	} else {
		next.underWay = old.mayHaveLeft(s.version(), s.shownPresent.Load())
	}
	isAsPlain := r.plain == plain && r.plainOverAll == next.plainOverAll
	if r.priority == priority && isAsPlain && r.booked == next.booked && r.flying == next.flying && r.flyingPriority == next.flyingPriority &&
		r.flyingUndeclared == next.flyingUndeclared && r.underWay == next.underWay && r.former == next.former && (r.legacy == nil) == (next.legacy == nil) {
		return false
	}
	*r = next
	return true
}

// blocks is whether e stands in the way of a plan that has no overlap with it to keep.
// Nothing outranks a standard reference whose priority is unknown.
func (r *rivalry) blocks(e *Entry) bool {
	switch {
	case e.Kind == claim, r.passesOverFormer(e):
		return false
	case r.legacy != nil:
		return r.blocksLegacy(e)
	case e.Kind != Reservation:
		return true
	case r.plain && (e.Undeclared || r.plainOverAll):
		return false
	}
	return e.Priority >= r.priority || e.Unranked()
}

// mayKeep reports whether a survey must find out if a plan overlaps e, which blocks it, only
// where it did before. keepsRank, or keepsHold, then says whether that is enough.
func (r *rivalry) mayKeep(e *Entry) bool {
	return r.booked != nil && e.isHold() || r.flying != nil && r.legacy == nil && (e.Kind != Reservation || e.Priority != r.priority || e.Shared)
}

// keepsRank reports whether a flying plan that keeps an overlap with e stays clear of e's priority.
// An Undeclared intent's priority is unknown again after each write, so the flight that is above
// such an intent may not come down, and neither may change the way in which it gives its priority.
func (r *rivalry) keepsRank(e *Entry, undeclared bool) bool {
	steady := undeclared == r.flyingUndeclared && r.priority >= r.flyingPriority
	switch {
	case r.flying == nil:
		return false
	case e.Kind != Reservation, r.former:
		return true
	case e.Priority == r.priority:
		return e.Shared && e.Plain && steady && r.priority == r.flyingPriority
	case e.Undeclared:
		return steady
	}
	return !undeclared || steady || e.Priority > r.flyingPriority
}

// conflicts returns the entries of those hits that refuse the part of the plan after a time.
func (f *filing) conflicts(s *state, hits []hit, after int64) (conflicts []*Entry) {
	r, spent := &f.survey.rivalry, 0
	for _, h := range hits {
		e := h.slot.entry.Load()
		kept := h.keeping.keptAfter(after) && spent <= keepBudget && (r.keepsRank(e, f.standard.Undeclared) || e.isHold() && f.keepsHold(s, e))
		if kept || r.former {
			spent += h.keeping.cost
		}
		if r.blocks(e) && !kept && !f.Standard.isStoodInBy(e) {
			conflicts = append(conflicts, e)
		}
	}
	return conflicts
}

// standing is that of the survey's plan, of which all after a time is reserved. An overlap that is over is no flag.
func (v *survey) standing(s *state, after int64) Standing {
	st := s.standing(v.rivalry.priority, v.entries(after))
	if len(st.Flags) > 0 && !s.former.Load() {
		st.Flags = s.standing(v.rivalry.priority, v.entries(s.shownNow.Load())).Flags
	}
	return st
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

// NoClaim in a commit's key waives its claim, from pool version 5 on. It is for a sender that may not try again.
var NoClaim = Token{'n', 'o', ' ', 'c', 'l', 'a', 'i', 'm'}

// settleClaim ends the filing's claim, and makes a new one if v refuses a priority above 0
// only for missed tokens. A claim defers lower priorities on the plan's volumes for a second.
// They then cannot change their tokens, so the next try, with those that v lists, gets through.
// A standard intent needs its neighbours' tokens too, so it claims all that its key covers.
func (s *state) settleClaim(f *filing, v *Verdict) {
	earned := v.Outcome == Refused && len(v.Conflicts)+len(v.ClosedRegions) == 0 && f.Priority > 0 && (s.version() < 5 || !f.key[NoClaim])
	if !earned && s.claims.Len() == 0 {
		return
	}
	a, id := s.accounts[f.party], scoped(f.party, f.ID)
	old, had := s.claims.Get(row{id: id})
	if earned && (had || a.claims < maxClaims) {
		claimed, w := f.granted, f.weight
		if f.Standard != nil && f.Standard.Near != nil {
			claimed, w = newShape(f.Standard.Near), weigh(f.Standard.Near)
		}
		s.swap(s.claims, old, &Entry{
			ID: id, Kind: claim, Priority: f.Priority, Owner: a.id, Plan: claimed.Plan,
			Expires: s.clock.Run + claimLife, weight: w,
		}, claimed, s.cursor)
	} else if had {
		s.swap(s.claims, old, nil, nil, s.cursor)
	}
}

// claimed reports whether a higher priority may have a claim on any of a reservation in force.
func (s *state) claimed(e *Entry) (claimed bool) {
	if s.claims.Len() == 0 {
		return false
	}
	s.sky.settle()
	q := s.searcher()
	defer q.release()
	enough := s.metered(e.Owner, e.Priority, freeWork(e.Plan), func(m *geo.Meter) { claimed = Sky{q, m}.Claimed(e.Plan, e.Priority) })
	return claimed || !enough
}

func (s *state) lapseClaims() {
	for _, r := range s.claims.Items() {
		if r.entry.Expires <= s.clock.Run {
			s.swap(s.claims, r, nil, nil, s.cursor)
		}
	}
}
