package index

import "github.com/airpact/airpact/internal/rules/geo"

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

// NextCustodian is DueCustodian for a flight that may have been given a new plan on its way. Until that
// begins, its drone is still where it was, so custody stays. That is not so of a handoff which a false present made.
func (e *Entry) NextCustodian(legs []geo.Leg, at int64) string {
	if begins, _ := e.Plan.Span(); e.CustodySince <= at && at < begins {
		return e.Custodian
	}
	return DueCustodian(e.Owner, legs, at)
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
		legs := r.slot.legsIn(s.rules.Load().regionsFor(r.entry.Owner))
		due := r.entry.NextCustodian(legs, at)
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
