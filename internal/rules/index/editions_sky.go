package index

import "github.com/airpact/airpact/internal/rules/geo"

// This file holds the rules of earlier releases on what blocks a plan, for replay
// alone: see editions.go. They took an unknown priority for 0, and let a flight in
// the air enlarge any overlap that it had.

// legacyRivalry remembers which plans the flying plan overlaps.
type legacyRivalry struct {
	shape *shape
	kept  map[*geo.Plan]bool
}

func (r *rivalry) blocksLegacy(e *Entry) bool {
	if e.Kind == Reservation && e.Priority <= r.priority {
		return e.Priority == r.priority
	} else if r.flying == nil {
		return true
	}
	l := r.legacy
	if l.shape == nil {
		l.shape, l.kept = newShape(r.flying), map[*geo.Plan]bool{}
	}
	kept, known := l.kept[e.Plan]
	if !known {
		kept = !eachOverlap(l.shape, e.Plan, unmetered(), func(int, int) bool { return false })
		l.kept[e.Plan] = kept
	}
	return !kept
}
