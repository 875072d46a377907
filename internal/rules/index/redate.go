package index

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/pooltime"
)

// Places count run time, so they need nothing when pool time leaps or is set back. But hazards have dates,
// and this file draws them afresh round the new time. Plans keep their owners' times, so a flight that took off in a leap gets a hazard.

// redate is for the moment at which the latest possible time goes back to now.
func (s *state) redate(now int64) {
	if s.before4.Load() {
		s.redateFormat3(now)
		return
	}
	s.rearmIntents() // It would take back what coverIntent publishes, so it comes first.
	latest := now + ClockLead + ReportLead
	for _, id := range s.entries.idsOf(func(e *Entry) bool { return e.isDatedAfter(now) || e.isFlight() && e.Places.misdated(latest) }) {
		r := s.row(id)
		if r.entry.Source == FromStandard {
			s.coverIntent(r.entry, now)
			continue
		}
		e := *r.entry
		e.Places = e.Places.redated(&s.clock, now)
		e.landing.dated = min(e.landing.dated, now)
		e.sources = e.sources.edited(func(r *sourceRecord) { r.landing.dated = min(r.landing.dated, now) })
		e.StateSince, e.declaredAt, e.changedAt = min(e.StateSince, now), min(e.declaredAt, now), min(e.changedAt, now)
		s.follow(r, &e, nil, byIndex)
	}
	s.redrawAfterLeap()
}

// isDatedAfter reports whether e is a flying flight, or an intent that is off nominal, whose last word has a later date.
func (e *Entry) isDatedAfter(now int64) bool {
	switch {
	case !e.State.Flying() || e.Flight != ID{}:
		return false
	case e.Source == FromStandard:
		return e.State != Activated && e.StateSince > now
	}
	if slices.ContainsFunc(e.sources, func(r sourceRecord) bool { return r.landing.dated-ReportLead > now }) {
		return true
	}
	return max(e.StateSince, e.declaredAt, e.changedAt, e.landing.dated-ReportLead) > now
}

// coverFalsePlans is for the moment at which pool time is set back from leaptTo, when most clocks read now.
//
// A drone took off in the leap, on a plan with the only times that the pool then took. That plan now lies in the future, and
// blocks nobody. Unless the drone has a place, its plan is all that says where it is. So a hazard holds those volumes from now.
func (s *state) coverFalsePlans(now, leaptTo int64) {
	mayHaveLeft := func(e *Entry) bool {
		begins, _ := e.Plan.Span()
		switch {
		case e.Kind != Reservation, e.State != Activated, len(e.Places) > 0:
			return false
		case max(e.StateSince, e.changedAt) <= now+ClockLead: // It was cleared by the true time.
			return false
		}
		return now < begins && begins <= leaptTo+HazardLife
	}
	for _, id := range s.entries.idsOf(mayHaveLeft) {
		r := s.row(id)
		var volumes []geo.Volume
		for _, v := range r.entry.Plan.Volumes() {
			v.Start = s.clock.Now // Pool time has stood still since the clocks were corrected, so the drone may be further on.
			volumes = appendDuring(volumes, v, v.Start, v.End-(leaptTo-now))
		}
		p, err := geo.NewPlan(volumes)
		if err != nil {
			continue
		}
		s.publishHazardAt(r.entry, p, s.clock.Now)
		if r.entry.isFlight() {
			s.follow(r, r.entry.restated(&s.clock, Nonconforming), nil, byIndex)
		}
	}
}

// coverIntent holds from now on the volumes that an intent had at the false date. It does so
// with a hazard of the index's own, since only the intent's manager may give it a new version.
func (s *state) coverIntent(e *Entry, now int64) {
	var volumes []geo.Volume
	for _, v := range s.hazards.whole(e).Volumes() {
		v.Start, v.End = min(now, s.clock.SoonestPossible()), min(v.End, now+HazardLife)
		volumes = appendDuring(volumes, v, v.Start, v.End)
	}
	if p, err := geo.NewPlan(volumes); err == nil {
		s.publishHazard(e, p)
	}
}

// redrawAfterLeap is for the moment after pool time or the present has leapt, either way. It comes before anything expires.
func (s *state) redrawAfterLeap() {
	s.rearmIntents()
	for _, id := range s.entries.idsOf(func(e *Entry) bool { return e.Kind == Hazard && (len(e.Places) > 0 || e.isMisdated(&s.clock)) }) {
		s.retimeHazard(s.row(id))
	}
	for _, id := range s.entries.idsOf(func(e *Entry) bool { return e.isFlight() && e.State.Flying() && e.State != Activated }) {
		r := s.row(id)
		s.follow(r, new(*r.entry), nil, byIndex)
	}
}

// isMisdated reports whether a hazard has its times from a present that has since gone back.
func (e *Entry) isMisdated(t *pooltime.Clock) bool {
	switch {
	case e.StateSince <= t.Present():
		return false
	case e.Drawing == ByIndex:
		return true
	case e.Source == FromStandard: // Only its manager may change it.
		return false
	}
	return e.Expires > t.Present()+HazardLife+ClockLead // No true declaration lasts so long.
}

// rearmIntents takes back the hazard of each standard intent that only a false present made overdue, so that its alarm rings when it truly ends.
func (s *state) rearmIntents() {
	early := func(e *Entry) bool {
		if a := e.astray; a != nil && a.overdue && a.ends > s.clock.Present()+MaxForesight+ClockLead {
			return true
		}
		if e.Source != FromStandard || !e.Overdue {
			return false
		}
		_, end := s.hazards.whole(e).Span()
		return end > s.clock.Present()+MaxForesight+ClockLead
	}
	for _, id := range s.entries.idsOf(early) {
		if drawn := s.hazards.drawn(id); drawn.entry != nil {
			s.close(drawn, Ended)
		}
		r := s.row(id)
		e := *r.entry
		e.Overdue, e.Expires, e.astray = false, s.hazards.expiryOf(&e), e.astray.marked(false)
		s.write(r, &e, nil)
	}
}

// retimeHazard makes a hazard last from hazardDate for as long as its places do, or for HazardLife if it has none.
// It leaves one that does so already, near enough. It dates the hazard anew, so that it is retimed again if this date proves false.
func (s *state) retimeHazard(r row) {
	if slices.ContainsFunc(r.entry.Places, func(p *Place) bool { return p.begins != 0 }) { // Run time may have missed some of the wait.
		e := *r.entry
		e.Places = e.Places.edited(func(p *Place) { p.begins = 0 })
		s.swap(s.entries, r, &e, nil, s.cursor)
		r = s.row(r.id)
	}
	date, left := s.clock.HazardDate(), HazardLife
	if len(r.entry.Places) > 0 {
		left = r.entry.Places.lapse() - s.clock.Run
	}
	if left <= 0 || r.entry.StateSince <= date && r.entry.Expires >= date+left-ClockLead {
		return
	}
	volumes := r.entry.Plan.Volumes()
	for i := range volumes {
		volumes[i].Start, volumes[i].End = min(volumes[i].Start, s.clock.SoonestPossible()), date+left
	}
	if p, err := geo.NewPlan(volumes); err == nil { // Only its times differ from a valid plan's.
		e := *r.entry
		e.Plan, e.Token, e.weight, e.StateSince, e.Expires = p, newToken(e.Token, s.cursor), weigh(p), date, date+left
		s.write(r, &e, newShape(p))
	}
}
