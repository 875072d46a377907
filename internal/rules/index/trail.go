package index

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// Cancelling lands no drone. A flight that is cancelled in the air leaves its places to its drawn hazard, and its
// tombstone may go within a second. So that hazard takes the drone's further reports: it trails the drone until
// the flight is ended or the last place lapses. The flight has no plan by then, so each report is off the plan.

// maxTether is the most boxes that stand for a plan in a tether.
const maxTether = 16

// tether is what a trailing hazard keeps of its flight's plan and last place, so that a false report closes no sky far from them.
type tether []geo.Box

func tetherOf(flight *Entry) (t tether) {
	volumes := flight.Plan.Len()
	each := (volumes + maxTether - 1) / maxTether
	for from := 0; from < volumes; from += each {
		t = append(t, flight.Plan.BoxAround(from, min(from+each, volumes)))
	}
	if last := flight.Places.Believed(); last != nil { // A new plan may be far from the drone.
		t = append(t, last.box())
	}
	return t
}

func (t tether) reaches(at Fix, reachM float64) bool {
	return slices.ContainsFunc(t, at.box().Grown(reachM+NonconformingRadiusM).Meets)
}

func (t *tether) fields(k *codec) {
	list(k, (*[]geo.Box)(t), maxTether+1, func(b *geo.Box) {
		number(k, &b.West)
		number(k, &b.Width)
		number(k, &b.South)
		number(k, &b.North)
	})
}

// trails reports whether e, which may be nil, is a hazard that takes its cancelled flight's reports.
func (e *Entry) trails() bool { return e != nil && e.tether != nil }

// takeTrail gives a hazard what it needs for that, from the flight or from its own last version.
func (e *Entry) takeTrail(from *Entry) {
	e.Places, e.tether, e.declared, e.declaredUntil = from.Places, from.tether, from.declared, from.declaredUntil
	e.offSince = from.offSince
	e.PassHash, e.PassKey, e.EndHash, e.Seal = from.PassHash, from.PassKey, from.EndHash, from.Seal
}

// leaveTrail is for an activated flight that is being cancelled.
func (s *state) leaveTrail(flight *Entry) {
	e := s.restated(flight, max(flight.State, Nonconforming))
	if flight.State == Activated {
		e.offSince = s.runTime()
	}
	if e.brief = false; len(e.Places) > 0 {
		s.drawHazard(e, false)
	}
	e.Places, e.tether = e.Places.unbooked(), new(tetherOf(e))
	if !s.giveTrail(e) {
		s.leaveDormant(e)
	}
}

// giveTrail has a flight's drawn hazard take its trail, and reports whether there is such a hazard.
func (s *state) giveTrail(flight *Entry) bool {
	r := s.indexHazard(flight.ID)
	if r.entry == nil {
		return false
	}
	hazard := *r.entry
	hazard.takeTrail(flight)
	s.swap(s.entries, r, &hazard, nil, s.cursor)
	s.setDormant(flight.ID, nil)
	return true
}

// trailOf returns a cancelled flight's trailing hazard or dormant trail, or nil. A new flight may have the id by now.
func (s *state) trailOf(flight ID) *Entry {
	if drawn := s.indexHazard(flight).entry; drawn.trails() {
		return drawn
	}
	if e := s.row(flight).entry; e != nil && !e.State.Closed() {
		return nil
	}
	return s.dormant.of(flight)
}

// revokeTrail stops a cancelled flight's pass from moving its hazard.
func (s *state) revokeTrail(flight ID) {
	if old := s.dormant.of(flight); old != nil {
		trail := *old
		trail.PassHash, trail.PassKey, trail.EndHash, trail.Seal = PassHash{}, PassKey{}, [32]byte{}, 0
		s.setDormant(flight, &trail)
	}
	if r := s.indexHazard(flight); r.entry.trails() {
		hazard := *r.entry
		hazard.PassHash, hazard.PassKey = PassHash{}, PassKey{}
		s.swap(s.entries, r, &hazard, nil, s.cursor)
	}
}

// Trailing returns the hazard or the dormant trail that takes a cancelled flight's reports, or nil.
func (x *Index) Trailing(flight ID) *Entry {
	s := x.state.Load()
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.trailOf(flight)
}

// JudgeTrail is Judge for such a hazard, and a report from the air.
func (x *Index) JudgeTrail(hazard *Entry, r Report) (c *Sight, needed bool) {
	c = &Sight{ID: hazard.Flight, Fix: fixAt(r.Point, r.AltitudeM, 1), Blur: r.blur(), Dated: r.Time, Through: r.Time + offPlanStand, Course: offPlan}
	stands := false
	for _, p := range hazard.Places {
		if p.onPad && p.holds(nil, r) {
			c.OnPad, c.Stands = true, p.seq
		}
		stands = stands || p.Course.Astray() && p.standsFor(nil, r, x.RunTime())
		needed = needed || p.freedBy(c.Fix, c.Dated)
	}
	return c, needed || !stands
}

// trail applies a Sight that names no plan.
func (c *Sight) trail(party string) step {
	if c.Course != offPlan || len(c.Volumes) > 0 {
		return answer(because(Invalid, "a report that names no plan must be off the plan"))
	}
	proved, round := c.Proof.Key(c.ID, party), c.space(nil)
	if round == nil {
		return answer(because(Invalid, "point: is not a position"))
	}
	return func(s *state) *Verdict {
		trail := s.trailOf(c.ID)
		if v := c.admitTrail(s, party, proved, trail); v != nil {
			return v
		}
		flight := *trail // It has all that drawHazard reads of a flight with a place.
		if flight.ID = c.ID; trail.Kind == dormant {
			flight.Places = nil
		}
		c.free(s, &flight)
		added := c.place(s, &flight, round)
		for _, p := range trail.Places {
			if c.OnPad && p.onPad && p.seq == c.Stands { // A drone that stays over its pad closes no neighbour's.
				added.Space, added.digest, added.onPad = p.Space, p.digest, true
			}
		}
		if flight.Places = flight.Places.with(added); flight.Places == nil {
			return noRoomForPlace()
		}
		s.drawHazard(&flight, false)
		s.giveTrail(&flight)
		return &Verdict{Outcome: Done, Entry: s.indexHazard(c.ID).entry}
	}
}

func (c *Sight) admitTrail(s *state, party string, proved PassKey, hazard *Entry) *Verdict {
	if hazard == nil {
		return notFound()
	}
	allowed := party == hazard.Owner
	if proved != (PassKey{}) {
		allowed = proved == hazard.PassKey
	}
	switch {
	case !allowed:
		return because(Forbidden, "only the flight's owner or the bearer of its pass may report on it")
	case c.isAhead(s, party):
		return datedAhead()
	case !hazard.tether.reaches(c.Fix, hazard.strayReachM(s.runTime())):
		return tooFarFromPlan()
	}
	return nil
}
