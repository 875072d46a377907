package index

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// This file draws the room that an entry gives a drone which it has caught: see exit.go.
//
// The room is a disc round the drone, in which it can land, climb or turn, and a wedge along each bearing that
// leaves the entry nearly as soon as the best one does. It has every height.

const (
	// exitBearings are tried, evenly spaced. A wedge widens by wedgeSpread of its length to each side, so that it meets the next.
	exitBearings, wedgeSpread = 24, 0.15
	// LongestExitM is the furthest that an edge is sought. A drone that is deeper in may only land.
	LongestExitM = 5000
	// A way out may be half as long again as the shortest, and exitSlackM more.
	exitSlackM = 100
	// A room lasts for landingTime, and as long as its longest way takes at slowestExitMS metres a second.
	// That lets a drone come down 150 m at 1 m/s, with a plan's margins.
	landingTime, slowestExitMS = 300 * second, 5
)

// room returns the sky in which a new plan may overlap the entry that made the catch, and has these ways out.
func (c catch) room(ways []wayOut, m *geo.Meter) *geo.Plan {
	aroundM, longestM := float64(c.aroundM), 0
	volumes := []geo.Volume{{Center: c.Point(), RadiusM: aroundM}}
	for _, way := range ways {
		lengthM := float64(way.lengthM)
		volumes = append(volumes, geo.Volume{Polygon: way.Wedge(0, lengthM+aroundM, aroundM, aroundM+float64(wedgeSpread*lengthM))})
		longestM = way.lengthM
	}
	for i := range volumes {
		v := &volumes[i]
		v.FloorM, v.CeilingM, v.End = geo.MinAltitudeM, geo.MaxAltitudeM, c.since+landingTime+int64(longestM)*second/slowestExitMS
	}
	m.Spend(4 * volumeWork * len(volumes))
	room, err := geo.NewPlan(volumes)
	if err != nil { // A wedge folds up at a pole.
		room, _ = geo.NewPlan(volumes[:1])
	}
	return room
}

// wayOut is a straight line from a drone that is outside an entry after lengthM.
type wayOut struct {
	geo.Heading
	bearing, lengthM int
}

// waysOut walks along every bearing at once, and returns those that come out soon enough, the shortest first.
// A drone that is only at the edge has none, since its disc is enough to turn away in.
func (c catch) waysOut(other *geo.Plan, m *geo.Meter) []wayOut {
	return c.walk(other, false, LongestExitM, m)
}

// walk is waysOut for ways of up to limitM. If inward is set, it finds the ways in for a drone that is outside.
func (c catch) walk(other *geo.Plan, inward bool, limitM int, m *geo.Meter) (ways []wayOut) {
	var near []int
	reach := c.box().Grown(float64(limitM))
	for j := range other.Len() {
		if other.Extent(j).End > c.since && c.isLevel(other, j) && other.Box(j).Meets(reach) {
			near = append(near, j)
		}
	}
	inside := func(at geo.LngLat) bool {
		return slices.ContainsFunc(near, func(j int) bool { return m.OutlineNear(other, j, at, 0) })
	}
	if inside(c.Point()) == inward {
		return nil
	}
	walking := make([]wayOut, exitBearings)
	for n := range walking {
		walking[n] = wayOut{Heading: c.Point().Facing(float64(n*360/exitBearings - 180)), bearing: n}
	}
	for lengthM := 25; lengthM <= limitM && len(walking) > 0; lengthM += max(25, lengthM/10) {
		walking = slices.DeleteFunc(walking, func(w wayOut) bool {
			if inside(w.At(float64(lengthM), 0)) != inward {
				return false
			}
			ways, limitM = append(ways, wayOut{w.Heading, w.bearing, lengthM}), min(limitM, lengthM*3/2+exitSlackM)
			return true
		})
	}
	return ways
}
