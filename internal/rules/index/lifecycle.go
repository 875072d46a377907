package index

import "github.com/airpact/airpact/internal/rules/geo"

// This file judges the commands that follow a clearance: Activate and Close. Those for a flight
// in the air are in sight.go and declare.go.

// on makes a step out of a rule about one existing entry.
func on(id ID, rule func(*state, row) *Verdict) step {
	return func(s *state) *Verdict {
		r := s.row(id)
		if r.entry == nil {
			return notFound()
		}
		r.prefetch()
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
		} else if s.mayMeetMisdated(c.ID, r.entry.Plan) {
			return timeBehind()
		}
		if survey == nil || survey.asked != r.entry.Plan || survey.rivalry.priority != r.entry.Priority {
			survey = s.activationOf(r.entry)
		}
		if v := survey.conclude(s, party, baseWork, laneOf(c.OutOfLine)); v != nil {
			return v
		}
		_, deferred := survey.overlapped(geo.Always)
		v := &Verdict{Outcome: Done, Standing: survey.standing(s, geo.Always)}
		v.Conflicts = v.Flags
		if len(v.Flags) > 0 && !s.legacy.Load() { // The past blocks nobody.
			v.Conflicts = s.standing(r.entry.Priority, survey.entries(s.clock.Now)).Flags
		}
		if len(v.Conflicts) > 0 {
			v.Outcome = Refused
			v.Reason = "the flight is flagged: move it, or wait for the conflict to go"
			return v
		}
		switch closed, isKnown := s.closingPad(c.ID, r.entry.Plan, r.entry.cutPad); {
		case r.entry.hasLeftItsPad():
		case !isKnown:
			return startTooWide()
		case len(closed) > 0:
			v.Outcome, v.Conflicts, v.Flags, v.Reason = Refused, closed, closed, "the flight's pad is closed: move it, or wait for the restriction to go"
			return v
		}
		test := s.placeTest(c.ID, nil, c.AnswerBy)
		places, waits := test.against(survey.shape), test.mustWait(survey.shape)
		s.accounts[party].draw(s.clock.Run, test.work-baseWork)
		if places.crowded {
			return tooManyPlaces()
		} else if drones := places.joinedTo(survey.holdsAgainstActivation(s, c.AnswerBy)); len(drones) > 0 {
			v.Outcome, v.Conflicts, v.Flags, v.Reason = Refused, drones, drones, notSeenToLeave
			return v
		} else if waits {
			return timeBehind()
		} else if deferred || c.Trial {
			return deferral()
		}
		if r.entry.State.Flying() { // Its new plan has passed the check, and it has a pass already.
			return &Verdict{Outcome: Repeated}
		}
		e := r.entry.restated(&s.clock, Activated)
		if !s.former.Load() {
			e.ActivatedWith = e.Token
		}
		e.Token, e.Replaced, e.PassHash, e.PassKey = newToken(c.Nonce, s.seq), Token{}, c.PassHash, c.PassKey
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
	case e.IsShifted() && c.IfMatch == Token{}:
		return because(NeedsToken, "a shift has moved this flight: read its new times, and activate it with its token in If-Match")
	case e.awaitsTakeOffCheck(s.version()) && (c.IfMatch == Token{} || c.IfMatch == e.Token):
		return s.spend(party)
	case e.State.Flying() && (c.IfMatch == Token{} || c.IfMatch == e.Token || c.IfMatch == e.ActivatedWith || s.former.Load()):
		return &Verdict{Outcome: Repeated}
	case e.formerlyActivatedAsFiled():
		return &Verdict{Outcome: Repeated}
	case s.version() >= 5 && e.State == Accepted && e.Expires <= s.clock.SoonestPossible():
		// Pool time is too far behind to have ended the flight. Its owner is told that it has gone, so it must not read as accepted afterwards.
		ended := s.close(s.row(e.ID), Ended)
		return gone(ended).about(ended)
	case c.IfMatch != Token{} && c.IfMatch != e.Token:
		return wrongToken()
	case c.Seal != e.Seal:
		return e.checkSeal(c.Seal)
	}
	return s.spend(party)
}

func (c *Close) prepare(_ *state, party string) step {
	if c.State != Ended && c.State != Cancelled || c.Standard != (c.Source == FromStandard) {
		return answer(because(Invalid, "an entry is closed as ended or cancelled, through its own source"))
	}
	closing := on(c.ID, func(s *state, r row) *Verdict {
		e := r.entry
		switch {
		case s.stewardOf(e) != party && !c.bears(e), e.Source != c.Source, e.Authority != c.Authority, e.Flight != ID{}:
			return notYours()
		case e.State == Cancelled && c.State == Ended:
			return gone(e)
		case e.State.Closed():
			return &Verdict{Outcome: Repeated}
		case c.IfMatch != Token{} && c.IfMatch != e.Token:
			return wrongToken()
		}
		if v := s.checkByHand(party, e, c.IfMatch, c.Basis); v != nil {
			return v
		}
		if c.Import == (Import{}) {
			s.liftCopiesOf(e)
		}
		s.changeByHand(e)
		if c.State == Cancelled {
			return &Verdict{Outcome: Done, Entry: s.cancel(r)}
		}
		return &Verdict{Outcome: Done, Entry: s.close(r, c.State)}
	})
	return func(s *state) *Verdict {
		if e := s.row(c.ID).entry; e != nil && c.Secret != (Secret{}) && !c.bears(e) && !s.former.Load() {
			return because(Forbidden, "secret: it is not the end_secret of the flight's present plan")
		}
		if c.State == Ended && c.Source == FromFlight {
			s.endTrail(party, c)
		}
		if c.State == Ended && c.Source == FromFlight && len(s.hazards.of(c.ID)) > 0 {
			s.land(party, c)
		}
		return closing(s)
	}
}

// bears reports whether c ends e with its secret.
func (c *Close) bears(e *Entry) bool {
	return c.State == Ended && c.Secret != Secret{} && c.Secret.Hash() == e.EndHash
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
