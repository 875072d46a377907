package check

// This file judges the new sky that a drone takes from a higher priority which has caught it. That must be an exit:
// the drone was there already, the sky lies no further off than a short way out, and it is given up within minutes
// of the first such plan. The pool works from rough positions, so each limit here is a little wider than its own.

import (
	"math"
	"slices"
	"strings"

	"github.com/golang/geo/r2"
	"github.com/golang/geo/s2"
	"github.com/tidwall/gjson"
)

const (
	// The pool rounds a position by up to roughM. It takes the drone to be within atEdgeM of that, and gives it roomM to turn in.
	roughM, atEdgeM, roomM = 80, 300, 375
	// levelM is the same as roughM and atEdgeM together, for heights.
	levelM = 45
	// An exit is at most longestExitM long. It may take landingS, and as long as its way takes at slowestMS.
	longestExitM, landingS, slowestMS = 5000, 300, 5
)

// exitLasts is the longest that an exit of some length may take.
func exitLasts(lengthM float64) int64 { return int64((landingS+lengthM/slowestMS)*1e6) + 2*expirySlack }

// mayBeCaught reports whether the drone can have been in over when s was made.
func (w *worker) mayBeCaught(s, over *state) bool {
	return s.phase == stateActivated && (len(w.reportsUnder(s, over)) > 0 || w.mayBeUnseenUnder(s, over))
}

// mayBeUnseenUnder reports whether the pool can have gone by the plan alone, and that had the drone in over.
func (w *worker) mayBeUnseenUnder(s, over *state) bool {
	seen := slices.ContainsFunc(s.flight.reports, func(r *report) bool {
		return r.Answered && r.Done < s.earliest && r.Sent > s.firstSeen-keptFor
	})
	if seen && !slices.ContainsFunc(s.flight.reports, func(r *report) bool { return !r.placesDrone() }) {
		return false
	}
	return slices.ContainsFunc(s.flight.states, func(old *state) bool {
		if old == s || old.absent || !old.possible(s.birth()) {
			return false
		}
		return old.plan == nil || slices.ContainsFunc(old.plan.all, func(v solid) bool {
			w.probe.aim(v)
			begun := v.Start+old.delay <= s.firstSeen+3*expirySlack
			return begun && slices.ContainsFunc(over.plan.all, func(o solid) bool { return w.probe.meetsInSpace(o) != apart })
		})
	})
}

// reportsUnder lists the reports before s that put the drone in over, or at its edge.
func (w *worker) reportsUnder(s, over *state) []*report {
	return slices.DeleteFunc(slices.Clone(s.flight.reports), func(r *report) bool {
		return r.Sent > s.firstSeen || !r.placesDrone() || !w.comesWithin(r, r.At.Outline, roughM+atEdgeM, over)
	})
}

// comesWithin reports whether over is within radiusM of a point, at about a report's height.
func (w *worker) comesWithin(r *report, point []float64, radiusM float64, over *state) bool {
	w.probe.aim(newSolid(&volume{point, radiusM, r.At.FloorM - levelM, r.At.FloorM + levelM, always, forever}, nil))
	return slices.ContainsFunc(over.plan.all, func(o solid) bool { return w.probe.meetsInSpace(o) != apart })
}

// longestWayM is the most that an exit from a reported position may be: half as long again as the shortest, and a little more.
func (w *worker) longestWayM(r *report, over *state) float64 {
	from := planeAt(newSolid(&r.At, nil).points[0])
	for lengthM := 0.0; lengthM < longestExitM; lengthM += 25 {
		for degrees := 0.0; degrees < 360; degrees += 15 {
			east, north := math.Sincos(degrees * math.Pi / 180)
			at := s2.LatLngFromPoint(s2.Point{Vector: from.lift(r2.Point{X: east * lengthM, Y: north * lengthM})})
			if !w.comesWithin(r, []float64{at.Lng.Degrees(), at.Lat.Degrees()}, roughM+25+lengthM/10, over) {
				return min(1.5*lengthM+100, longestExitM)
			}
		}
	}
	return longestExitM
}

// judgeExit checks a speck of over that s holds, and that no plan before it did. It reports whether an exit may.
func (w *worker) judgeExit(s, over *state, speck *volume) bool {
	f := s.flight
	if f.caught == nil {
		f.caught = map[*state]int64{}
	}
	if since, known := f.caught[over]; !known || s.firstSeen < since {
		f.caught[over] = s.firstSeen
	}
	if w.mayBeUnseenUnder(s, over) {
		return speck.Start <= f.caught[over]+exitLasts(longestExitM)
	}
	return slices.ContainsFunc(w.reportsUnder(s, over), func(r *report) bool {
		wayM, offM := w.longestWayM(r, over), distanceM(newSolid(speck, nil).points[0], newSolid(&r.At, nil).points[0])
		return offM <= roughM+math.Hypot(wayM+roomM, 0.15*wayM+roomM) && speck.Start <= f.caught[over]+exitLasts(wayM)
	})
}

// checkEnvelopes notices a plan that is blocked by more than the sky just ahead of a crewed aircraft.
func (r *Recorder) checkEnvelopes(conflicts gjson.Result) {
	const crewed, longest = `"crewed traffic"`, 120_000_000
	if !strings.Contains(conflicts.Raw, crewed) {
		return
	}
	for _, envelope := range conflicts.Get("#(authority==" + crewed + ")#").Array() {
		if p := parsePlan(envelope.Get("volumes")); len(p.Volumes) != 1 || p.end()-p.start() > longest {
			r.notice(TrueRefusal, "the envelope %s is not one volume of at most two minutes", envelope.Get("id").Str)
		}
	}
}
