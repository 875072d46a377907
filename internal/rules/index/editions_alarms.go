package index

import (
	"math"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// This file holds format 3's alarms and hazards for a drone that has a sighting, for replay alone: see editions.go.

func (e *Entry) alarmFormat3() (at int64, ok bool) {
	switch {
	case e.State == Nonconforming:
		return e.StateSince + contingentAfter, true
	case e.Seen == nil || e.State == Contingent:
		return 0, false
	case e.fliesOn() && !e.lingers:
		return min(e.leaves-lingerLead, e.silentFrom()), true
	case e.Overdue:
		return min(e.Seen.Until, e.silentFrom()), true
	}
	return min(e.Seen.Until-OverdueLead, e.silentFrom()), true
}

func (s *state) ringFormat3(r row) {
	e := *r.entry
	if e.fliesOn() && !e.lingers {
		e.lingers = true
	} else {
		e.Overdue = e.Overdue || e.State == Activated && s.clock.Present() < e.silentFrom()
	}
	s.settle(r, &e, nil, byIndex)
}

// keepSkyFormat3 leaves a hazard for a flight that is being cancelled.
func (s *state) keepSkyFormat3(e *Entry) {
	switch {
	case e.Seen != nil && s.former.Load():
		s.keepSkyFormer(e, s.clock.Now)
	case e.Seen != nil:
		e = e.restated(&s.clock, max(e.State, Nonconforming))
		s.drawHazardFormat3(e, byReport)
		s.publishHold(e)
	default:
		s.publishHold(e)
	}
}

func (s *state) recoverFormat3(r row) *Verdict {
	e, present := r.entry.restated(&s.clock, Activated), s.clock.Present()
	if e.Seen != nil { // The operator's word is newer than the sighting.
		seen := *e.Seen
		start, end := Unbroken(e.Plan, present)
		seen.Until = end
		if e.see(&seen); start > present+2*ClockLead || e.runsOut(present) {
			return noSkyNow()
		} else if start > present { // The present trails, so the plan may have begun.
			return because(Deferred, "the plan is about to begin: try again in a moment")
		}
	}
	if r.entry.State == Activated && len(s.hazards.of(e.ID)) == 0 {
		return &Verdict{Outcome: Repeated}
	}
	return &Verdict{Outcome: Done, Entry: s.settle(r, e, nil, byWord)}
}

// silentFrom is when the drone's link counts as lost. It starts again when the flight's state
// changes, so that an operator who has just activated it has time to report.
func (e *Entry) silentFrom() int64 { return max(e.Seen.Time, e.StateSince) + LinkLife }

// overdueFormat3 returns when the hazard or hold that e is still to be given would start, or geo.Forever, and a box that holds it.
func (e *Entry) overdueFormat3() (from int64, place geo.Box) {
	switch {
	case e.State != Activated:
		return geo.Forever, place
	case e.former:
		_, from = e.Plan.Span()
	default:
		from = e.Seen.Until
	}
	place = e.Seen.box().Grown(NonconformingRadiusM + 10)
	if e.Seen.Pad != 0 {
		place = e.Plan.Box(e.Seen.Pad - 1)
	}
	if e.Seen.In != 0 && (e.fliesOn() || len(e.Older) > 0) {
		place = place.Union(e.Plan.Box(e.Seen.In - 1))
	}
	if !e.fliesOn() {
		return from, place
	}
	if e.lingers {
		return min(from, e.lingersUntil()), place
	}
	return e.leaves, place
}

// drawHazardFormat3 gives a flight the hazard that its sighting and its state call for. One that is there is moved only
// once the drone has used a third to a half of its margin, since each new token disturbs the neighbours.
func (s *state) drawHazardFormat3(e *Entry, why cause) {
	present, drawn := s.clock.Present(), s.hazards.drawn(e.ID).entry
	var old geo.Volume
	if drawn != nil {
		old = drawn.Plan.Volume(0)
	}
	declared, seen := why == byWord || why == byVolumes, e.Seen
	switch {
	case seen != nil:
	case drawn != nil:
		seen = new(rounded(old.Center, old.CeilingM-HazardAboveM))
	default:
		seen = e.expected(present)
	}
	v := cylinder(seen.Point(), float64(seen.AltitudeM), NonconformingRadiusM)
	if e.State == Contingent {
		v.RadiusM = ContingentRadiusM
	}
	// Whoever declares doubts where the drone is, and a contingent drone may only be passing over its pad.
	atPad := seen.Pad != 0 && !declared && (e.State != Contingent || !isCylinder(old))
	if atPad {
		v = seen.overPad(e.Plan)
	}
	v.Start = present
	if e.State == Activated {
		v.Start = seen.Until
	}
	v.End = max(v.Start, seen.Dated, s.clock.Latest()) + HazardLife
	if drawn != nil && !declared && old.End >= max(s.clock.Latest(), seen.Dated)+leastLife {
		holds := seen.box().Grown(v.RadiusM/3).Meets(new(rounded(old.Center, 0)).box()) && math.Abs(old.CeilingM-v.CeilingM) < HazardAboveM/2
		if atPad {
			holds = old.Center == v.Center && slices.Equal(old.Polygon, v.Polygon) && old.CeilingM == v.CeilingM &&
				(old.FloorM <= v.FloorM || old.FloorM <= float64(seen.AltitudeM-altitudeStepM))
		}
		outlasts := why == byReport && old.End > v.End+HazardLife // Wrong clocks dated it.
		if holds && !outlasts && old.RadiusM == v.RadiusM && old.Start <= v.Start && drawn.State >= e.State {
			return
		} else if why == byIndex { // Nothing has been heard of the drone, so it is kept no longer.
			v.End = old.End
		}
	}
	if p, err := geo.NewPlan([]geo.Volume{v}); err == nil && withinReach(p.Box(0), e.Plan) {
		s.publishHazard(e, p)
	}
}

// expected guesses the place of a drone that has not reported from the air.
func (e *Entry) expected(present int64) *Sighting {
	begins, _ := e.Plan.Span()
	if e.Waiting != nil && present < begins {
		return e.Waiting.offPad()
	}
	at := e.dueAt(present)
	return &Sighting{Lng: at.Lng / 10, Lat: at.Lat / 10, AltitudeM: at.AltitudeM}
}

func (g *Sighting) overPad(p *geo.Plan) geo.Volume {
	return overPad(p.Volume(g.Pad-1), float64(g.AltitudeM))
}
