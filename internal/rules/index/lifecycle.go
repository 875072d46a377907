package index

import (
	"crypto/sha256"

	"github.com/airpact/airpact/internal/rules/geo"
)

// This file judges the commands that follow a clearance: Activate, Close, Stray and Recover.

// on makes a step out of a rule about one existing entry.
func on(id ID, rule func(*state, row) *Verdict) step {
	return func(s *state) *Verdict {
		r := s.row(id)
		if r.entry == nil {
			return notFound()
		}
		v := rule(s, r)
		if v.Entry == nil {
			v.Entry = r.entry
		}
		return v
	}
}

// isFlight reports whether e has a life of activation, custody and hazards.
func (e *Entry) isFlight() bool { return e.Kind == Reservation && e.Source != FromStandard }

func (c *Activate) prepare(s *state, party string) step {
	var survey *survey
	if e := s.get(c.ID); e != nil && e.Owner == party && e.State == Accepted && !c.OutOfLine {
		survey = s.activationOf(e)
		survey.begin(s, baseWork, c.bill)
	}
	return on(c.ID, func(s *state, r row) *Verdict {
		if v := s.foresee(c.AnswerBy, 0, c.ID, r.entry.Plan); v != nil {
			return v
		}
		if v := c.admit(s, party, r.entry); v != nil {
			return v
		}
		if survey == nil || survey.asked != r.entry.Plan || survey.rivalry.priority != r.entry.Priority {
			survey = s.activationOf(r.entry)
		}
		if v := survey.conclude(s, party, baseWork, laneOf(c.OutOfLine)); v != nil {
			return v
		}
		hits, deferred := survey.overlapped(geo.Always)
		v := &Verdict{Outcome: Done, Standing: s.standing(r.entry.Priority, entriesOf(hits))}
		v.Conflicts = v.Flags
		if len(v.Flags) > 0 && !s.legacy.Load() { // The past blocks nobody.
			v.Conflicts = s.standing(r.entry.Priority, survey.entries(s.clock.now)).Flags
		}
		if len(v.Conflicts) > 0 {
			v.Outcome = Refused
			v.Reason = "the flight is flagged: move it, or wait for the conflict to go"
			return v
		} else if deferred || c.Trial {
			return deferral()
		}
		e := s.restated(r.entry, Activated)
		e.Token, e.Replaced, e.PassHash = newToken(c.Nonce, s.seq), Token{}, c.PassHash
		s.write(r, e, nil)
		return v.about(e)
	})
}

func (s *state) activationOf(e *Entry) *survey {
	v := standingOf(e)
	v.rivalry.set(s, e.Priority, false, nil)
	return v
}

func (c *Activate) admit(s *state, party string, e *Entry) *Verdict {
	switch {
	case e.Owner != party || !e.isFlight():
		return notYours()
	case e.State.Closed():
		return gone(e)
	case e.State.Flying():
		return &Verdict{Outcome: Repeated}
	case c.IfMatch != Token{} && c.IfMatch != e.Token:
		return wrongToken()
	}
	return s.spend(party)
}

func (c *Close) prepare(_ *state, party string) step {
	if c.State != Ended && c.State != Cancelled || c.Standard != (c.Source == FromStandard) {
		return answer(because(Invalid, "an entry is closed as ended or cancelled, through its own source"))
	}
	closing := on(c.ID, func(s *state, r row) *Verdict {
		e := r.entry
		bearer := c.State == Ended && c.Secret != Secret{} && c.Secret.Hash() == e.EndHash
		switch {
		case e.Owner != party && !bearer, e.Source != c.Source, e.Authority != c.Authority, e.Flight != ID{}:
			return notYours()
		case e.State == Cancelled && c.State == Ended:
			return gone(e)
		case e.State.Closed():
			return &Verdict{Outcome: Repeated}
		case c.IfMatch != Token{} && c.IfMatch != e.Token:
			return wrongToken()
		}
		if c.State == Cancelled && e.Seen != nil {
			return &Verdict{Outcome: Done, Entry: s.cancelAloft(r)}
		}
		return &Verdict{Outcome: Done, Entry: s.close(r, c.State)}
	})
	return func(s *state) *Verdict {
		if c.State == Ended && c.Source == FromFlight && len(s.hazards[c.ID]) > 0 {
			s.land(party, c.ID)
		}
		return closing(s)
	}
}

// checkFlying refuses all but a flight that may be in the air.
func (e *Entry) checkFlying() *Verdict {
	switch {
	case !e.isFlight():
		return notYours()
	case e.State.Closed():
		return gone(e)
	case !e.State.Flying():
		return because(WrongState, "the flight is not activated")
	}
	return nil
}

