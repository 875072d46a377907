package index

import (
	"crypto/sha256"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/rules/geo"
)

// This file judges what an operator or a custodian says of a flight in the air: Stray and Recover.

const (
	// smallDeclaration is the most vertices of a declaration that no quota refuses. It allows each volume eight.
	smallDeclaration = 8 * MaxHazardVolumes
	// smallHazard is the most that such declarations add up to, when a node joins them. Each has a volume at least.
	smallHazard = (MaxHazardVolumes - 1) * smallDeclaration
)

func (c *Stray) prepare(s *state, party string) step {
	if s.former.Load() {
		return c.prepareFormer(s, party)
	}
	if c.State != Nonconforming && c.State != Contingent || c.Plan != nil && c.Plan.Len() > MaxHazardVolumes {
		return answer(because(Invalid, "a declaration has at most %d volumes, and makes its flight nonconforming or contingent", MaxHazardVolumes))
	}
	publish, why := func(*state, *Entry) *Verdict { return nil }, byWord
	if c.Plan != nil {
		publish, why = c.prepareVolumes(s, party), byVolumes
	}
	return on(c.ID, func(s *state, r row) *Verdict {
		if v := r.entry.checkWatcher(party); v != nil {
			return v
		}
		settle := s.follow
		if s.before4.Load() {
			settle = s.settle
		}
		if !r.entry.underWay(s.clock.MayBe(s.clock.Present()) + HazardLife) {
			return because(WrongState, "the plan begins in over %d minutes, and the drone has not reported from the air: "+
				"if it has taken off, report its position first", HazardLife/(60*second))
		}
		e := r.entry.restated(&s.clock, max(c.State, r.entry.State))
		if v := publish(s, r.entry); v != nil {
			return v
		}
		e.keepAlarmCall(s.version(), party, c.Call)
		return &Verdict{Outcome: Done, Entry: settle(r, e.nameDeclaration(s.version(), c.Nonce, s.seq), nil, why)}
	})
}

// prepareVolumes returns a step that makes c's volumes the sender's hazard for a flight, or else refuses them.
func (c *Stray) prepareVolumes(s *state, party string) func(*state, *Entry) *Verdict {
	sh, w, spaces := newShape(c.Plan), weigh(c.Plan), spacesOf(c.Plan)
	near := byPlan(s.get(c.ID), func(flight *geo.Plan) bool { return c.staysNear(flight, false) })
	return func(s *state, flight *Entry) *Verdict {
		if v := c.checkVolumes(s, party, flight, near); v != nil {
			return v
		}
		old, owner := s.hazards.publishedBy(c.ID, party), s.accounts[party]
		hazard := &Entry{
			ID: old.id, Kind: Hazard, Source: flight.Source, State: max(c.State, flight.State), Owner: owner.id, Custodian: owner.id,
			Token: newToken(c.Nonce, s.seq), Plan: c.Plan, Flight: c.ID, StateSince: s.clock.Present(), weight: w, edition: s.edition(),
		}
		_, hazard.Expires = c.Plan.Span()
		if !s.before4.Load() {
			hazard.Places = placesOver(&s.clock, c.Plan, spaces)
		}
		if v := owner.afford(s.rules.Load().quotas(party), old.entry, hazard); v != nil {
			v.Reason += ": declare volumes with at most 128 vertices in all, which no quota refuses"
			return v
		}
		if old.entry == nil {
			hazard.ID = s.unusedID(hazard.Token)
		}
		s.write(old, hazard, sh)
		return nil
	}
}

// countsAsHazard reports whether a hazard counts against its owner's quota. Those that every drone may
// need do not, so that no number of other drones in trouble can leave one without.
func (e *Entry) countsAsHazard() bool {
	switch {
	case e.Drawing == ByIndex:
		return false
	case e.former, e.Source == FromStandard:
		return true
	case e.gated < 6: // It was written before joined declarations were spared.
		return e.Plan.Vertices() > smallDeclaration
	}
	return e.Plan.Vertices() > smallHazard
}

