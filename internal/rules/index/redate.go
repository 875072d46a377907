package index

import "github.com/airpact/airpact/internal/rules/geo"

// Places count run time, so they need nothing when pool time leaps or is set back. But hazards have dates,
// and this file draws them afresh round the new time. Plans keep their owners' times.

// redate is for the moment at which time is set back to now.
func (s *state) redate(now int64) {
	if s.before4.Load() {
		s.redateFormat3(now)
		return
	}
	s.redraw(func(e *Entry) {
		e.Places = e.Places.redated(now, now+ClockLead+ReportLead)
		e.StateSince, e.declaredAt, e.changedAt = min(e.StateSince, now), min(e.declaredAt, now), min(e.changedAt, now)
	})
}

// redrawAfterLeap is for the moment after pool time or the present has leapt. It comes before anything expires.
func (s *state) redrawAfterLeap() { s.redraw(nil) }

// redraw retimes each hazard that no flight will draw again, and follows each flight in the air, after an edit if there is one.
func (s *state) redraw(edit func(*Entry)) {
	var hazards, flights []ID
	s.entries.Scan(func(r row) bool {
		switch e := r.entry; {
		case e.Kind == Hazard && (len(e.Places) > 0 || e.Drawing == ByIndex && e.StateSince > s.present()):
			hazards = append(hazards, r.id)
		case !e.isFlight() || !e.State.Flying():
		case edit != nil || e.State != Activated:
			flights = append(flights, r.id)
		}
		return true
	})
	for _, id := range hazards {
		s.retimeHazard(s.row(id))
	}
	for _, id := range flights {
		r := s.row(id)
		e := *r.entry
		if edit != nil {
			edit(&e)
		}
		s.follow(r, &e, nil, byIndex)
	}
}

// retimeHazard makes a hazard last from the present for as long as its places do, or for HazardLife if it has none.
// It leaves one that does so already, near enough.
func (s *state) retimeHazard(r row) {
	present, left := s.present(), HazardLife
	if len(r.entry.Places) > 0 {
		left = r.entry.Places.lapse() - s.runTime()
	}
	if left <= 0 || r.entry.StateSince <= present && r.entry.Expires >= present+left-ClockLead {
		return
	}
	volumes := r.entry.Plan.Volumes()
	for i := range volumes {
		volumes[i].Start, volumes[i].End = min(volumes[i].Start, present), present+left
	}
	if p, err := geo.NewPlan(volumes); err == nil { // Only its times differ from a valid plan's.
		e := *r.entry
		e.Plan, e.Token, e.weight, e.StateSince, e.Expires = p, newToken(e.Token, s.cursor), weigh(p), min(e.StateSince, present), present+left
		s.write(r, &e, newShape(p))
	}
}
