package index

import (
	"cmp"
	"slices"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/geo"
)

// approachM is how near a region a conforming drone must be for custody to pass. It allows
// for a place's rounding, and for the drift at which a drone is logged again.
const approachM = 1000

// custodyFollowsDrones reports whether custody waits for a drone, and whether legs keep to
// regions that their volumes touch. Delete it once the oldest live version is 7.
func custodyFollowsDrones(v versions.Pool) bool { return v >= 7 }

// DueCustodian names the provider that should have custody of a flight with
// these legs at a time: that of the last leg to have started. Before the first
// leg, and outside every region, it is the owner.
func DueCustodian(owner string, legs []geo.Leg, at int64) string {
	due := ""
	for _, leg := range legs {
		if leg.Start <= at {
			due = leg.Region
		}
	}
	if due == "" {
		return owner
	}
	return due
}

// NextCustodian names the provider that should have custody at a time of a flight with these legs.
func (x *Index) NextCustodian(e *Entry, legs []geo.Leg, at int64) string {
	return e.nextCustodian(x.state.Load().rules.Load(), legs, at)
}

// A plan says only when a drone may enter a region. One that is late or in trouble can be kilometres
// short, and the next provider would get its exact positions while the desk beneath it lost them. So
// custody passes to the latest leg that has begun and that the drone has reached. It never goes
// back, unless a false present made the last handoff.
func (e *Entry) nextCustodian(r *rules, legs []geo.Leg, at int64) string {
	begins, _ := e.Plan.Span()
	switch {
	case at < e.CustodySince:
		return DueCustodian(e.Owner, legs, at)
	case at < begins: // Until a new plan begins, the drone is still where it was.
		return e.Custodian
	case !custodyFollowsDrones(r.charter.InForce()), r.members[e.Custodian] == nil: // A provider that has been removed watches nothing.
		return DueCustodian(e.Owner, legs, at)
	}
	var unreached []string
	for _, leg := range slices.Backward(e.LegsAwaited(legs, at)) {
		if slices.Contains(unreached, leg.Region) {
			continue
		}
		if e.hasReached(r.regionsFor(e.Owner), leg.Region, at) {
			return cmp.Or(leg.Region, e.Owner)
		}
		unreached = append(unreached, leg.Region)
	}
	return e.Custodian
}

// LegsAwaited returns those of a flight's legs that have begun by a time, and come after its custodian's.
func (e *Entry) LegsAwaited(legs []geo.Leg, at int64) []geo.Leg {
	from, to := 0, 0
	for ; to < len(legs) && legs[to].Start <= at; to++ {
		wasDue := to == 0 || legs[to].Start <= e.CustodySince
		if wasDue && cmp.Or(legs[to].Region, e.Owner) == e.Custodian {
			from = to + 1
		}
	}
	return legs[from:to]
}

// hasReached reports whether a flight counts as in a region whose leg has begun. One that is off nominal must have
// reported from there. Any other is believed to keep to its plan, unless its reports put it far away.
func (e *Entry) hasReached(regions *geo.Regions, region string, at int64) bool {
	last := e.Places.Believed()
	if e.State != Activated {
		return last != nil && regions.At(last.Point()) == region
	}
	if last == nil || region == "" {
		return true
	}
	unheard := min(max(0, at-last.Through), placeLife) / second
	return regions.IsWithin(region, last.Point(), float64(approachM+fastMS*unheard))
}

// CustodyTime is the time by which custody is due, given Index.CustodyBy and the present. A provider may have accepted
// a moment early, or before a clock went slow, and the one that the flight is leaving must not take it back.
// But a handoff that is well ahead of the present was made before the present went back.
func (e *Entry) CustodyTime(by, present int64) int64 {
	if e.CustodySince > present+ClockLead {
		return by
	}
	return max(by, e.CustodySince)
}

// Custody is one field of one entry, so there is exactly one custodian whatever crashes.
func (c *Handoff) prepare(s *state, party string) step {
	s.mu.RLock()
	ahead := s.row(c.ID)
	s.mu.RUnlock()
	if ahead.entry != nil && ahead.entry.checkFlying() == nil {
		ahead.slot.legsIn(s.rules.Load().regionsFor(ahead.entry.Owner))
	}
	return on(c.ID, func(s *state, r row) *Verdict {
		if v := r.entry.checkFlying(); v != nil {
			return v
		}
		if r.entry.Custodian == party {
			return &Verdict{Outcome: Repeated}
		}
		by, present := s.clock.CustodyBy(), s.clock.Present()
		if s.former.Load() {
			by, present = s.clock.Now, s.clock.Now
		}
		reached := r.entry.CustodyTime(by, present)
		at := max(c.At, reached)
		if s.before4.Load() {
			at = max(at, r.entry.CustodySince)
		}
		rules := s.rules.Load()
		legs := r.slot.legsIn(rules.regionsFor(r.entry.Owner))
		due := r.entry.nextCustodian(rules, legs, at)
		if s.version() < 5 {
			due = DueCustodian(r.entry.Owner, legs, at)
		}
		if at > max(by+ClockLead, reached) || due != party {
			return because(WrongState, "custody is not due to pass to %s", party)
		}
		e := *r.entry
		e.Custodian, e.CustodySince = s.accounts[party].id, at
		s.write(r, &e, nil)
		return &Verdict{Outcome: Done, Entry: &e}
	})
}

type itinerary struct {
	regions *geo.Regions
	legs    []geo.Leg
}

// legsIn works out a plan's legs once, so that a small command cannot make it do so again and again.
func (t *slot) legsIn(regions *geo.Regions) []geo.Leg {
	known := t.itinerary.Load()
	if known == nil || known.regions != regions {
		known = &itinerary{regions, regions.Legs(t.plan)}
		t.itinerary.Store(known)
	}
	return known.legs
}
