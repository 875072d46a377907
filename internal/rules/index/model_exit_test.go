package index

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// This file is the model's part for exits. It measures on a grid, so between the plans that must be
// let out and those that must not be there is a band, in which it takes the index's word.

// bruteCatch returns the catch that counts, if e has a flight's drone now.
func bruteCatch(p pool, flight, e *Entry) (c catch, caught bool) {
	present, last := p.Present(), flight.Places.Believed()
	where, altitudeM := Expected(flight.Plan, present)
	c = catch{Fix: fixAt(where, altitudeM, 1), aroundM: 370, since: present}
	if last != nil {
		c.Fix, c.aroundM = last.Fix, min(370, 150+30*int(max(0, present-last.Dated)/second))
	}
	heightM := float64(c.AltitudeM)
	drone := plan(geo.Volume{Center: c.Point(), RadiusM: float64(c.aroundM - 70), FloorM: heightM - 40, CeilingM: heightM + 40, End: 1})
	for j := range e.Plan.Len() {
		if !geo.OverlapInSpace(drone, 0, e.Plan, j) || e.Plan.Extent(j).End <= present {
			continue
		}
		caught = caught || last != nil && flight.State != Activated && runsAt(e.Plan, j, present)
		for i := range flight.Plan.Len() {
			if runsAt(flight.Plan, i, present) && geo.OutlinesOverlap(drone, 0, flight.Plan, i) {
				caught = caught || geo.Overlap(flight.Plan, i, e.Plan, j)
			}
		}
	}
	for _, first := range flight.catches {
		if first.by == e.ID && first.digest == [8]byte(e.weight.digest[:]) {
			return first, caught
		}
	}
	if m := unmetered(); caught { // TestADroneThatGrazesAnEntryGoesNoFurtherIn checks where the heart is.
		c.guardHeart(flight, e.Plan, c.waysOut(e.Plan, m), m)
	}
	return c, caught
}

// eachSpot visits a 10 m grid over the traffic's sky.
func eachSpot(visit func(geo.LngLat)) {
	for x := stripM - 500.0; x < stripM+500; x += 10 {
		for y := 800.0; y < 1500; y += 10 {
			visit(at(x, y))
		}
	}
}

// bruteLeaves reports whether a plan must be let out of e, and whether it may be.
func bruteLeaves(c catch, old, next *geo.Plan, e *Entry) (must, may bool) {
	aroundM, furthestM, until := float64(c.aroundM), 0.0, int64(0)
	disc := plan(geo.Volume{Center: c.Point(), RadiusM: aroundM - 3, FloorM: -1000, CeilingM: 1000, End: c.since + 300*second})
	must = true
	for i, mine := range next.Volumes() {
		for j, theirs := range e.Plan.Volumes() {
			if bruteKeeps(old, plan(mine), plan(theirs)) {
				continue
			}
			if c.clearM > 0 && geo.OutlinesOverlap(plan(geo.Volume{Center: c.heart.Point(), RadiusM: float64(c.clearM), CeilingM: 1, End: 1}), 0, next, i) {
				return false, false
			}
			must, until = must && bruteKeeps(disc, plan(mine), plan(theirs)), max(until, min(mine.End, theirs.End))
			eachSpot(func(spot geo.LngLat) {
				if next.OutlineHolds(i, spot) && e.Plan.OutlineHolds(j, spot) {
					furthestM = max(furthestM, geo.DistanceM(spot, c.Point()))
				}
			})
		}
	}
	longestM := 1.5*(1.1*bruteDepthM(c, e.Plan)+50) + 100
	return must, furthestM <= math.Hypot(longestM+aroundM, aroundM+0.15*longestM) && until <= c.since+(300+int64(longestM)/5)*second
}

// bruteDepthM is how far a drone must go, on the best of the index's bearings, to be outside a plan's outlines for good.
func bruteDepthM(c catch, other *geo.Plan) (depthM float64) {
	depthM = LongestExitM
	for degrees := -180.0; degrees < 180; degrees += 15 {
		outM := 0.0
		for lengthM := 0.0; lengthM < 2*ContingentRadiusM; lengthM += 20 {
			for j := range other.Len() {
				if other.OutlineHolds(j, c.Point().Facing(degrees).At(lengthM, 0)) {
					outM = lengthM + 20
				}
			}
		}
		depthM = min(depthM, outM)
	}
	return depthM
}

