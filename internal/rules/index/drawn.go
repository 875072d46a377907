package index

import (
	"math"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/pooltime"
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
	// altitudeStepM is what reported heights are rounded to.
	altitudeStepM = 10
	// briefLife is how long the hazard of a brief excursion lasts. It is withdrawn or has grown well before that.
	briefLife = 30 * second
	// leastLife is what a hazard has left after any report: five minutes, and all that the present may trail by.
	leastLife = HazardLife/2 + MaxForesight
	// hazardWork is what publishing a hazard costs, in the units of expiryBudget.
	hazardWork = 16
)

// drawHazard gives a flight the hazard that its places and its state call for. Unless it is drawn anew, one that is
// there stays while it is near enough in space and time, since each new token disturbs the neighbours.
func (s *state) drawHazard(e *Entry, anew bool) {
	present, drawn := s.clock.Present(), s.hazards.drawn(e.ID).entry
	left := max(e.Places.lapse(), e.declaredUntil) - s.clock.Run
	if e.brief {
		left = briefLife
	}
	if e.isSeenSinceDeclared() {
		e.presumed = nil
	}
	isUnseen := s.version() >= 5 && e.declared && e.Places.Newest() == nil
	if isUnseen && (anew || drawn == nil) {
		e.presume(&s.clock, drawn)
	}
	volumes := e.hazardSpace(drawn, present, distrustsLateReports(s.version()))
	for i := range volumes {
		volumes[i].Start, volumes[i].End = s.clock.SoonestPossible(), e.latestBy(&s.clock)+left
	}
	if left <= 0 || drawn != nil && !anew && drawn.servesFor(e.State, volumes) {
		return
	}
	if p, err := geo.NewPlan(volumes); err == nil {
		s.publishHazardAt(e, p, s.clock.HazardDate())
	}
}

// latestBy is the time from which a flight's hazard counts its life.
// Before version 6 that took two clocks, and in version 5 the drone's own counted as one.
func (e *Entry) latestBy(t *pooltime.Clock) int64 {
	if t.TakesHarmlessBounds() {
		return t.HazardDate()
	}
	newest := e.Places.Newest()
	if newest == nil || t.Version() < 5 {
		return t.Latest()
	}
	byDrone := min(newest.Dated+t.Run-newest.logged(), t.LatestPossible())
	if byDrone <= t.Latest()+ReportLead+ClockLead {
		return t.Latest()
	}
	return byDrone
}

// hazardSpace returns the volumes of a flight's hazard, that of its newest place first. drawn may be nil.
// distrustsLate says that a held-up report from outside the plan does not show that the drone has left its other places.
func (e *Entry) hazardSpace(drawn *Entry, present int64, distrustsLate bool) (volumes []geo.Volume) {
	if e.State == Activated && e.Places.hasLost() {
		return e.Places.lostSpace()
	}
	radiusM := float64(NonconformingRadiusM)
	if e.State == Contingent {
		radiusM = ContingentRadiusM
	}
	if e.Places.Newest() != nil || e.declared || !e.Places.anyAloft() {
		volumes = e.vouchedSpace(drawn, radiusM, present, distrustsLate)
	}
	for _, p := range e.Places {
		switch {
		case !p.followed:
		case p.onPad && !e.declared:
			volumes = appendUnlike(volumes, p.Space.Volumes()...)
		default:
			volumes = appendUnlike(volumes, p.hazard(radiusM)...)
		}
	}
	return volumes
}

// vouchedSpace is hazardSpace for an off-nominal flight, without its unvouched places.
func (e *Entry) vouchedSpace(drawn *Entry, radiusM float64, present int64, distrustsLate bool) (volumes []geo.Volume) {
	newest := e.Places.Newest()
	round := func(at Fix) []geo.Volume { return []geo.Volume{cylinder(at.Point(), float64(at.AltitudeM), radiusM)} }
	var presumed []geo.Volume
	if e.presumed != nil {
		presumed = withRadius(e.presumed.Volumes(), radiusM)
	}
	switch {
	case newest != nil:
	case presumed != nil:
		return presumed
	case !e.declared: // It has only what an upgrade kept of its holds.
		return e.Places[0].Space.Volumes()
	case drawn != nil && isCylinder(drawn.Plan.Volume(0)):
		old := drawn.Plan.Volume(0)
		return round(fixAt(old.Center, old.CeilingM-HazardAboveM, 1))
	default:
		return round(e.dueAt(present))
	}
	// Whoever declares doubts where the drone is, and a contingent drone may only be passing over its pad.
	passesOver := e.State == Contingent && drawn != nil && isCylinder(drawn.Plan.Volume(0))
	padWillDo := !e.declared && !passesOver
	hasLeftPlan := func(p *Place) bool {
		last := e.Places.of(p.device).Newest()
		if distrustsLate && p.mayHaveOutdated(last.Dated, last.logged()) {
			return false
		}
		return last.Course.Astray() && !last.doubted
	}
	for _, p := range slices.Concat(Places{newest}, e.Places) {
		space := p.hazard(radiusM)
		switch {
		case p.Course == noCourse, p.Course == inPlan && hasLeftPlan(p):
			continue
		case p.onPad && padWillDo, p.Course == nearPlan && e.brief && !p.lost:
			space = p.Space.Volumes()
		}
		volumes = appendUnlike(volumes, space...)
	}
	return appendUnlike(volumes, presumed...)
}

