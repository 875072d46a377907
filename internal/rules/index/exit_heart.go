package index

import (
	"slices"
	"sort"

	"github.com/airpact/airpact/internal/rules/geo"
)

// A drone hovers at the rim of a stray's hazard. The index knows its position only roughly, so its room reaches
// up to 370 m inward, and nearly to the stray. But a drone that keeps to its plan is no deeper in than its volumes are.
//
// So a catch names the entry's heart, and an exit comes no nearer to that than the drone's present
// volumes do, but for a plan's margin. The heart of a hazard, or any circle as small, is its centre. Any other lies opposite the ways out.

// heartM is how far from the drone such a heart is put. That is beyond any room.
const heartM = 500

// guardHeart sets a new catch's heart and clearM. ways are its ways out.
func (c *catch) guardHeart(flight *Entry, other *geo.Plan, ways []wayOut, m *geo.Meter) {
	if flight.isAstray() {
		return
	}
	// In a narrow entry, the rounding of a fix can hide which edge the drone is at. Its volume may show that.
	current, finer := c.volumesNear(flight.Plan, m), *c
	rough := c.box().Grown(nearestRoomM - roomMarginM)
	at := slices.IndexFunc(current, func(i int) bool { return flight.Plan.Box(i).Meets(rough) })
	if isDeep := len(ways) > 0 && ways[0].lengthM > nearestRoomM; at >= 0 && !isDeep {
		finer.Fix = fixAt(flight.Plan.Box(current[at]).Shared(rough).Middle(), float64(c.AltitudeM), 1)
		ways = finer.waysOut(other, m)
	}
	heart, found := finer.heartOf(other, ways, m)
	if !found {
		return
	}
	c.heart = fixAt(heart, 0, 1)
	c.clearM = max(0, sort.Search(ContingentRadiusM+widestRoomM, func(metres int) bool {
		return slices.ContainsFunc(current, func(i int) bool { return m.OutlineNear(flight.Plan, i, c.heart.Point(), float64(metres)) })
	})-roomMarginM)
}

// heartOf returns false if the drone is in the middle, so that no bearing leads deeper.
func (c catch) heartOf(other *geo.Plan, ways []wayOut, m *geo.Meter) (geo.LngLat, bool) {
	if other.Len() == 1 && other.Vertices() <= 1 {
		if circle := other.Volume(0); circle.RadiusM <= ContingentRadiusM {
			return circle.Center, true
		}
	}
	aheadM := -heartM
	if len(ways) == 0 {
		ways, aheadM = c.walk(other, true, widestRoomM, m), heartM
	}
	// Each way votes for the ways within a right angle of it, and against the rest.
	best, most := geo.Heading{}, 0
	for _, way := range ways {
		votes := 0
		for _, voter := range ways {
			votes += rightAngle - way.angleTo(voter)
		}
		if votes > most && way.angleTo(ways[0]) <= rightAngle { // The shortest way must never lead towards the heart.
			best, most = way.Heading, votes
		}
	}
	if most <= len(ways)*rightAngle/3 {
		return geo.LngLat{}, false
	}
	return best.At(float64(aheadM), 0), true
}

// rightAngle and angleTo count in bearings.
const rightAngle = exitBearings / 4

func (w wayOut) angleTo(other wayOut) int {
	apart := max(w.bearing-other.bearing, other.bearing-w.bearing)
	return min(apart, exitBearings-apart)
}

// nearsHeart reports whether volume i of a plan is nearer to the heart than an exit may be.
func (c catch) nearsHeart(p *geo.Plan, i int, m *geo.Meter) bool {
	return c.clearM > 0 && m.OutlineNear(p, i, c.heart.Point(), float64(c.clearM))
}