// lessExits takes out of a plan's conflicts those that it only leaves, and adds the drones that it would then fly over.
func (m model) lessExits(p pool, party string, c *Commit, next *geo.Plan, conflicts []*Entry) []*Entry {
	flight := p.Get(c.ID)
	if !flight.underWay(p.Present()) || flight.Kind != Reservation {
		return conflicts
	} else if flight.State == Activated && flight.Places.Newest() == nil {
		return conflicts
	}
	left, marginM := map[ID]bool{}, 0
	published := slices.DeleteFunc(slices.Clone(conflicts), func(e *Entry) bool {
		if e.unlisted() {
			return true
		}
		first, caught := bruteCatch(p, flight, e)
		if !caught || e.Kind == Reservation && e.Priority <= max(c.Priority, flight.Priority) {
			return false
		}
		leaves, may := bruteLeaves(first, flight.Plan, next, e)
		if may && !leaves {
			leaves = !slices.Contains(ids(p.Check(party, c).Conflicts...), e.ID)
		}
		if leaves {
			left[cmp.Or(e.Flight, e.ID)] = true
			if !slices.Contains(flight.catches, first) {
				marginM = 70
			}
		}
		return leaves
	})
	conflicts = slices.DeleteFunc(m.withDrones(p, c.ID, next, published), func(e *Entry) bool { return e.unlisted() && left[e.Flight] })
	for id := range m {
		e := p.Get(id)
		id = cmp.Or(e.Flight, id)
		named := slices.ContainsFunc(conflicts, func(e *Entry) bool { return e.ID == id || e.Flight == id })
		at := slices.IndexFunc(e.Places, func(place *Place) bool { return fliesOver(p, flight, next, place, marginM) })
		if left[id] && !named && at >= 0 {
			conflicts = append(conflicts, new(placeTest).shown(placed{e.Places[at], id, e.Owner}))
		}
	}
	slices.SortFunc(conflicts, func(a, b *Entry) int { return a.ID.Compare(b.ID) })
	return conflicts
}

// fliesOver reports whether some volume of next takes new sky in a place, and enters the place, its core, or the sky nearer to its drone.
func fliesOver(p pool, flight *Entry, next *geo.Plan, place *Place, marginM int) bool {
	old, drone := flight.Plan, place.core().Volume(0).Center
	c, inside := bruteCatch(p, flight, &Entry{Plan: place.Space.Shift(p.Present())})
	held, volumes := old, c.volumesNear(old, unmetered())
	if flight.isAstray() {
		held, volumes, marginM = flight.Places.Believed().core(), []int{0}, 70
	}
	clearM := gapM(held, volumes, drone, unmetered()) - marginM
	return place.begins <= p.RunTime() && slices.ContainsFunc(next.Volumes(), func(v geo.Volume) bool {
		takes := func(space *geo.Plan) bool {
			volumes := space.Volumes()
			for i := range volumes {
				volumes[i].Start, volumes[i].End = p.Now(), guardEnds(p)
			}
			return !bruteKeeps(old, plan(v), plan(volumes...))
		}
		nears := clearM > 0 && gapM(plan(v), []int{0}, drone, unmetered()) < clearM
		if !inside || nears {
			return takes(place.Space)
		}
		return takes(place.Space) && takes(place.core())
	})
}

// bruteRoom draws a catch's room as docs/reference/exits.md describes it, one bearing at a time.
func bruteRoom(c catch, other *geo.Plan) *geo.Plan {
	heightM, aroundM := float64(c.AltitudeM), float64(c.aroundM)
	inside := func(spot geo.LngLat) bool {
		return slices.ContainsFunc(other.Volumes(), func(v geo.Volume) bool {
			isLevel := v.FloorM < heightM+40 && heightM-40 < v.CeilingM
			return isLevel && v.End > c.since && plan(v).OutlineHolds(0, spot)
		})
	}
	lengths, shortestM := map[float64]int{}, LongestExitM
	for degrees := -180.0; degrees < 180 && inside(c.Point()); degrees += 15 {
		lengthM := 25
		for inside(c.Point().Facing(degrees).At(float64(lengthM), 0)) {
			lengthM += max(25, lengthM/10)
		}
		lengths[degrees], shortestM = lengthM, min(shortestM, lengthM)
	}
	volumes, longestM := []geo.Volume{{Center: c.Point(), RadiusM: aroundM}}, 0
	for _, degrees := range slices.Sorted(maps.Keys(lengths)) {
		if lengthM := lengths[degrees]; lengthM <= shortestM*3/2+100 {
			wedge := c.Point().Facing(degrees).Wedge(0, float64(lengthM)+aroundM, aroundM, aroundM+0.15*float64(lengthM))
			volumes, longestM = append(volumes, geo.Volume{Polygon: wedge}), max(longestM, lengthM)
		}
	}
	for i := range volumes {
		volumes[i].FloorM, volumes[i].CeilingM, volumes[i].End = -1000, 1000, c.since+300*second+int64(longestM)*second/5
	}
	return plan(volumes...)
}

// inRooms returns a test of whether a volume lies in a room of a flight, whose new plan leaves some entries.
func inRooms(p pool, id ID, left []*Entry) func(geo.Volume) bool {
	var rooms []*geo.Plan
	if flight := p.Get(id); flight != nil {
		for _, c := range flight.catches {
			if e := p.Get(c.by); e != nil && c.digest == [8]byte(e.weight.digest[:]) {
				rooms = append(rooms, bruteRoom(c, e.Plan))
			}
		}
		for _, e := range left {
			c, _ := bruteCatch(p, flight, e)
			rooms = append(rooms, bruteRoom(c, e.Plan))
		}
	}
	return func(v geo.Volume) bool {
		return slices.ContainsFunc(rooms, func(room *geo.Plan) bool {
			return v.End <= p.Now() || bruteKeeps(room, plan(v), withoutPast(plan(v), p.Now()))
		})
	}
}

func nowhere(geo.Volume) bool { return false }
