package index

import (
	"reflect"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// A drone may be in sky that neither its plan nor a published hazard holds, although nothing shows
// that it has strayed. That sky is its flight's hold:
//
//   - the volume from which it last reported, once that is about to end, since it may not have left,
//     or until that begins;
//   - its place on its pad while it waits there, since that may be in the air;
//   - the places of reports that came after its newest, since a slower clock may have dated them.
//
// A hold is a hazard in the sky, so filings, windows, alternatives, activations and advice all meet it in
// their one search. But it is not published: it flags nobody, needs no token, and no query finds it.
// It follows from the flight's entry alone, so no snapshot holds it.

const (
	// lingerLead is how long before a volume's end its hold begins to count. No clearance is answered later than that.
	lingerLead = AnswerTime + second
	// roundingM is more than a sighting can be from the position that it was made from.
	roundingM = 85
	// heldVertices is the most that a volume may have and be held as it is, and heldVolumes the most that are held so.
	heldVertices, heldVolumes = 256, 8
	// waitingBandM is how far above and below a waiting drone its pad is held.
	waitingBandM = 2 * altitudeStepM
)

// hold is a flight's hold, and the volumes that it was made from.
type hold struct {
	volumes []geo.Volume
	drawing Drawing
	slot    *slot
}

// isHold reports whether e is a hold.
func (e *Entry) isHold() bool { return e.Drawing > ByIndex }

// unlisted reports whether e is in the sky, but shows in no query.
func (e *Entry) unlisted() bool { return e.Kind == claim || e.isHold() }

// VolumeAt returns one more than the number of the volume that holds a valid position
// at a time, or zero. Of several it is the one that ends last.
func VolumeAt(p *geo.Plan, at geo.LngLat, altitudeM float64, when int64) int {
	return lastToEnd(p, func(i int) bool {
		e := p.Extent(i)
		floorM, ceilingM := p.Altitudes(i)
		return e.Start <= when && when < e.End && floorM <= altitudeM && altitudeM < ceilingM && p.OutlineHolds(i, at)
	})
}

func lastToEnd(p *geo.Plan, wanted func(i int) bool) (found int) {
	for i := range p.Len() {
		if (found == 0 || p.Extent(i).End > p.Extent(found-1).End) && wanted(i) {
			found = i + 1
		}
	}
	return found
}

// runsAt reports whether a volume is in force at a time, or may be by a clock that is ahead.
func runsAt(p *geo.Plan, i int, when int64) bool {
	start, end := p.Times(i)
	return start <= when+2*ClockLead && when < end
}

// under returns a sighting, which may be nil, as it lies in a new plan.
func (g *Sighting) under(old, next *geo.Plan, present int64) *Sighting {
	if g == nil {
		return nil
	}
	moved := *g
	moved.Pad = samePad(old, g.Pad, next)
	if g.In != 0 {
		moved.In = lastToEnd(next, func(i int) bool { return runsAt(next, i, present) && sameSpace(old, g.In-1, next, i) })
	}
	return &moved
}

// mayBeIn reports whether the position behind a sighting may be in the space of a volume.
func (g *Sighting) mayBeIn(p *geo.Plan, i int) bool {
	floorM, ceilingM := p.Altitudes(i)
	return floorM <= float64(g.AltitudeM+altitudeStepM/2) && float64(g.AltitudeM-altitudeStepM/2) < ceilingM && p.Box(i).Meets(g.box().Grown(roundingM))
}

// seenIn returns the volumes in which a drone may have been at a time. That is one, unless no node has said which.
func (e *Entry) seenIn(when int64) (volumes []int) {
	if e.Seen.In != 0 {
		return []int{e.Seen.In - 1}
	}
	for i := range e.Plan.Len() {
		if runsAt(e.Plan, i, when) && e.Seen.mayBeIn(e.Plan, i) {
			volumes = append(volumes, i)
		}
	}
	return volumes
}

// locate works out when a drone, which is where it was seen as of a time, must have left there.
func (e *Entry) locate(when int64) {
	leaves := geo.Forever
	for _, i := range e.seenIn(when) {
		leaves = min(leaves, e.Plan.Extent(i).End)
	}
	e.leaves, e.lingers = leaves, e.lingers && leaves == e.leaves
}

// fliesOn reports whether an activated drone's plan goes on beyond the volume in which it was seen.
// Where the plan pauses or ends, the drone gets a published hazard instead.
func (e *Entry) fliesOn() bool {
	return e.State == Activated && e.Seen != nil && e.leaves != 0 && e.leaves < e.Seen.Until
}

// lingersUntil is when the hold behind a drone ends. By then silence has given it a published hazard.
func (e *Entry) lingersUntil() int64 { return max(e.leaves+LinkLife, e.silentFrom()) + MaxForesight }

// heldSky returns the volumes of the hold of e, which may be nil.
func (e *Entry) heldSky() (volumes []geo.Volume) {
	if e == nil || !e.State.Flying() || !e.isFlight() {
		return nil
	}
	keep := func(v geo.Volume, g *Sighting, from, until int64) {
		if len(v.Polygon) > heldVertices {
			v.Polygon, v.Center, v.RadiusM = nil, g.Point(), NonconformingRadiusM
		}
		if v.Start, v.End = from, until; from < until && (v.Center != g.Point() || withinReach(g.box().Grown(v.RadiusM), e.Plan)) {
			volumes = append(volumes, v)
		}
	}
	if e.fliesOn() && e.lingers {
		in := e.seenIn(e.leaves - 1)
		if len(in) > heldVolumes {
			in = nil
			keep(cylinder(e.Seen.Point(), float64(e.Seen.AltitudeM), roundingM), e.Seen, e.leaves, e.lingersUntil())
		}
		for _, i := range in {
			keep(e.Plan.Volume(i), e.Seen, e.Plan.Extent(i).End, e.lingersUntil())
		}
	}
	if g := e.Seen; g != nil && g.In != 0 && e.Plan.Extent(g.In-1).Start > g.Time { // The report was dated ahead.
		keep(e.Plan.Volume(g.In-1), g, g.Time, e.Plan.Extent(g.In-1).Start)
	}
	if w := e.Waiting; w != nil {
		const step = 60 * second // So that most reports leave the hold as it is.
		v, altitudeM := e.Plan.Volume(firstVolume(e.Plan)), float64(roundedHeight(float64(w.AltitudeM)))
		v.FloorM, v.CeilingM = max(altitudeM-waitingBandM, geo.MinAltitudeM), min(altitudeM+waitingBandM, geo.MaxAltitudeM)
		keep(v, w, e.Began.Time, min(v.Start, (w.Time+leastLife)/step*step+step))
	}
	for _, g := range e.Older {
		switch {
		case g == nil:
		case g.In != 0:
			keep(e.Plan.Volume(g.In-1), g, max(g.Time, e.Plan.Extent(g.In-1).End), g.Time+leastLife)
		case g.Pad != 0:
			keep(overPad(e.Plan, g), g, g.Time, g.Time+leastLife)
		case g.Until != 0: // Its volume has left the plan.
			keep(cylinder(g.Point(), float64(g.AltitudeM), roundingM), g, g.Time, g.Time+leastLife)
		default:
			keep(cylinder(g.Point(), float64(g.AltitudeM), NonconformingRadiusM), g, g.Time, g.Time+leastLife)
		}
	}
	return volumes
}

// newHold makes a flight's hold. It has no slot if there are no volumes.
func newHold(flight *Entry, volumes []geo.Volume) hold {
	p, err := geo.NewPlan(volumes)
	if err != nil { // Each is part of a valid plan, or round a valid position.
		return hold{}
	}
	start, _ := p.Span()
	e := flight.hazardAt(p, newToken(flight.Token, 0), start)
	e.ID, e.Drawing, e.State = NewID(e.Token[:]), flight.holdsAs(), Nonconforming
	return hold{volumes, e.Drawing, newSlot(e)}
}

func (e *Entry) holdsAs() Drawing {
	if e.Seen == nil {
		return heldWaiting
	}
	return heldAloft
}

// rehold brings a flight's hold up to date with its entry e, which may be nil. A new plan
// always gets a new hold, since a search may have passed over the old one for the old plan's sake.
func (s *state) rehold(id ID, e *Entry, newPlan bool) {
	volumes, old := e.heldSky(), s.holds[id]
	if len(volumes) == 0 && old.slot == nil || !newPlan && reflect.DeepEqual(volumes, old.volumes) && e.holdsAs() == old.drawing {
		return
	}
	var a arrival
	delete(s.holds, id)
	if len(volumes) > 0 {
		if next := newHold(e, volumes); next.slot != nil {
			s.holds[id], a = next, arrival{next.slot, newShape(next.slot.plan)}
		}
	}
	s.mu.Lock()
	if a.slot != nil {
		s.recent.add(a.slot, a.shape)
	}
	if old.slot != nil {
		s.recent.drop(old.slot)
	}
	s.mu.Unlock()
	s.sky.queue(a.slot, old.slot)
	if a.slot != nil {
		s.tellTickets(nil, a.slot.entry.Load(), a)
	}
}

// loadHold is rehold for an entry of a snapshot.
func (s *state) loadHold(e *Entry) {
	if volumes := e.heldSky(); len(volumes) > 0 {
		if h := newHold(e, volumes); h.slot != nil {
			s.holds[e.ID] = h
			s.sky.insert(h.slot)
		}
	}
}

// publishHold adds the hold of a flight that is being cancelled to its hazard, since no report can follow.
func (s *state) publishHold(e *Entry) {
	if drawn := s.indexHazard(e.ID).entry; drawn != nil && e.Older[0] != nil {
		if p, err := geo.NewPlan(append(drawn.Plan.Volumes(), e.heldSky()...)); err == nil {
			s.publishHazard(e, p)
		}
	}
}

// displaces reports whether e is the hold of a flight that the plan outranks after a time. That flight is flagged, and must make way.
func (v *survey) displaces(e *Entry, after int64) bool {
	return e.isHold() && slices.ContainsFunc(v.hits, func(h hit) bool {
		flight := h.slot.entry.Load()
		return h.id == e.Flight && flight.Priority < v.rivalry.priority && h.until > after
	})
}

// holdsAloft returns the holds that stand in the way of an activation, after a time. That of a waiting drone
// does not: it may be on the ground, in a queue for the pad with the flight whose turn has come.
func (v *survey) holdsAloft(after int64) (holds []*Entry) {
	hits, _ := v.overlapped(after)
	for _, h := range hits {
		if e := h.slot.entry.Load(); e.Drawing == heldAloft {
			holds = append(holds, e)
		}
	}
	return holds
}

// notSeenToLeave is the reason of a refusal that a hold has caused.
const notSeenToLeave = "a drone has not been seen to leave this place: try again after its next report"
