package index

import "github.com/airpact/airpact/internal/rules/geo"

// A drone that sends no reports is declared off nominal. Its route allows it to be early or late, so it may be in any
// volume that is open just then, and those can span kilometres. Its hazard therefore holds them all. The flight keeps that
// presumed sky until it is activated again, or has a report that is surely later than the declaration.

// presume adds where a drone with no place should be by now to where it has been presumed so far. drawn may be nil.
func (s *state) presume(e, drawn *Entry) {
	var volumes []geo.Volume
	if drawn != nil {
		volumes = drawn.Plan.Volumes()
	}
	volumes = appendUnlike(withRadius(volumes, NonconformingRadiusM), e.dueSpace(s.present())...)
	volumes = volumes[max(0, len(volumes)-2*MaxHazardVolumes):]
	for i := range volumes {
		volumes[i].Start, volumes[i].End = 0, spaceSpan
	}
	e.presumed = sketchOf(volumes)
}

// dueSpace returns cylinders along the volumes that a drone should be in. One that is too wide for a cylinder is there itself, too.
func (e *Entry) dueSpace(present int64) []geo.Volume {
	off := func(i int) int64 {
		start, end := e.Plan.Times(i)
		return max(start-present, present-end, 0)
	}
	least := geo.Forever
	for i := range e.Plan.Len() {
		least = min(least, off(i))
	}
	var cylinders, wide []geo.Volume
	for i := range e.Plan.Len() {
		if off(i) > least {
			continue
		}
		at := middleOf(e.Plan, i)
		round := cylinder(at.Point(), float64(at.AltitudeM), NonconformingRadiusM)
		if len(cylinders) == 0 || !nearlyAlike(round, cylinders[len(cylinders)-1]) {
			cylinders = append(cylinders, round)
		}
		if v := e.Plan.Volume(i); !isSmall(e.Plan, i) && len(v.Polygon) <= placeVertices {
			wide = append(wide, v)
		}
	}
	wide = thinned(wide, MaxHazardVolumes)
	return append(thinned(cylinders, 2*MaxHazardVolumes-len(wide)), wide...)
}

// thinned returns at most so many of some volumes, evenly spread from the first to the last.
func thinned(all []geo.Volume, most int) (some []geo.Volume) {
	if len(all) <= most {
		return all
	}
	for n := range most {
		some = append(some, all[n*(len(all)-1)/(most-1)])
	}
	return some
}

// withRadius gives the cylinders among some volumes a radius, in place.
func withRadius(volumes []geo.Volume, radiusM float64) []geo.Volume {
	for i, v := range volumes {
		if isCylinder(v) {
			volumes[i].RadiusM = radiusM
		}
	}
	return volumes
}

// isSeenSinceDeclared reports whether a flight has a believed place from after its last declaration.
func (e *Entry) isSeenSinceDeclared() bool {
	last := e.Places.Believed()
	return last != nil && surelyAfter(last.Dated, e.declaredAt)
}
