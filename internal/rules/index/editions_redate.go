package index

// This file is format 3's, for replay alone. It brings back to the present what the index itself dated while the pool's clocks had run ahead.
// A drone is where it was last heard of now, and not once the true time has reached that date.

import "github.com/airpact/airpact/internal/rules/geo"

// redateFormat3 is for the moment at which the date goes back to now. Plans and declared volumes keep their owners' times.
func (s *state) redateFormat3(now int64) {
	var hazards, flights []ID
	s.entries.Scan(func(r row) bool {
		switch e := r.entry; {
		case e.Kind == Hazard && e.Drawing == ByIndex && e.StateSince > now:
			hazards = append(hazards, r.id)
		case e.isFlight() && e.State.Flying():
			flights = append(flights, r.id)
		}
		return true
	})
	for _, id := range hazards {
		s.redateHazard(s.row(id), now)
	}
	for _, id := range flights {
		s.redateFlight(s.row(id), now)
	}
}

func (s *state) redateHazard(r row, now int64) {
	volumes := r.entry.Plan.Volumes()
	for i := range volumes {
		volumes[i].Start, volumes[i].End = min(volumes[i].Start, now), now+HazardLife
	}
	if p, err := geo.NewPlan(volumes); err == nil { // Only its times differ from a valid plan's.
		e := *r.entry
		e.Plan, e.Token, e.weight, e.StateSince, e.Expires = p, newToken(e.Token, s.cursor), weigh(p), now, now+HazardLife
		s.write(r, &e, newShape(p))
	}
}

func (s *state) redateFlight(r row, now int64) {
	e := *r.entry
	ahead := max(e.StateSince, e.declaredAt) > now
	back := func(g *Sighting) *Sighting {
		if g == nil || g.Time <= now {
			return g
		}
		moved := *g
		moved.Time, moved.Dated, ahead = now, min(g.Dated, now), true
		return &moved
	}
	e.Seen, e.Waiting, e.Began, e.Older = back(e.Seen), back(e.Waiting), back(e.Began), nil
	for _, g := range r.entry.Older {
		e.Older = append(e.Older, back(g))
	}
	if e.formerPad != nil && e.Waiting != r.entry.Waiting {
		e.holdFormerPad(e.formerPad.Volume(0), min(e.waitsUntil(), e.Waiting.lapses()))
	}
	if ahead {
		e.StateSince, e.declaredAt = min(e.StateSince, now), min(e.declaredAt, now)
		s.settle(r, &e, nil, byIndex)
	}
}
