package index

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// A hazard blocks every priority and cannot be refused for overlap, so it may be no
// larger than its drone could reach. The one that is drawn round a reported
// position has a fixed size. The volumes that an operator declares must lie near the
// drone at first, and may spread only as fast as a drone flies.

const (
	// nearReachM is how far from its drone a hazard may reach at once.
	nearReachM = 2000
	// topSpeed is how fast that grows, in metres a second.
	topSpeed = 30
	// DrawnWidthM is the widest that the one volume round a drone's own position may be.
	DrawnWidthM = 2.1 * ContingentRadiusM
)

// ReachM is how far from a drone's last known place a hazard may reach that starts a while later.
func ReachM(while int64) float64 {
	return float64(min(nearReachM+topSpeed*(max(0, while)/second), HazardReachM))
}

// whereabouts returns a box that held the drone, and when. Without a report, it
// is that of the volumes which the drone should have been in.
func (e *Entry) whereabouts(present int64) (box geo.Box, since int64) {
	if newest := e.Places.Newest(); newest != nil { // Later reports from near by were not logged.
		return newest.centre().box().Grown(driftShare * NonconformingRadiusM), min(newest.Dated, present)
	} else if e.Seen != nil {
		return e.Seen.box(), e.Seen.Time
	}
	since = present
	if e.State != Activated {
		since = e.StateSince
	}
	first, last := e.Plan.Span()
	from, to, found := min(since, last)-LinkLife, max(present, first), false
	for i := range e.Plan.Len() {
		switch start, end := e.Plan.Times(i); {
		case start > to || end < from && found:
		case found:
			box = box.Union(e.Plan.Box(i))
		default:
			box, found = e.Plan.Box(i), end >= from
		}
	}
	return box, since
}

// checkReach refuses a hazard with a volume that the drone could not have reached
// by its start. A volume that is published already may stay.
func (c *Stray) checkReach(s *state, flight *Entry) *Verdict {
	declared := c.Plan.Len()
	if c.drawn {
		declared--
		if !c.Plan.Box(declared).Fits(DrawnWidthM) {
			return because(Invalid, "the volume round the drone is too large")
		}
	}
	box, since := flight.whereabouts(s.clock.Present())
	for i := range declared {
		start, _ := c.Plan.Times(i)
		reachM := ReachM(max(start, s.clock.Present()) - since)
		published := func(id ID) bool { return hasVolume(s.row(id).entry.Plan, c.Plan, i) }
		if !box.Grown(reachM).Holds(c.Plan.Box(i)) && !slices.ContainsFunc(s.hazards.of(flight.ID), published) {
			return because(Invalid, "volumes: number %d must lie within %.0f m of the drone, which is all that it could reach by then", i, reachM)
		}
	}
	return nil
}

// hasVolume reports whether p has a volume with the outline of volume i of other, and no later start.
func hasVolume(p, other *geo.Plan, i int) bool {
	start, _ := other.Times(i)
	for j := range p.Len() {
		if begins, _ := p.Times(j); begins <= start && geo.SameOutline(p, j, other, i) {
			return true
		}
	}
	return false
}
