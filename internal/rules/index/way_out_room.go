package index

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// This file draws the room that a drone has to leave a closure.
//
// Each line through the drone leaves the closure at two ends, and the drone may take the nearer. In a circle, that is
// every heading which leads no deeper. Along a closed motorway both ends are far, so a way is also at most
// three times the shortest. All of it is in whole numbers, so that every processor draws the same room.

const (
	// roomMarginM is what the room has round the drone, and to each side of a way.
	roomMarginM = 75
	// An aircraft with wings has that margin and its commit's TurnM, up to maxTurnM.
	maxTurnM = 2000
	// roomAboveM is how far above the drone the room reaches. It goes down to the ground.
	roomAboveM = 40
	// The room lasts for roomLife, and for as long as its longest way takes at slowestMS.
	roomLife, slowestMS = 180 * second, 5
	// longestWayM is the furthest that an edge is looked for. A drone that is deeper inside may only land.
	longestWayM = 20_000
	// wayOutWork bounds the work of all a commit's ways out, and pointWork is what a position costs to make.
	wayOutWork, pointWork = 4 * maxDraw, 100

	headings = 32
	// polarLat is the latitude of a Fix beyond which headings are too bent to follow.
	polarLat = 85 * fixSteps
)

// sines are those of the headings from north to east, in thousandths.
var sines = [headings/4 + 1]int64{0, 195, 383, 556, 707, 831, 924, 981, 1000}

func sine(heading int) int64 {
	inHalf := heading % (headings / 2)
	size := sines[min(inHalf, headings/2-inHalf)]
	if heading%headings >= headings/2 {
		return -size
	}
	return size
}

// section is the volumes of a closure that have one height and time.
type section struct {
	plan    *geo.Plan
	volumes []int
	meter   *geo.Meter
}

func sectionOf(p *geo.Plan, at Fix, when int64, m *geo.Meter) section {
	s, altitudeM := section{plan: p, meter: m}, float64(at.AltitudeM)
	there := geo.Extent{FloorM: altitudeM - altitudeStepM/2, CeilingM: altitudeM + altitudeStepM/2, Start: when, End: when + closureLead}
	m.Spend(pairWork * p.Len())
	for i := range p.Len() {
		if p.Extent(i).Meets(there) {
			s.volumes = append(s.volumes, i)
		}
	}
	return s
}

// holds takes a box that is one point.
func (s section) holds(at geo.Box) bool {
	s.meter.Spend(pointWork + pairWork*len(s.volumes))
	return slices.ContainsFunc(s.volumes, func(i int) bool {
		return !s.meter.Over() && s.plan.Box(i).Meets(at) && s.meter.OutlineHolds(s.plan, i, cornerOf(at))
	})
}

func cornerOf(b geo.Box) geo.LngLat {
	const degrees = 360.0 / (1 << 32)
	return geo.LngLat{Lng: float64(int32(b.West)) * degrees, Lat: float64(b.South) * degrees}
}

// compass finds positions by their heading and distance from one.
type compass struct {
	centre geo.Box
	// east and north are the angles of a kilometre.
	east, north int64
}

func compassAt(at Fix) compass {
	centre := at.box()
	round := centre.Grown(1000)
	return compass{centre, int64(round.Width / 2), int64(round.North - centre.North)}
}

// to returns the point that is so far ahead on a heading, and so far to its right.
func (c compass) to(heading int, aheadM, rightM int64) geo.Box {
	sin, cos := sine(heading), sine(heading+headings/4)
	lat := c.centre.South + int32((aheadM*cos-rightM*sin)*c.north/1e6)
	return geo.Box{West: c.centre.West + uint32((aheadM*sin+rightM*cos)*c.east/1e6), South: lat, North: lat}
}

// stepFrom returns the next distance at which to look for an edge.
func stepFrom(distanceM int64) int64 { return distanceM + 10 + distanceM/20 }

// edges returns how far away the edge is on each heading, or zero where that is too far for a way out.
func (s section) edges(c compass) (distancesM [headings]int64) {
	furthestM := int64(longestWayM)
	for aheadM := stepFrom(0); aheadM <= furthestM && !s.meter.Over(); aheadM = stepFrom(aheadM) {
		for heading, foundM := range distancesM {
			if foundM == 0 && !s.holds(c.to(heading, aheadM, 0)) {
				distancesM[heading], furthestM = aheadM, min(furthestM, 3*aheadM+2*roomMarginM)
			}
		}
	}
	return distancesM
}

// column returns the part of any room in which the drone lands, from a time on.
func (x exit) column(from int64) []geo.Volume {
	v := x.from.around(roomMarginM, roomAboveM)
	if v.FloorM, v.Start, v.End = geo.MinAltitudeM, from, x.since+roomLife; v.End <= from {
		return nil
	}
	return []geo.Volume{v}
}

// room returns the sky in which the drone leaves a closure or lands, from a time on. It means nothing once m is over.
func (x exit) room(closure *geo.Plan, from int64, m *geo.Meter) []geo.Volume {
	marginM := roomMarginM + int64(x.turnM)
	room, longestM := []geo.Volume{x.from.around(int(marginM), roomAboveM)}, int64(0)
	c := compassAt(x.from)
	var edgesM [headings]int64
	if max(x.from.Lat, -x.from.Lat) < polarLat {
		edgesM = sectionOf(closure, x.from, x.since, m).edges(c)
	}
	for heading, edgeM := range edgesM {
		turned := func(by int) int64 { return edgesM[(heading+by)%headings] }
		if behindM := turned(headings / 2); edgeM == 0 || behindM != 0 && edgeM > stepFrom(behindM) {
			continue
		}
		lengthM := max(edgeM, turned(1), turned(headings-1)) + marginM // It serves the headings between it and the next too.
		room, longestM = append(room, c.way(heading, lengthM, marginM)), max(longestM, lengthM)
	}
	until := x.since + roomLife + longestM/slowestMS*second
	if until <= from {
		return nil
	}
	for i := range room {
		room[i].FloorM, room[i].CeilingM, room[i].Start, room[i].End = geo.MinAltitudeM, room[0].CeilingM, from, until
	}
	return room
}

// way returns the outline of a corridor along a heading, which widens to meet those on either side.
func (c compass) way(heading int, lengthM, marginM int64) (v geo.Volume) {
	halfM := marginM + lengthM/10
	for _, corner := range [][2]int64{{0, -marginM}, {0, marginM}, {lengthM, halfM}, {lengthM, -halfM}} {
		v.Polygon = append(v.Polygon, cornerOf(c.to(heading, corner[0], corner[1])))
	}
	return v
}
