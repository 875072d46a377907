package index

// This file chooses between a command's live rule and its rule for replay: see editions.go.

// replayed is a command that was judged in another way before format 4. Its own prepare has only the live rule.
type replayed interface {
	prepareReplay(s *state, party string) step
}

var _ = []replayed{(*Clock)(nil), (*Handoff)(nil), (*Recover)(nil), (*Stray)(nil)}

// prepare prepares a command by the state's present rules. If those change before its turn, adopt prepares it again.
func (s *state) prepare(party string, c Command) step {
	if old, differs := c.(replayed); differs && s.before4.Load() {
		return old.prepareReplay(s, party)
	}
	return c.prepare(s, party)
}

// What a short round added to run time was never paid back.
func (c *Clock) prepareReplay(_ *state, party string) step {
	if v := c.check(); v != nil {
		return answer(v)
	}
	return func(s *state) *Verdict {
		s.hearBefore4(party, c)
		s.endRound()
		s.actOnTime()
		return &Verdict{Outcome: Done}
	}
}

// Custody never went back with the present. Before format 3, it went by pool time.
func (c *Handoff) prepareReplay(s *state, party string) step {
	s.findLegsAhead(c.ID)
	return on(c.ID, func(s *state, r row) *Verdict {
		present := s.present()
		if s.former.Load() {
			present = s.clock.now
		}
		return s.handOff(r, party, max(c.At, r.entry.CustodySince), present)
	})
}

func (c *Recover) prepareReplay(s *state, party string) step {
	if s.former.Load() {
		return c.prepareFormer(party)
	}
	return on(c.ID, func(s *state, r row) *Verdict {
		if v := c.check(party, r.entry); v != nil {
			return v
		}
		return s.recoverFormat3(r)
	})
}

// In format 3 a declared hazard had no places, and its flight was settled by its sighting.
func (c *Stray) prepareReplay(s *state, party string) step {
	if s.former.Load() {
		return c.prepareFormer(s, party)
	}
	if v := c.check(); v != nil {
		return answer(v)
	}
	publish, why := func(*state, *Entry) *Verdict { return nil }, byWord
	if c.Plan != nil {
		publish, why = c.prepareVolumesFormat3(s, party), byVolumes
	}
	return on(c.ID, func(s *state, r row) *Verdict {
		if v := s.checkMayStray(party, r.entry); v != nil {
			return v
		}
		e := s.restated(r.entry, max(c.State, r.entry.State))
		if v := publish(s, r.entry); v != nil {
			return v
		}
		return &Verdict{Outcome: Done, Entry: s.settle(r, e, nil, why)}
	})
}

func (c *Stray) prepareVolumesFormat3(s *state, party string) func(*state, *Entry) *Verdict {
	sh, w, near := newShape(c.Plan), weigh(c.Plan), byPlan(s.get(c.ID), c.staysNear)
	return func(s *state, flight *Entry) *Verdict {
		if v := c.checkVolumes(s, party, flight, near); v != nil {
			return v
		}
		return s.declare(c.hazard(s, party, flight, w), sh)
	}
}