// checkWatcher refuses all but the owner and the custodian of a flying flight.
func (e *Entry) checkWatcher(party string) *Verdict {
	if party != e.Owner && party != e.Custodian {
		return because(Forbidden, "only the flight's owner or custodian may report on it")
	}
	return e.checkFlying()
}

func (c *Stray) prepare(s *state, party string) step {
	if c.State != Nonconforming && c.State != Contingent || c.Plan == nil || c.Plan.Len() > MaxHazardVolumes {
		return answer(because(Invalid, "a hazard has 1 to %d volumes, and makes its flight nonconforming or contingent", MaxHazardVolumes))
	}
	sh, w := newShape(c.Plan), weigh(c.Plan)
	near := byPlan(s.get(c.ID), func(flight *geo.Plan) bool { return c.staysNear(flight, s.legacy.Load()) })
	return on(c.ID, func(s *state, r row) *Verdict {
		if v := r.entry.checkWatcher(party); v != nil {
			return v
		}
		start, end := c.Plan.Span()
		if now := s.clock.now; end <= now || end > s.latestFor(party)+HazardLife+ClockLead || start < now-MaxWindow {
			return because(Invalid, "a hazard must end within the next %d s, and have started within a day", HazardLife/second)
		}
		if !near(r.entry) {
			return because(Invalid, "a hazard must stay within %d m of its flight", HazardReachM)
		}
		if !s.legacy.Load() {
			if v := c.checkReach(s, r.entry); v != nil {
				return v
			}
		}
		old, owner := s.hazardOf(c.ID, party), s.accounts[party]
		hazard := &Entry{
			ID: old.id, Kind: Hazard, Source: r.entry.Source, State: max(c.State, r.entry.State), Owner: owner.id,
			Custodian: owner.id, Token: newToken(c.Nonce, s.seq), Plan: c.Plan, Flight: c.ID,
			StateSince: s.present(), Expires: end, weight: w,
		}
		if c.Drawn {
			hazard.Drawing = ByNode
		}
		if v := owner.afford(s.rules.Load().quotas(party), old.entry, hazard); v != nil {
			return v
		}
		if old.entry == nil {
			hazard.ID = s.unusedID(hazard.Token)
		}
		s.write(old, hazard, sh)
		if c.Drawn && party == r.entry.Owner { // Its node knows better than the index where the drone is.
			s.withdraw(s.standInHazards(c.ID))
		}
		return &Verdict{Outcome: Done, Entry: s.restate(r, hazard.State)}
	})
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

// latestFor is the latest that it may be now, by the pool's clocks or by party's own.
// A provider that doubts the pool's time may keep a hazard for longer, by up to a day.
func (s *state) latestFor(party string) int64 {
	if s.legacy.Load() {
		return s.clock.now
	}
	return max(s.present(), min(s.accounts[party].watch.last.Now, s.present()+MaxWindow))
}

// hazardOf returns the hazard that party has published for a flight.
func (s *state) hazardOf(flight ID, party string) row {
	for _, id := range s.hazards[flight] {
		if r := s.row(id); r.entry.Owner == party && r.entry.Drawing != ByIndex {
			return r
		}
	}
	return row{}
}

// unusedID derives an id that no entry has, so that nobody can stop a hazard by taking its id first.
func (s *state) unusedID(seed Token) ID {
	sum := sha256.Sum256(seed[:])
	for s.row(NewID(sum[:])).entry != nil {
		sum = sha256.Sum256(sum[:])
	}
	return NewID(sum[:])
}

// restate gives a flight a state, and the expiry that its hazards call for.
func (s *state) restate(r row, to State) *Entry {
	e := s.restated(r.entry, to)
	e.Expires = s.expiryOf(e)
	if *e == *r.entry {
		return r.entry
	}
	s.write(r, e, nil)
	return e
}

func (c *Recover) prepare(_ *state, party string) step {
	return on(c.ID, func(s *state, r row) *Verdict {
		if v := r.entry.checkWatcher(party); v != nil {
			return v
		}
		if r.entry.State == Contingent && party != r.entry.Owner {
			return because(WrongState, "only its owner can bring back a contingent flight")
		}
		if _, end := r.entry.Plan.Span(); r.entry.Seen != nil && (r.entry.Overdue || s.present() >= end-OverdueLead) {
			return because(WrongState, "the plan is over, and the drone is still in the air: change the plan, or end the flight")
		}
		before := s.cursor
		for _, id := range s.hazards[c.ID] {
			if hazard := s.row(id); party == r.entry.Owner || party == hazard.entry.Owner || hazard.entry.Drawing == ByIndex {
				s.close(hazard, Ended)
			}
		}
		v := &Verdict{Outcome: Done, Entry: s.restate(r, Activated)}
		if s.cursor == before {
			v.Outcome = Repeated
		}
		return v
	})
}
