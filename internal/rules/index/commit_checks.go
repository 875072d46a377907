package index

import (
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

// This file holds the checks of a Commit that need no search: first those that hold in any state,
// and then, from admit on, those of the ordered step.

// check finds what is wrong with a commit in any state.
func (c *Commit) check() *Verdict {
	if c.ID == (ID{}) {
		return because(Invalid, "id: must not be zero")
	}
	if c.Standard == nil && (c.Kind > Restriction || c.Source > FromRaw || c.Kind == Restriction && c.Source != FromRaw) ||
		c.Standard != nil && (c.Kind > Hazard || c.Source != FromStandard || c.Standard.State.Closed()) ||
		c.Kind != Restriction && (c.Authority != "" || c.Notice != nil) {
		return because(Invalid, "the commit's kind, source, state and authority do not go together")
	}
	if v := c.Notice.check(); v != nil {
		return v
	}
	return c.checkPlan()
}

func (c *Commit) checkPlan() *Verdict {
	switch {
	case c.Plan == nil:
		return because(Invalid, "volumes: needs at least one volume")
	case c.Priority < 0 || c.Priority > charter.MaxPriority:
		return because(Invalid, "priority: must be 0 to %d", charter.MaxPriority)
	case c.Window != 0 && c.Kind != Reservation:
		return because(Invalid, "delay_up_to_s: only a reservation can be delayed")
	case c.From < 0 || c.From > max(0, c.Window):
		return because(Invalid, "the least delay is not in the window")
	}
	for n := range 1 + len(c.Alternatives) {
		p := c.Offered(n).Plan
		if c.Window != 0 && (c.Window < 0 || c.Window > longestWindow(p)) {
			return because(Invalid, "delay_up_to_s: must be 0 to %d for this plan; fewer or longer volumes allow up to %d",
				longestWindow(p)/second, MaxWindow/second)
		}
		if start, end := p.Span(); start <= geo.Always || end > NoEnd || end > lastTime && c.Notice == nil {
			return because(Invalid, "%s: the times are out of range", fieldOf(n))
		}
	}
	return c.checkAlternatives()
}

// fieldOf names plan n of a commit as its operator sent it.
func fieldOf(n int) string {
	if n == 0 {
		return "volumes"
	}
	return "alternatives"
}

// admit gives any verdict that does not depend on what the plan overlaps.
func (f *filing) admit(s *state, old *Entry) *Verdict {
	if v := f.checkVersion(s, old); v != nil {
		return v
	}
	if v := f.checkRights(s, f.party, old); v != nil {
		return v
	}
	if v := f.checkTimes(s.clock.Now, s.clock.AheadFrom(), f.waitsToTakeOff(s, old)); v != nil {
		return v
	}
	if v := old.checkSeal(f.Seal); v != nil {
		return v
	}
	if v := f.admitFormat3(s, old); v != nil {
		return v
	}
	return s.spend(f.party)
}

func (f *filing) checkVersion(s *state, old *Entry) *Verdict {
	switch {
	case old == nil && f.Source == FromFlight && f.ArchivedThrough < s.accounts[f.party].forgotten:
		return because(Behind, "the flight may have been closed and archived: look in the book again")
	case old == nil && f.IfMatch != Token{}:
		return notFound()
	case old == nil:
		return nil
	case s.stewardOf(old) != f.party || old.Source != f.Source || old.Authority != f.Authority || old.Flight != ID{} && old.Source == FromStandard ||
		old.Kind != f.Kind && f.Standard == nil:
		return notYours()
	case old.State.Closed():
		return gone(old)
	case f.Standard != nil && f.standard.Token != old.Token:
		return nil
	case f.Standard != nil:
		return because(WrongToken, "the new token is the present one")
	case f.Repeats(old) && (s.former.Load() || f.replaced(old) || !f.formerlyGivenBack(old)):
		return &Verdict{Outcome: Repeated, Delay: old.Delay}
	case f.IfMatch == Token{}:
		return because(NeedsToken, "this id has another plan: send its token in If-Match to change it")
	case f.IfMatch != old.Token && f.IfMatch != anyToken:
		return wrongToken()
	case f.Notice.zone() == "": // An admission or a renewal names its zone.
		return s.checkByHand(f.party, old, f.IfMatch, f.Basis)
	}
	return nil
}

// Repeats reports whether c is the request that made e, an entry with its ID. Once e has given back,
// only the token that it replaced shows that, since any other request may be asking for the whole plan again.
func (c *Commit) Repeats(e *Entry) bool {
	if e.ShiftedIn != 0 { // The request asks for the times that the flight had before.
		return false
	}
	return c.Fingerprint != Fingerprint{} && c.Fingerprint == e.Fingerprint &&
		(c.replaced(e) || !e.GivenBack && (c.IfMatch == Token{} || c.IfMatch == anyToken))
}

// replaced reports whether c names the token that e's last change replaced.
func (c *Commit) replaced(e *Entry) bool { return c.IfMatch != Token{} && c.IfMatch == e.Replaced }

func (c *Commit) checkRights(s *state, party string, old *Entry) *Verdict {
	r := s.rules.Load()
	member := r.members[party]
	if member == nil {
		return notMember(party)
	}
	if c.Priority > member.MaxPriority && (c.Kind != Hazard || s.former.Load()) && !c.onlyGivesBack(s, old) { // A hazard outranks nothing.
		return because(Forbidden, "priority: the charter lets %s use 0 to %d", party, member.MaxPriority)
	}
	if c.Kind == Restriction && c.Standard == nil {
		return r.checkAuthority(party, c.Authority)
	}
	return nil
}

// checkAuthority refuses an authority that party does not vouch for.
func (r *rules) checkAuthority(party, authority string) *Verdict {
	if a := r.charter.Authority(authority); a == nil || a.Provider != party {
		return because(Forbidden, "the charter names no such authority at %s", party)
	}
	return nil
}

// onlyGivesBack reports whether c asks for no more than old, which may be nil, holds from now on, at no higher a priority.
func (c *Commit) onlyGivesBack(s *state, old *Entry) bool {
	if old == nil || old.Kind != Reservation || c.Priority > old.Priority || len(c.Alternatives) > 0 || s.former.Load() ||
		c.Window > 0 && !old.mayHaveLeft(s.version(), s.shownPresent.Load()) {
		return false
	}
	held := holder(old.Plan, newShape(c.Plan), s.shownNow.Load())
	for i := range c.Plan.Len() {
		if !held(i) {
			return false
		}
	}
	return true
}

// stewardOf names the provider that may change or remove e. For an authority's restriction, that is
// the one which vouches for the authority now.
func (s *state) stewardOf(e *Entry) string {
	if a := s.rules.Load().charter.Authority(e.Authority); a != nil && !s.former.Load() {
		return a.Provider
	}
	return e.Owner
}

// checkTimes judges the past by pool time, and how far ahead a plan is by the present, since pool time may trail by a whole outage.
// waits is waitsToTakeOff.
func (c *Commit) checkTimes(now, present int64, waits bool) *Verdict {
	for n := 0; n <= len(c.Alternatives) && now != 0; n++ {
		switch start, end := c.Offered(n).Plan.Span(); {
		case waits && takeOffEnds(c.Offered(n).Plan)+c.Window <= now:
			return because(Invalid, "%s: even at the longest delay, the take-off is wholly in the past", fieldOf(n))
		case !waits && end <= now:
			return because(Invalid, "%s: the plan is wholly in the past", fieldOf(n))
		case c.Standard == nil && c.Notice == nil && (start > present+maxAhead || end > present+MaxEndAhead):
			return because(Invalid, "%s: a plan must start within %d days and end within %d", fieldOf(n), maxAhead/hour/24, MaxEndAhead/hour/24)
		}
	}
	return nil
}
