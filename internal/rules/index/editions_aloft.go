package index

import (
	"reflect"

	"github.com/airpact/airpact/internal/rules/geo"
)

// This file holds the rules of v0.4.0 and before for drones in the air, for replay alone: see
// editions.go. Nodes then drew a stray drone's hazard themselves, and sent sightings only now and then.

// takeOverDrones puts each flight in the air under the present rules. It runs once, as they come into
// force. The hazards that nodes drew stay until they lapse, or the drone is back inside its plan.
func (s *state) takeOverDrones() {
	for _, r := range s.entries.Items() {
		if !r.entry.isFlight() || !r.entry.State.Flying() {
			continue
		}
		e := *r.entry
		if e.Seen != nil {
			seen := *e.Seen
			seen.Dated, seen.Seq, seen.Pad = seen.Time, s.seq, samePad(e.Plan, seen.Pad, e.Plan)
			if e.State == Activated {
				_, seen.Until = Unbroken(e.Plan, seen.Time)
			}
			e.Seen = &seen
			e.locate(seen.Time)
			if e.State == Activated && seen.Pad == 0 && seen.isNear(e.Plan) { // Later reports from near by were not logged, so all round it is held until the next.
				e.Older = []*Sighting{new(seen)}
				e.Older[0].Until = 0
			}
		}
		if e.State == Activated {
			s.swap(s.entries, r, &e, nil, s.cursor)
		} else {
			e.declaredAt = e.StateSince // Its sighting may be older than what raised the alarm, which no earlier report may lift.
			for _, id := range s.hazards.of(e.ID) {
				e.declaredAt = max(e.declaredAt, s.row(id).entry.StateSince)
			}
			s.settle(r, &e, nil, byIndex)
		}
	}
}

// formerSight recorded where drones were, in a batch. If there was just one, the verdict was about it.
type formerSight struct{ flights []formerSighter }

type formerSighter struct {
	id    ID
	token Token
	Sighting
}

func (c *formerSight) fields(k *codec) {
	const most = 256
	if !k.former {
		k.fail(errEncoding)
	}
	list(k, &c.flights, most, func(f *formerSighter) {
		k.array(f.id[:])
		k.array(f.token[:])
		f.fields(k)
	})
}

func (c *formerSight) prepare(_ *state, party string) step {
	return func(s *state) *Verdict {
		v := &Verdict{Outcome: Done}
		for _, f := range c.flights {
			if one := s.sightFormer(party, f); len(c.flights) == 1 {
				v = one
			}
		}
		return v
	}
}

func (s *state) sightFormer(party string, f formerSighter) *Verdict {
	r, latest := s.row(f.id), s.clock.Present()+ClockLead
	if r.entry == nil {
		return notFound()
	} else if v := r.entry.checkWatcher(party); v != nil {
		return v.about(r.entry)
	} else if !f.Point().Valid() || s.legacy.Load() {
		return because(Invalid, "point: is not a position")
	}
	seen, was := f.Sighting, r.entry.Seen
	seen.Time = min(seen.Time, latest)
	if was != nil && was.Time > seen.Time && was.Time <= latest {
		return &Verdict{Outcome: Repeated, Entry: r.entry}
	}
	if f.token != r.entry.Token || !isSmall(r.entry.Plan, seen.Pad-1) {
		seen.Pad = 0
	}
	e := *r.entry
	e.Seen = &seen
	s.swap(s.entries, r, &e, nil, s.cursor)
	if e.Overdue && e.State == Activated && (was.Pad != seen.Pad || seen.Pad == 0 || was.AltitudeM != seen.AltitudeM) {
		_, end := e.Plan.Span()
		s.keepSkyFormer(&e, end) // It has moved in its last second.
	}
	return &Verdict{Outcome: Done, Entry: &e}
}

// alarmFormer gave an off-nominal flight no alarm, and looked only at the end of the whole plan.
func (e *Entry) alarmFormer() (at int64, ok bool) {
	if e.Seen == nil || e.State != Activated {
		return 0, false
	}
	_, at = e.Plan.Span()
	if !e.Overdue {
		at -= OverdueLead
	}
	return min(at, e.silentFrom()), true
}