// hazard returns the space of a hazard with a radius round a place.
func (p *Place) hazard(radiusM float64) []geo.Volume {
	at := p.centre()
	round := []geo.Volume{cylinder(at.Point(), float64(at.AltitudeM), radiusM)}
	switch {
	case p.device == folded:
		return append(round, p.Space.Volumes()...)
	case p.remote:
		return round
	}
	return append(round, p.wideFringe()...)
}

// appendUnlike appends those of some volumes that are not nearly like one that is there.
func appendUnlike(volumes []geo.Volume, more ...geo.Volume) []geo.Volume {
	for _, v := range more {
		if !slices.ContainsFunc(volumes, func(other geo.Volume) bool { return nearlyAlike(v, other) }) {
			volumes = append(volumes, v)
		}
	}
	return volumes
}

// servesFor reports whether a drawn hazard is near enough to some volumes, which all have the same times.
func (e *Entry) servesFor(state State, volumes []geo.Volume) bool {
	start, end := e.Plan.Span()
	wanted := volumes[0]
	switch {
	case e.State < state, start > wanted.Start:
		return false
	case end < wanted.End-min(HazardLife-leastLife, (wanted.End-wanted.Start)/2):
		return false
	case end > wanted.End+HazardLife: // Wrong clocks dated it.
		return false
	}
	return slices.EqualFunc(e.Plan.Volumes(), volumes, nearlyAlike)
}

// nearlyAlike reports whether two volumes are the same space, or are cylinders of which each holds a drone that the other was drawn for.
func nearlyAlike(a, b geo.Volume) bool {
	if a.RadiusM != b.RadiusM || !slices.Equal(a.Polygon, b.Polygon) {
		return false
	}
	if isCylinder(a) && isCylinder(b) {
		return geo.DistanceM(a.Center, b.Center) <= a.RadiusM/4 && math.Abs(a.CeilingM-b.CeilingM) <= driftHeightM
	}
	return a.Center == b.Center && a.FloorM == b.FloorM && a.CeilingM == b.CeilingM
}

// dueAt guesses where a drone is that has no place: at the top of the volume that it should be in.
func (e *Entry) dueAt(present int64) Fix {
	best, least := 0, geo.Forever
	for i := range e.Plan.Len() {
		start, end := e.Plan.Times(i)
		if off := max(start-present, present-end, 0); off < least {
			best, least = i, off
		}
	}
	return middleOf(e.Plan, best)
}

// middleOf returns the middle of a volume's top.
func middleOf(p *geo.Plan, i int) Fix {
	const steps = 10
	const turn = 360 * fixSteps / steps
	v, box := p.Volume(i), p.Box(i)
	at := fixAt(v.Center, v.CeilingM, steps)
	if v.Polygon != nil {
		at.Lng = steps * int((int64(int32(box.West+box.Width/2))*turn+1<<31)>>32)
		at.Lat = steps * int(((int64(box.South)+int64(box.North))/2*turn+1<<31)>>32)
	}
	return at
}

func roundedHeight(altitudeM float64) int {
	return altitudeStepM * int(math.Round(altitudeM/altitudeStepM))
}

// overPad returns the space of a drone at a pad. It is the pad's own volume, and
// reaches lower only for a drone that is at its floor or under it.
func overPad(pad geo.Volume, altitudeM float64) geo.Volume {
	if altitudeM < pad.FloorM+altitudeStepM {
		pad.FloorM = max(min(altitudeM, pad.FloorM)-underPadM, geo.MinAltitudeM)
	}
	return pad
}

// cylinder returns the space of a hazard anywhere else.
func cylinder(at geo.LngLat, altitudeM, radiusM float64) geo.Volume {
	ceilingM := min(max(altitudeM+HazardAboveM, geo.MinAltitudeM+HazardAboveM+HazardBelowM), geo.MaxAltitudeM)
	return geo.Volume{Center: at, RadiusM: radiusM, FloorM: ceilingM - HazardAboveM - HazardBelowM, CeilingM: ceilingM}
}

func isCylinder(v geo.Volume) bool {
	return (v.RadiusM == NonconformingRadiusM || v.RadiusM == ContingentRadiusM) && math.Round(v.CeilingM-v.FloorM) == HazardAboveM+HazardBelowM
}

// withinReach keeps a false report from closing sky far from its flight.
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
