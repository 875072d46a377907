package index

import "github.com/airpact/airpact/internal/rules/geo"

// Overrule is a provider's Close of a standard intent, whose manager has not said that its drone is down.
// If that may be in the air, all that the intent would have held in the next HazardLife stays, as the
// hazard of a cancelled flight does. Only the F3548 registry makes one, and it is never encoded.
type Overrule struct{ Close }

func (c *Overrule) prepare(s *state, party string) step {
	closing := c.Close.prepare(s, party)
	return func(s *state) *Verdict {
		r := s.row(c.ID)
		e := r.entry
		if e == nil || e.Owner != party || e.Source != FromStandard || !e.InAir(s.clock.MayBe(s.clock.Present())) && e.State < Nonconforming {
			return closing(s)
		}
		held, err := geo.NewPlan(s.stillHeld(e))
		if drawn := s.hazards.drawn(e.ID).entry; drawn != nil && !e.Overdue && !s.before4.Load() { // See coverIntent.
			if both, tooMany := geo.NewPlan(append(s.stillHeld(e), drawn.Plan.Volumes()...)); tooMany == nil || s.version() < 5 {
				held, err = both, tooMany
			}
		}
		if err != nil { // It has no volume so soon.
			return closing(s)
		}
		flight := *e
		flight.ID, flight.Source = s.orphanID(e), FromFlight
		s.publishHazard(&flight, held)
		return closing(s)
	}
}

// orphanID names the flight of a cancelled intent's hazard. The intent's own id is free at once, and whatever took it
// would own the hazard. No rival can use this one, since it is branded, nor any USS, since it is no version 4 UUID.
func (s *state) orphanID(e *Entry) ID {
	id := ID(newToken(e.Token, s.cursor))
	id[6], id[8] = id[6]&0x0f|0x80, id[8]&0x3f|0x80
	return s.accounts[e.Owner].brand.On(id)
}

// stillHeld returns what an intent would hold in the next HazardLife if no more were heard of it, with its overstay.
func (s *state) stillHeld(e *Entry) (held []geo.Volume) {
	whole := s.hazards.whole(e)
	_, last := whole.Span()
	for i, v := range whole.Volumes() {
		if v.End == last {
			v.End = max(last+overstayLife, e.Expires)
		} else if isAstray := e.Kind == Hazard || i >= e.Plan.Len(); isAstray && e.astray != nil {
			v.End += overstayLife
		}
		held = appendDuring(held, v, s.clock.Now, s.clock.MayBe(s.clock.Present())+HazardLife)
	}
	return held
}
