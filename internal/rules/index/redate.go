package index

// This file brings back to the present what was dated while the pool's clocks had run ahead.
// A drone is where it was last heard of now, and not once the true time has reached that date.

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// redate is for the moment at which the date goes back to now. Plans keep their owners' times.
func (s *state) redate(before, now int64) {
	var hazards, flights, intents, backdated []ID
	s.entries.Scan(func(r row) bool {
		if r.entry.backdating.at > now && !r.entry.State.Closed() {
			backdated = append(backdated, r.id)
		}
		switch e := r.entry; {
		case e.Source == FromStandard && e.Flight == ID{} && e.State >= Nonconforming:
			intents = append(intents, r.id)
		case e.Kind == Hazard && (e.Drawing == ByIndex || e.Source != FromStandard) && e.StateSince > now:
			hazards = append(hazards, r.id)
		case e.Kind == Hazard && e.Drawing != ByIndex && e.Source != FromStandard:
			// The true time may have passed its false date by now.
			if slices.ContainsFunc(e.Plan.Volumes(), func(v geo.Volume) bool { return v.Start > now }) {
				hazards = append(hazards, r.id)
			}
		case e.isFlight() && e.State.Flying():
			flights = append(flights, r.id)
		}
		return true
	})
	for _, id := range backdated {
		r := s.row(id)
		e := *r.entry
		e.backdating.at = now
		s.swap(s.entries, r, &e, nil, s.cursor)
	}
	for _, id := range hazards {
		s.redateHazard(s.row(id), now)
	}
	for _, id := range flights {
		s.redateFlight(s.row(id), now)
		s.redateCustody(s.row(id), now)
	}
	for _, id := range intents {
		s.coverIntent(s.row(id).entry, before, now)
	}
}

// coverIntent holds from now on the volumes that an off-nominal intent was about to use at the false date.
// It does so with a hazard of the index's own, since only the intent's manager may give it a new version.
func (s *state) coverIntent(e *Entry, before, now int64) {
	var volumes []geo.Volume
	for _, v := range s.whole(e).Volumes() {
		if now < v.Start && v.Start < before+HazardLife {
			v.Start, v.End = now, min(v.Start, now+HazardLife)
			volumes = append(volumes, v)
		}
	}
	if p, err := geo.NewPlan(volumes); err == nil { // It has some.
		s.publishHazard(e, s.withIndexHazard(e.ID, p))
	}
}

// withIndexHazard returns p with the volumes of the index's own hazard for a flight, unless they are too many for one plan.
func (s *state) withIndexHazard(flight ID, p *geo.Plan) *geo.Plan {
	if drawn := s.indexHazard(flight).entry; drawn != nil {
		if both, err := geo.NewPlan(append(p.Volumes(), drawn.Plan.Volumes()...)); err == nil {
			return both
		}
	}
	return p
}

// redateHazard starts all of a hazard's volumes now. Declared ones may have been dated by a right clock
// or a wrong one, so they keep their ends unless those are further off than the whole declaration lasts.
func (s *state) redateHazard(r row, now int64) {
	start, end := r.entry.Plan.Span()
	s.retimeHazard(r, now, func(v *geo.Volume) {
		if v.Start = min(v.Start, now); r.entry.Drawing == ByIndex {
			v.End = now + HazardLife
		} else if r.entry.StateSince > now {
			v.End = min(v.End, now+max(end-start, HazardLife))
		}
	})
}

// retimeHazard puts in force a version of a hazard, dated since, whose volumes have other times.
func (s *state) retimeHazard(r row, since int64, retime func(*geo.Volume)) {
	volumes := r.entry.Plan.Volumes()
	for i := range volumes {
		retime(&volumes[i])
	}
	if p, err := geo.NewPlan(volumes); err == nil { // Only its times differ from a valid plan's.
		e := *r.entry
		e.Plan, e.Token, e.weight, e.StateSince = p, newToken(e.Token, s.cursor), weigh(p), since
		_, e.Expires = p.Span()
		s.write(r, &e, newShape(p))
	}
}

func (s *state) redateFlight(r row, now int64) {
	e := *r.entry
	ahead := max(e.StateSince, e.saidAt) > now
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
		e.StateSince, e.saidAt = min(e.StateSince, now), min(e.saidAt, now)
		s.settle(r, &e, nil, byIndex)
	}
}

// redateCustody lets custody pass to the provider that is due by the true time. It is a Change, so that this provider looks.
func (s *state) redateCustody(r row, now int64) {
	if r.entry.CustodySince > now {
		e := *r.entry
		e.CustodySince = now
		s.write(r, &e, nil)
	}
}
