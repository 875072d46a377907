package index

import (
	"slices"
	"sort"

	"github.com/airpact/airpact/internal/rules/geo"
)

// A stray's place is as wide as its hazard. If all of it blocked an exit, a drone that is inside could never leave.
//
// So a place gives way to an exit from its own flight's plan or hazard, and only if all of these hold:
//
//   - The place itself has caught the drone, so no exit enters a place from outside.
//   - The exit comes no nearer to the other drone than its own drone may be already, but for a plan's margin.
//   - The exit takes nothing in the place's core, which holds every report that the place stands for.

// leaver is what the test of places knows of an exit.
type leaver struct {
	// from lists the flights whose plans or hazards are left. Those no longer guard their drones, so their places block even if booked.
	from    []ID
	flight  *Entry
	present int64
	// newRoom says that the plan is the first in one of its rooms. Only that gets a margin, or a chain of exits would creep.
	newRoom bool
}

// mayCross reports whether the first two conditions hold for volume i of a plan. drone is where the place's own drone is taken to be.
func (l leaver) mayCross(p *geo.Plan, i int, place *Place, drone geo.LngLat, m *geo.Meter) bool {
	if !m.Spend(obstacleWork * place.Space.Len()) {
		return false
	}
	c, inside := l.flight.caughtBy(&Entry{Plan: place.Space.Shift(l.present)}, l.present, m)
	if !inside {
		return false
	}
	clearM := l.clearM(c, drone, m)
	return clearM <= 0 || !m.OutlineNear(p, i, drone, float64(clearM))
}

// clearM is how far an exit must stay from a point.
func (l leaver) clearM(c catch, point geo.LngLat, m *geo.Meter) int {
	if l.flight.isAstray() { // Its volumes do not say where it is, but the core of its own place does.
		own := l.flight.Places.Believed().core()
		return gapM(own, []int{0}, point, m) - roomMarginM
	}
	heldM := gapM(l.flight.Plan, c.volumesNear(l.flight.Plan, m), point, m)
	if l.newRoom {
		return heldM - roomMarginM
	}
	return heldM
}

// gapM returns the most whole metres round a point that miss some volumes of a plan, up to LongestExitM. It is -1 if they hold the point.
func gapM(p *geo.Plan, volumes []int, point geo.LngLat, m *geo.Meter) int {
	return sort.Search(LongestExitM+1, func(metres int) bool {
		return slices.ContainsFunc(volumes, func(i int) bool { return !m.Over() && m.OutlineNear(p, i, point, float64(metres)) })
	}) - 1
}
