package index

import (
	"cmp"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// This file tells an authority who is still inside its restriction. Nothing here runs in the ordered step.

// Insider is a reservation whose drone may be in a restriction now.
type Insider struct {
	Entry *Entry
	// Until is when its plan last overlaps the restriction, or zero if only its hazard does.
	Until int64
	// Leaving says that it has changed its plan for an exit or a landing.
	Leaving bool
}

// Inside returns a restriction's insiders, by ID. It errs towards listing a drone that is near the edge.
func (r *Reader) Inside(restriction *Entry) ([]Insider, error) {
	present := r.s.shownPresent.Load()
	v := &survey{request: request{purpose: forListing, self: restriction.ID, asked: restriction.Plan}}
	hits, _ := v.read(r.s, r.meter).overlapped(present)
	until := map[ID]int64{}
	for _, h := range hits {
		if e := h.slot.entry.Load(); e.Kind == Reservation {
			until[e.ID] = h.until
		} else if e.Kind == Hazard {
			until[cmp.Or(e.Flight, e.ID)] += 0
		}
	}
	var inside []Insider
	for id, t := range until {
		if e := r.s.get(id); e != nil && e.State.Flying() && e.mayBeIn(restriction, present, r.meter) {
			inside = append(inside, Insider{e, t, t != 0 && e.isLeaving(restriction, t)})
		}
	}
	slices.SortFunc(inside, func(a, b Insider) int { return a.Entry.ID.Compare(b.Entry.ID) })
	return result(r, inside)
}

// mayBeIn is for an activated flight or intent whose plan or hazard overlaps a restriction. A drone that is
// off nominal may be anywhere in its hazard, and one that makes no reports anywhere in its present volumes.
func (e *Entry) mayBeIn(restriction *Entry, present int64, m *geo.Meter) bool {
	if e.State != Activated {
		return true
	}
	if e.Places.Believed() != nil {
		_, caught := e.caughtBy(restriction, present, m)
		return caught
	}
	return !eachOverlap(newShape(e.Plan), restriction.Plan, m, func(i, _ int) bool { return !runsAt(e.Plan, i, present) })
}

// isLeaving reports whether a flight has been let out of a restriction as that now is. One that turned back inside
// its own volumes needed no room, so any change of plan counts that ends the overlap as soon as a landing would.
func (e *Entry) isLeaving(restriction *Entry, until int64) bool {
	if e.changedAt >= restriction.StateSince && until <= e.changedAt+landingTime {
		return true
	}
	return slices.ContainsFunc(e.catches, func(c catch) bool { return c.isOf(restriction) })
}
