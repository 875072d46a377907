package index

import "github.com/airpact/airpact/internal/rules/geo"

// A tracker whose clock is 30 s slow reports where the drone is now. An autopilot's report from 20 s ago, and 700 m back,
// arrives next. Neither names a source, so the second seems to be the later word of the same device, and would free the true place.
//
// So a date alone frees no place of a report that came late and named no source. The freeing report must have been made after
// that one came, or lie where the same device would have gone on to.

// unnamedDevice is that of reports which name no source.
const unnamedDevice Device = 1

// sameSpotM holds the rounding of two Fixes of one position.
const sameSpotM = 2 * coarseErrorM

// lastCame is when the last report that the place stands for came, if it was as late as the first.
func (p *Place) lastCame() int64 { return p.Through + p.late }

// mayBeAheadOf reports whether the place may have the drone's later position, although another has the later date.
func (p *Place) mayBeAheadOf(other *Place) bool {
	if !p.unnamed || p.late <= paceSlack || other.Dated+paceSlack > p.lastCame() {
		return false
	}
	apartM := geo.DistanceM(p.Point(), other.Point())
	if isAsLate := max(other.late-p.late, p.late-other.late) <= paceSlack; isAsLate {
		return apartM > float64(sameSpotM+fastMS*(other.Dated-p.Dated)/second)
	}
	return apartM > sameSpotM || p.Course.Astray() && other.Course == inPlan
}

// frees reports whether the report frees a place, when it comes at a time.
func (c *Sight) frees(p *Place, present int64) bool {
	switch {
	case !p.freedBy(c.word()):
		return false
	case c.Parked && p.lastCame() < c.Dated+parkedFor: // The drone was still down when the last report for the place came.
		return true
	}
	return !p.mayBeAheadOf(&Place{Fix: c.Fix, Dated: c.Dated, Course: c.Course, late: max(0, present-c.Dated)})
}
