package check

// This file judges the overlap that a flight in the air keeps with a higher priority.
// It may shrink, and never grow. Growth is reported only with a witness: a place, height and
// time that the new plan shares with the other flight, and that no earlier plan came near.
// Witnesses are sought at the middles of the two outlines, so a sliver goes unnoticed.

import (
	"slices"

	"github.com/golang/geo/r3"
	"github.com/golang/geo/s2"
)

const (
	// keptWithinM is a little more than the 2 m to which a pool compares outlines that differ.
	keptWithinM  = 2.5
	witnessSizeM = 0.02
)

// judgeKept checks a version that was made in the air, while other was in its way.
func (w *worker) judgeKept(s *state, other *flight) {
	w.tally(func(r *Report) { r.KeptOverlaps++ })
	over := other.states[slices.IndexFunc(other.states, func(o *state) bool { return o.version() && o.possible(s.birth()) })]
	for _, at := range w.witnesses(s, over) {
		w.probe.aim(newSolid(&at, nil))
		if w.probe.meetsAny(s) != overlapping || !other.throughout(s.birth(), func(o *state) bool { return w.probe.meetsAny(o) == overlapping }) {
			continue
		}
		at.RadiusM = keptWithinM
		w.probe.aim(newSolid(&at, nil))
		if !slices.ContainsFunc(s.flight.states, func(old *state) bool {
			return old != s && !old.absent && old.possible(s.birth()) && (old.plan == nil || old.window > 0 || w.probe.meetsAny(old) != apart)
		}) {
			w.broke(Yields, "token %s of %v\nenlarged, at %v, %g m and %s, its overlap with %v",
				s.token, s.flight.later(s.firstSeen), at.Outline, at.FloorM, clock(at.Start), other.later(s.firstSeen))
			return
		}
	}
}

// witnesses lists specks at the first and last instant to come, and at the floor and ceiling, of each overlap of two versions.
func (w *worker) witnesses(s, over *state) (specks []volume) {
	for _, a := range s.plan.all {
		w.probe.aim(a)
		for _, b := range over.plan.all {
			from, to := max(a.Start+s.delay, b.Start+over.delay, s.firstSeen+expirySlack), min(a.End+s.delay, b.End+over.delay)
			if from >= to || w.probe.meetsInSpace(b) != overlapping {
				continue
			}
			for _, middle := range []r3.Vector{a.middle(), b.middle(), a.middle().Add(b.middle())} {
				place := s2.LatLngFromPoint(s2.Point{Vector: middle})
				for _, floorM := range []float64{max(a.FloorM, b.FloorM), min(a.CeilingM, b.CeilingM) - witnessSizeM} {
					for _, t := range []int64{from, to - 1} {
						specks = append(specks, volume{[]float64{place.Lng.Degrees(), place.Lat.Degrees()}, witnessSizeM, floorM, floorM + witnessSizeM, t, t + 1})
					}
				}
			}
		}
	}
	return specks
}

func (s solid) middle() (sum r3.Vector) {
	for _, p := range s.points {
		sum = sum.Add(p)
	}
	return sum.Normalize()
}
