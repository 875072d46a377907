package index

import (
	"math"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// This file draws the hazard round a drone. A flight has at most one such hazard, which belongs to its
// owner. Declared volumes are hazards of their own, one for each provider that has declared any.

const (
	// HazardAboveM is how far above a drone the hazard that is drawn round it reaches.
	HazardAboveM = 100
	// HazardBelowM is more, because a drone in trouble comes down.
	HazardBelowM = 500
	// NonconformingRadiusM is the radius of such a hazard.
	NonconformingRadiusM = 500
	// ContingentRadiusM is its radius once the flight is contingent.
	ContingentRadiusM = 1500
	// underPadM is how far below a drone that is under its pad's volume the hazard reaches.
	underPadM = 40
	// leastLife is what a hazard has left after any report: five minutes, and all that the present may trail by.
	leastLife = HazardLife/2 + MaxForesight
	// hazardWork is what publishing a hazard costs, in the units of expiryBudget.
	hazardWork = 16
)

// drawHazard gives a flight the hazard that its sighting and its state call for. One that is there is moved only
// once the drone has used a third to a half of its margin, since each new token disturbs the neighbours.
func (s *state) drawHazard(e *Entry, why cause) {
	present, drawn := s.present(), s.indexHazard(e.ID).entry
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
		v = overPad(e.Plan, seen)
	}
	v.Start = present
	if e.State == Activated {
		v.Start = seen.Until
	}
	v.End = max(v.Start, seen.Dated, s.latest()) + HazardLife
	if drawn != nil && !declared && old.End >= max(s.latest(), seen.Dated)+leastLife {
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

// expected guesses the place of a drone that has not reported from the air: its pad if it waited
// there, and else the top of the volume that it should be in.
func (e *Entry) expected(present int64) *Sighting {
	begins, _ := e.Plan.Span()
	if e.Waiting != nil && present < begins {
		return e.Waiting.offPad()
	}
	best, least := 0, geo.Forever
	for i := range e.Plan.Len() {
		start, end := e.Plan.Times(i)
		if off := max(start-present, present-end, 0); off < least {
			best, least = i, off
		}
	}
	const turn = 360 * stepsPerDegree
	v, box := e.Plan.Volume(best), e.Plan.Box(best)
	seen := rounded(v.Center, v.CeilingM)
	if v.Polygon != nil {
		seen.Lng = int((int64(int32(box.West+box.Width/2))*turn + 1<<31) >> 32)
		seen.Lat = int(((int64(box.South)+int64(box.North))/2*turn + 1<<31) >> 32)
	}
	return &seen
}

// overPad returns the space of a hazard at a pad. It is the pad's own volume, and
// reaches lower only for a drone that is at its floor or under it.
func overPad(p *geo.Plan, seen *Sighting) geo.Volume {
	v, altitudeM := p.Volume(seen.Pad-1), float64(seen.AltitudeM)
	if altitudeM < v.FloorM+altitudeStepM {
		v.FloorM = max(min(altitudeM, v.FloorM)-underPadM, geo.MinAltitudeM)
	}
	return v
}

// cylinder returns the space of a hazard anywhere else.
func cylinder(at geo.LngLat, altitudeM, radiusM float64) geo.Volume {
	ceilingM := min(max(altitudeM+HazardAboveM, geo.MinAltitudeM+HazardAboveM+HazardBelowM), geo.MaxAltitudeM)
	return geo.Volume{Center: at, RadiusM: radiusM, FloorM: ceilingM - HazardAboveM - HazardBelowM, CeilingM: ceilingM}
}

func isCylinder(v geo.Volume) bool {
	return (v.RadiusM == NonconformingRadiusM || v.RadiusM == ContingentRadiusM) && math.Round(v.CeilingM-v.FloorM) == HazardAboveM+HazardBelowM
}

// withinReach keeps a false sighting from closing sky far from its flight.
func withinReach(hazard geo.Box, flight *geo.Plan) bool {
	around := hazard.Grown(HazardReachM)
	for i := range flight.Len() {
		if around.Meets(flight.Box(i)) {
			return true
		}
	}
	return false
}

// DeclaredVolumes is how many of a flight's hazard's volumes were declared. They come first, and no report takes them away.
func (e *Entry) DeclaredVolumes() int {
	last := e.Plan.Len() - 1
	if e.Drawing == ByIndex {
		return 0
	} else if e.Drawing == ByNode || e.legacy && isCylinder(e.Plan.Volume(last)) { // Releases before v0.4.0 told it by its shape.
		return last
	}
	return last + 1
}

func (s *state) hasDeclaredVolumes(flight ID) bool {
	return slices.ContainsFunc(s.hazards[flight], func(id ID) bool { return s.row(id).entry.DeclaredVolumes() > 0 })
}