// checkVolumes refuses volumes that last too long or reach too far. near is staysNear for the flight's plan.
func (c *Stray) checkVolumes(s *state, party string, flight *Entry, near func(*Entry) bool) *Verdict {
	start, end := c.Plan.Span()
	switch now := s.clock.Now; {
	case end <= now || end > s.clock.LatestFor(party)+HazardLife+ClockLead || start < now-MaxWindow:
		return because(Invalid, "a hazard must end within the next %d s, and have started within a day", HazardLife/second)
	case !near(flight) && !flight.hasFlownAway(s.version()):
		return because(Invalid, "a hazard must stay within %d m of its flight", HazardReachM)
	case s.legacy.Load():
		return nil
	}
	return c.checkReach(s, flight)
}

// hasFlownAway reports whether a flight's hazard has followed its drone out of the plan's reach. Declared volumes may do the same.
func (e *Entry) hasFlownAway(v versions.Pool) bool {
	newest := e.Places.Newest()
	return v >= 5 && newest != nil && !e.IsNear(newest.centre())
}

// HasFlownAway reports whether volumes may be declared for a flight beyond HazardReachM of its plan.
func (x *Index) HasFlownAway(flight ID) bool {
	e := x.Get(flight)
	return e != nil && e.hasFlownAway(x.PoolVersion())
}

// staysNear gives the benefit of the doubt to a hazard that is near its flight's boxes, and too costly to place better.
func (c *Stray) staysNear(flight *geo.Plan, legacy bool) bool {
	m := geo.NewMeter(2 * baseWork)
	if legacy {
		m = nil
	}
	for i := range c.Plan.Len() {
		if !m.StaysWithin(c.Plan, i, flight, HazardReachM) {
			return false
		}
	}
	return true
}

// byPlan returns a function that gives f of an entry's plan. It works that out ahead for e,
// which may be nil, and again only if the entry has another plan by the command's turn.
func byPlan[T any](e *Entry, f func(*geo.Plan) T) func(*Entry) T {
	var assumed *geo.Plan
	var result T
	get := func(e *Entry) T {
		if e.Plan != assumed {
			assumed, result = e.Plan, f(e.Plan)
		}
		return result
	}
	if e != nil {
		get(e)
	}
	return get
}

// unusedID derives an id that no entry has, so that nobody can stop a hazard by taking its id first.
func (s *state) unusedID(seed Token) ID {
	sum := sha256.Sum256(seed[:])
	for s.row(NewID(sum[:])).entry != nil {
		sum = sha256.Sum256(sum[:])
	}
	return NewID(sum[:])
}

func (c *Recover) prepare(s *state, party string) step {
	if s.former.Load() {
		return c.prepareFormer(party)
	}
	return on(c.ID, func(s *state, r row) *Verdict {
		switch v := r.entry.checkFlying(); {
		case party != r.entry.Owner:
			return because(Forbidden, "only its owner can say that a flight is back inside its plan")
		case v != nil:
			return v
		case c.Basis < r.entry.alarmed:
			return because(Superseded, "the flight has been found off nominal since")
		}
		if s.before4.Load() {
			return s.recoverFormat3(r)
		}
		e, present := r.entry.restated(&s.clock, Activated), s.clock.Present()
		if e.Places.anyAloft() { // The operator's word is newer than the last report, but frees none of its places.
			start, end := Unbroken(e.Plan, present)
			if start > s.clock.LatestPossible()+2*ClockLead || end <= present {
				return noSkyNow()
			}
			e.until, e.heard = end, s.clock.Run
		}
		if r.entry.State == Activated && len(s.hazards.of(c.ID)) == 0 {
			return &Verdict{Outcome: Repeated}
		}
		return &Verdict{Outcome: Done, Entry: s.follow(r, e.nameDeclaration(s.version(), [16]byte{}, s.seq), nil, byWord)}
	})
}

func noSkyNow() *Verdict {
	return because(WrongState, "the plan holds no sky now, and the drone is still in the air: change the plan, or end the flight")
}
