package index

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// A drone in the air cannot wait for a region to open, or for leave to use a pad. But if that excused its whole plan, anyone
// could activate a flight, and change it to a rival's hub for tomorrow.
//
// So a drone that may be up can keep what it holds, leave the place that it has reported, and land. Nothing after the
// first break in its new plan is excused. Terms, pads and a provider's own rules judge the rest.

const (
	// A late drone may book a closed pad for padStay, and one that has strayed there for padExit. Each visit counts for padVisit more.
	padStay, padExit, padVisit = 600 * second, 300 * second, 60 * second
	// longestFlight bounds when a drone is due down.
	longestFlight = 12 * hour
)

// leeway is what a new plan is excused for the sake of the plan that it replaces, and of its drone.
type leeway struct {
	old          *Entry
	next         *geo.Plan
	now, present int64
	footing      Footing
	// landsAt is the first break in the new plan, or geo.Always if that is no plan for a drone in the air.
	landsAt int64
	// keepsRank says that the priority is no lower, so that the old plan's right to its sky passes to the new.
	keepsRank bool
	held      func(i int) bool
	// padsUntil remembers until when the drone may use each pad.
	padsUntil map[*Pad]int64
	meter     *geo.Meter
}

// newLeeway returns that of a plan with a priority. old may be nil. saysDown says that the request itself puts its drone on the ground.
func (s *state) newLeeway(old *Entry, next *shape, priority int, saysDown bool) *leeway {
	l := &leeway{next: next.Plan, now: s.shownNow.Load(), present: s.shownPresent.Load(), landsAt: geo.Always, held: noVolume}
	if old == nil || old.Kind != Reservation || old.State.Closed() {
		return l
	}
	l.old, l.keepsRank, l.held = old, priority >= old.Priority || old.Learned, remembered(holder(old.Plan, next, l.now))
	if !saysDown {
		l.footing = old.Footing(l.present)
	}
	if l.footing.MayBeUp() {
		l.padsUntil, l.meter = map[*Pad]int64{}, geo.NewMeter(2*freeWork(next.Plan)+2*freeWork(old.Plan))
		if start, end := Unbroken(next.Plan, l.present); start <= l.present+2*ClockLead {
			l.landsAt = end
		}
	}
	return l
}

// remembered returns a test of volumes that is made once for each, since it has a budget.
func remembered(test func(i int) bool) func(i int) bool {
	known := map[int]bool{}
	return func(i int) bool {
		passes, isKnown := known[i]
		if !isKnown {
			passes = test(i)
			known[i] = passes
		}
		return passes
	}
}

// isBeforeLanding reports whether volume i is part of the flight that the drone may be on.
func (l *leeway) isBeforeLanding(i int) bool { return l.next.Extent(i).Start < l.landsAt }

// keeps reports whether the flight may keep volume i because it holds it.
func (l *leeway) keeps(i int) bool { return (l.keepsRank || l.isBeforeLanding(i)) && l.held(i) }

// mayUse reports whether volume i may be in a pad that is closed to the flight.
func (l *leeway) mayUse(pad *Pad, i int) bool {
	if l.keeps(i) {
		return true
	}
	if !l.isBeforeLanding(i) || !l.enters(l.next, i, pad) {
		return false
	}
	until, isKnown := l.padsUntil[pad]
	if !isKnown {
		until = l.lastUseOf(pad)
		l.padsUntil[pad] = until
	}
	return l.next.Extent(i).End <= until
}

func (l *leeway) enters(p *geo.Plan, i int, pad *Pad) bool {
	return l.meter.Spend(pairWork) && p.Box(i).Meets(pad.Space.Box(0)) && pad.meets(p, i, l.meter)
}

// lastUseOf returns until when the drone may book a pad, or geo.Always. A late drone may use a pad that it was cleared
// for at another time, and one that has strayed over a pad may leave it. Neither may stay for longer than it was cleared to.
func (l *leeway) lastUseOf(pad *Pad) int64 {
	_, wasToLand := Unbroken(l.old.Plan, l.present)
	had, wasCleared := l.timeIn(l.old.Plan, wasToLand, pad)
	asks, _ := l.timeIn(l.next, l.landsAt, pad)
	isOver := func(p *Place) bool { return p.isAloft() && p.box().Grown(heldAcrossM).Meets(pad.Space.Box(0)) }
	switch {
	case asks > max(had, padStay+padVisit), l.meter.Over():
	case wasCleared && l.footing == Up:
		return l.present + padGrace
	case wasCleared: // Nothing shows that it still flies, so its changes must not put off its landing for ever.
		return min(l.present, l.old.dueDownAt(l.present)) + padGrace
	case slices.ContainsFunc(l.old.Places, isOver):
		return l.present + padExit
	}
	return geo.Always
}

// timeIn returns how much time a plan has left in a pad before it lands, and whether it is ever there by then.
func (l *leeway) timeIn(p *geo.Plan, landsAt int64, pad *Pad) (left int64, isThere bool) {
	visits := stays(p, fewStays, func(i int) bool { return p.Extent(i).Start < landsAt && l.enters(p, i, pad) })
	for _, visit := range visits {
		if visit.End > l.now {
			left += visit.End - max(visit.Start, l.now) + padVisit
		}
	}
	return left, len(visits) > 0
}

// dueDownAt returns when a drone that may be up was to be down, by the plan that it had before any change in the air.
func (e *Entry) dueDownAt(present int64) int64 {
	if e.dueDown != 0 || !e.InAir(present) {
		return e.dueDown
	}
	_, end := e.Plan.Span()
	return min(end, present+longestFlight)
}

// dueDownWith is dueDownAt for a flight that is given a new plan. A plan that puts the whole flight off until after the old
// plan's end is excused nothing, so its own end counts from then on.
func (e *Entry) dueDownWith(next *geo.Plan, present int64) int64 {
	due := e.dueDownAt(present)
	_, wasToEnd := e.Plan.Span()
	start, end := next.Span()
	if isPutOff := start > max(wasToEnd, present+2*ClockLead); isPutOff && due != 0 {
		return min(end, start+longestFlight)
	}
	return due
}

// WasChangedInAir reports whether any plan of a flight was granted while its drone may have been up. Pool version 6 did not say.
func (e *Entry) WasChangedInAir() bool { return e.dueDown != 0 }

// OnlyFliesOn reports whether party's drone may be up, and a plan asks for nothing but the flight that it is on, and what it holds.
func (x *Index) OnlyFliesOn(party string, id ID, p *geo.Plan) bool {
	s := x.state.Load()
	_, old := s.own(party, id)
	if old != nil && old.Kind == Hazard { // A standard intent that has left its whole plan holds nothing.
		old = &Entry{Source: FromStandard, State: old.State, Unactivated: old.Unactivated, astray: old.astray, Plan: old.Plan}
	}
	l := s.newLeeway(old, newShape(p), 0, false)
	for i := range p.Len() {
		if p.Extent(i).End > l.now && !l.isBeforeLanding(i) && !l.held(i) {
			return false
		}
	}
	return l.footing.MayBeUp()
}
