package check

// This file says which later reports can free a drone's position. A jump that no drone can make frees none.

import (
	"math"
	"slices"
)

const (
	// By the manual, a jump is a move of over 1 km, and 150 m for each second. That counts from the last
	// logged report, which is rounded, and from which a drone on a track may have flown 300 m.
	jumpM, jumpMS = 1500, 150
	// A report that is on no track may share the place of one that is further off.
	strayJumpM = 3000
	// A position that is over believedM from its plan, and on no track, may be a false first fix. Even a jump from it frees it.
	believedM = 5000
	// The steps of a track are no faster and no longer than this, so the pool surely believes each.
	trackMS, trackStepM = 100, 4000
)

// onTrack counts the first reports of a flight that form a track. They begin near the plan, each was answered
// before any later one was sent, and none is far from the one before. The reports are in the order of their dates.
func (w *worker) onTrack(f *flight) int {
	for i, r := range f.reports {
		if !r.Answered || r.Unplaced || lastSentBy(f.reports[i:], r.Done) != r {
			return i
		}
		if i > 0 && !r.stepsFrom(f.reports[i-1]) {
			return i
		}
		if takesOff := i == 0 || f.reports[i-1].Grounded; takesOff && !w.nearPlan(f, r) {
			return i
		}
	}
	return len(f.reports)
}

func (r *report) stepsFrom(last *report) bool {
	seconds := float64(min(r.Dated-last.Dated, r.Sent-last.Done)) / 1e6
	return r.apartM(last) <= min(trackMS*seconds, trackStepM)
}

// slackM returns how far from a report that is on no track another can be at once, and yet free its position.
func (w *worker) slackM(f *flight, r *report) float64 {
	if w.nearPlan(f, r) {
		return strayJumpM
	}
	return math.Inf(1)
}

// nearPlan reports whether a drone was within reach of each plan that its flight can have had when it reported.
func (w *worker) nearPlan(f *flight, r *report) bool {
	if r.Conforming {
		return true
	}
	around := r.widened(believedM)
	w.probe.aim(newSolid(&around, nil))
	return !slices.ContainsFunc(f.states, func(s *state) bool {
		return s.plan != nil && (r.Gone || s.possible(r.span())) && w.probe.meetsAny(s) != overlapping
	})
}

// supersededFrom returns when the first report that can free r's position was sent, or limit if that is sooner.
// The others are in the order of their dates.
func (r *report) supersededFrom(others []*report, limit int64, slackM float64) int64 {
	for _, other := range others {
		if other.Dated > limit+mostLead {
			break
		}
		if isLater := other.Sent < limit && other.Dated > r.Dated; isLater && other.mayFollow(r, slackM) {
			limit = other.Sent
		}
	}
	return limit
}

// mayFollow reports whether r can be true of a drone that was where an earlier report says.
func (r *report) mayFollow(earlier *report, slackM float64) bool {
	return !r.NoFix && r.apartM(earlier) <= slackM+jumpMS*float64(r.Dated-earlier.Dated)/1e6
}

// apartM is the distance across or in height, whichever is more.
func (r *report) apartM(other *report) float64 {
	acrossM := distanceM(newSolid(&r.At, nil).points[0], newSolid(&other.At, nil).points[0])
	return max(acrossM, r.At.FloorM-other.At.CeilingM, other.At.FloorM-r.At.CeilingM)
}
