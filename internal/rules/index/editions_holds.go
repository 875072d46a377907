package index

import (
	"cmp"
	"math"
	"reflect"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// This file holds format 3's holds, for replay alone: see editions.go.
//
// A drone may be in sky that neither its plan nor a published hazard holds, although nothing shows
// that it has strayed. Its flight has up to three holds on that sky:
//
//   - heldBehind: the volume from which it last reported, once that is about to end, since it may not have left;
//   - heldAloft: the places of reports that came after its newest, since a slower clock may have dated
//     them, the volume of a report that was dated ahead, until that begins, and its place while it waits high over its pad;
//   - heldWaiting: its place while it waits lower than that, since even that may be in the air.
//
// Only a newer report, the flight's end or time frees a place that is held. Whom a hold stops is in editions_holds_met.go.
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

// hold is one of a flight's holds, and the volumes that it was made from.
type hold struct {
	volumes []geo.Volume
	slot    *slot
}

// holdKinds are the kinds of hold, in the order in which a flight's are kept.
var holdKinds = [...]Drawing{heldBehind, heldAloft, heldWaiting}

// isHold reports whether e is a hold.
func (e *Entry) isHold() bool { return e.Drawing > ByIndex }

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

// heldSky returns the volumes of one hold of e, which may be nil.
func (e *Entry) heldSky(kind Drawing) (volumes []geo.Volume) {
	if e == nil || !e.State.Flying() || !e.isFlight() {
		return nil
	}
	keep := func(v geo.Volume, g *Sighting, from, until int64) {
		v = g.simplified(v)
		if v.Start, v.End = from, until; from < until {
			volumes = append(volumes, v)
		}
	}
	switch {
	case kind == heldBehind && e.fliesOn() && e.lingers:
		in := e.seenIn(e.leaves - 1)
		if len(in) > heldVolumes {
			in = nil
			keep(cylinder(e.Seen.Point(), float64(e.Seen.AltitudeM), roundingM), e.Seen, e.leaves, e.lingersUntil())
		}
		for _, i := range in {
			keep(e.Plan.Volume(i), e.Seen, e.Plan.Extent(i).End, e.lingersUntil())
		}
	case kind == heldAloft:
		if g := e.Seen; g != nil && g.In != 0 {
			keep(e.Plan.Volume(g.In-1), g, g.Time, e.Plan.Extent(g.In-1).Start)
		}
		for _, g := range e.Older {
			if !e.keepsWithSighting(g) {
				keep(g.space(e.Plan), g, g.Time, g.Time+leastLife)
			}
		}
	}
	if e.Waiting != nil && (kind == heldAloft && e.hovers || kind == heldWaiting && !e.hovers) {
		w, on := e.Waiting, cmp.Or(e.formerPad, e.Plan)
		v, altitudeM := on.Volume(firstVolume(on)), float64(roundedHeight(float64(w.AltitudeM)))
		v.FloorM, v.CeilingM = max(altitudeM-waitingBandM, geo.MinAltitudeM), min(altitudeM+waitingBandM, geo.MaxAltitudeM)
		keep(v, w, e.Began.Time, e.waitsUntil())
	}
	return volumes
}

// waitsUntil is when a waiting drone's hold ends. The plan takes over its own pad when it begins,
// but not a former one, nor the place of a drone that hovers.
func (e *Entry) waitsUntil() int64 {
	if e.formerPad != nil {
		return e.formerPad.Extent(0).End
	} else if e.hovers {
		return e.Waiting.lapses()
	}
	begins, _ := e.Plan.Span()
	return min(e.Waiting.lapses(), begins)
}

// lapses is when a report from a pad stops counting.
func (g *Sighting) lapses() int64 {
	const step = 60 * second // So that most reports leave the hold as it is.
	return (g.Time+leastLife)/step*step + step
}

// simplified returns v, which holds the sighting, or a circle round the sighting if v is too intricate to be held.
func (g *Sighting) simplified(v geo.Volume) geo.Volume {
	if len(v.Polygon) > heldVertices {
		v.Polygon, v.Center, v.RadiusM = nil, g.Point(), NonconformingRadiusM
	}
	return v
}

// space returns what is held for an older report.
func (g *Sighting) space(p *geo.Plan) geo.Volume {
	switch {
	case g.In != 0:
		return p.Volume(g.In - 1)
	case g.Pad != 0:
		return g.overPad(p)
	case g.Until != 0: // Its volume has left the plan.
		return cylinder(g.Point(), float64(g.AltitudeM), roundingM)
	}
	return cylinder(g.Point(), float64(g.AltitudeM), NonconformingRadiusM)
}

// keepsWithSighting reports whether an older report is from the sighting's volume, while the plan or
// the hold behind the drone keeps all of that. The hazard that follows those is only round the sighting.
// So is the hold, if the volume is intricate.
func (e *Entry) keepsWithSighting(older *Sighting) bool {
	return e.State == Activated && !e.Overdue && e.Seen != nil && older.In != 0 && older.In == e.Seen.In &&
		len(e.Plan.Volume(older.In-1).Polygon) <= heldVertices
}

// heldUntil is how long a flight must stay open for its former pad, its hovering drone and its older reports.
// While its drone keeps to its plan, an alarm comes first.
func (e *Entry) heldUntil() (until int64) {
	if e.Waiting != nil && (e.formerPad != nil || e.hovers) {
		until = e.waitsUntil()
	}
	if len(e.Older) == 0 || e.State == Activated && e.Seen != nil {
		return until
	}
	return max(until, e.Older[0].Time+leastLife)
}

// newHold makes one of a flight's holds. It has no slot if there are no volumes.
func newHold(flight *Entry, kind Drawing, volumes []geo.Volume) hold {
	if len(volumes) == 0 {
		return hold{}
	}
	p, err := geo.NewPlan(volumes)
	if err != nil { // Each is part of a valid plan, or round a valid position.
		return hold{}
	}
	start, _ := p.Span()
	e := flight.hazardAt(p, newToken(flight.Token, math.MaxUint64-uint64(kind)), start)
	e.ID, e.Drawing, e.State, e.Priority = NewID(e.Token[:]), kind, Nonconforming, flight.Priority
	t := newSlot(e)
	t.heldFor = flight.Plan
	return hold{volumes, t}
}

// rehold brings a flight's holds up to date with its entry e, which may be nil. A new plan
// always gets new holds, since a search may have passed over the old ones for the old plan's sake.
func (s *state) rehold(id ID, e *Entry, newPlan bool) {
	holds, kept := s.holds[id], false
	for n, kind := range holdKinds {
		if volumes, old := e.heldSky(kind), holds[n]; newPlan || !reflect.DeepEqual(volumes, old.volumes) {
			holds[n] = newHold(e, kind, volumes)
			s.moveHold(holds[n].slot, old.slot)
		}
		kept = kept || holds[n].slot != nil
	}
	if kept {
		s.holds[id] = holds
	} else {
		delete(s.holds, id)
	}
}

// moveHold puts one hold in the sky and takes another out. Either may be nil.
func (s *state) moveHold(arriving, leaving *slot) {
	if arriving == nil && leaving == nil {
		return
	}
	var a arrival
	if arriving != nil {
		a = arrival{arriving, newShape(arriving.plan)}
	}
	s.mu.Lock()
	if arriving != nil {
		s.recent.add(arriving, a.shape)
	}
	if leaving != nil {
		s.recent.drop(leaving)
	}
	s.mu.Unlock()
	s.sky.queue(arriving, leaving)
	if arriving != nil {
		s.tellTickets(nil, arriving.entry.Load(), a)
	}
}

// loadHold is rehold for an entry of a snapshot.
func (s *state) loadHold(e *Entry) {
	holds := s.holds[e.ID]
	for n, kind := range holdKinds {
		if holds[n] = newHold(e, kind, e.heldSky(kind)); holds[n].slot != nil {
			s.holds[e.ID] = holds
			s.sky.insert(holds[n].slot)
		}
	}
}

// publishHold adds the places of older reports to the hazard of a flight that is being cancelled, since no report can follow.
func (s *state) publishHold(e *Entry) {
	volumes := slices.DeleteFunc(e.heldSky(heldAloft), func(v geo.Volume) bool { return v.End <= s.clock.Now })
	if len(e.Older) == 0 || len(volumes) == 0 {
		return
	}
	if drawn := s.hazards.drawn(e.ID).entry; drawn != nil {
		volumes = append(drawn.Plan.Volumes(), volumes...)
	}
	if p, err := geo.NewPlan(volumes); err == nil {
		s.publishHazard(e, p)
	}
}

// mayHaveHolds reports whether a change of e, which may be nil, can bear on holds. They go as format 4 takes over its flight.
func (e *Entry) mayHaveHolds(s *state) bool { return s.before4.Load() || e != nil && e.before4 }