func (s *state) ringFormer(r row) {
	e, present := *r.entry, s.clock.Present()
	if _, end := e.Plan.Span(); present < min(end, e.silentFrom()) {
		s.keepSkyFormer(&e, end)
		e.Overdue = true
	} else {
		if !e.Overdue || present < end {
			s.keepSkyFormer(&e, min(present, end))
		}
		e = *e.restated(&s.clock, Nonconforming)
	}
	e.Expires = s.hazards.expiryOf(&e)
	s.write(r, &e, nil)
}

func (s *state) keepSkyFormer(e *Entry, from int64) {
	v := cylinder(e.Seen.Point(), float64(e.Seen.AltitudeM), NonconformingRadiusM)
	if e.Seen.Pad != 0 {
		v = e.Seen.overPad(e.Plan)
	}
	v.Start, v.End = from, max(from, s.clock.Present())+HazardLife
	if p, err := geo.NewPlan([]geo.Volume{v}); err == nil && withinReach(p.Box(0), e.Plan) {
		s.publishHazard(e, p)
	}
}

func (c *Stray) prepareFormer(s *state, party string) step {
	if c.State != Nonconforming && c.State != Contingent || c.Plan == nil || c.Plan.Len() > MaxHazardVolumes {
		return answer(because(Invalid, "a hazard has 1 to %d volumes, and makes its flight nonconforming or contingent", MaxHazardVolumes))
	}
	sh, w := newShape(c.Plan), weigh(c.Plan)
	near := byPlan(s.get(c.ID), func(flight *geo.Plan) bool { return c.staysNear(flight, s.legacy.Load()) })
	return on(c.ID, func(s *state, r row) *Verdict {
		if v := r.entry.checkWatcher(party); v != nil {
			return v
		}
		if v := c.checkVolumes(s, party, r.entry, near); v != nil {
			return v
		}
		_, end := c.Plan.Span()
		old, owner := s.hazards.publishedBy(c.ID, party), s.accounts[party]
		hazard := &Entry{
			ID: old.id, Kind: Hazard, Source: r.entry.Source, State: max(c.State, r.entry.State), Owner: owner.id,
			Custodian: owner.id, Token: newToken(c.Nonce, s.seq), Plan: c.Plan, Flight: c.ID,
			StateSince: s.clock.Present(), Expires: end, weight: w, edition: s.edition(),
		}
		if c.drawn {
			hazard.Drawing = ByNode
		}
		if v := owner.afford(s.rules.Load().quotas(party), old.entry, hazard); v != nil {
			return v
		}
		if old.entry == nil {
			hazard.ID = s.unusedID(hazard.Token)
		}
		s.write(old, hazard, sh)
		if c.drawn && party == r.entry.Owner { // Its node knows better than the index where the drone is.
			s.withdraw(s.hazards.standIns(c.ID))
		}
		return &Verdict{Outcome: Done, Entry: s.restate(r, hazard.State)}
	})
}

// restate gives a flight a state, and the expiry that its hazards call for.
func (s *state) restate(r row, to State) *Entry {
	e := r.entry.restated(&s.clock, to)
	e.Expires = s.hazards.expiryOf(e)
	if reflect.DeepEqual(e, r.entry) {
		return r.entry
	}
	s.write(r, e, nil)
	return e
}

func (c *Recover) prepareFormer(party string) step {
	return on(c.ID, func(s *state, r row) *Verdict {
		if v := r.entry.checkWatcher(party); v != nil {
			return v
		}
		if r.entry.State == Contingent && party != r.entry.Owner {
			return because(WrongState, "only its owner can bring back a contingent flight")
		}
		if _, end := r.entry.Plan.Span(); r.entry.Seen != nil && (r.entry.Overdue || s.clock.Present() >= end-OverdueLead) {
			return because(WrongState, "the plan is over, and the drone is still in the air: change the plan, or end the flight")
		}
		before := s.cursor
		for _, id := range s.hazards.of(c.ID) {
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
