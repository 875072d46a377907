package geo

// Turn is the whole horizon, in the units of Viewpoint.Hides.
const Turn = 4 * quarter

const (
	quarter = 1 << 10
	// bearingWork is the price of one corner's bearing.
	bearingWork = 20
)

// Viewpoint measures how much of the horizon outlines hide from a place. It counts in whole
// numbers, on a flat chart, so it is rough but the same on every processor.
type Viewpoint struct {
	east  uint32
	north int32
	// reach has all that it can see, which is reachM each way. That is stepsEast and stepsNorth.
	reach                         Box
	reachM, stepsEast, stepsNorth int64
}

// NewViewpoint returns that of the middle of a box.
func NewViewpoint(of Box, reachM int64) Viewpoint {
	v := Viewpoint{east: of.West + of.Width/2, north: of.South + (of.North-of.South)/2, reachM: reachM}
	v.reach = Box{v.east, 0, v.north, v.north}.Grown(float64(reachM))
	v.stepsEast, v.stepsNorth = int64(v.reach.Width/2), max(int64(v.reach.North-v.north), int64(v.north-v.reach.South))
	return v
}

// Sees reports whether any of a box is in reach.
func (v *Viewpoint) Sees(b Box) bool { return v.reach.Meets(b) }

// Spread returns how far any position in a box can be from its middle, east or north, in metres. The box must be near the viewpoint.
func (v *Viewpoint) Spread(b Box) int64 {
	return 1 + max(int64(b.Width)*v.reachM/v.stepsEast, (int64(b.North)-int64(b.South))*v.reachM/v.stepsNorth)/2
}

// Hides returns the part of a Turn that outline i hides, if it is marginM wider all round. It errs on the high
// side, but an outline that lies to one side hides no more than half. The outline must not hold the viewpoint.
func (v *Viewpoint) Hides(p *Plan, i int, marginM int64, m *Meter) int64 {
	m.Spend(4 * bearingWork)
	box := p.Box(i)
	west, south := v.chart(box.West, box.South)
	east, north := west+int64(box.Width)*v.reachM/v.stepsEast, south+(int64(box.North)-int64(box.South))*v.reachM/v.stepsNorth
	west, south, east, north = west-marginM, south-marginM, east+marginM, north+marginM
	hidden := int64(Turn)
	if max(west, -east, south, -north) > 0 {
		hidden = sweptBy([][2]int64{{west, south}, {east, south}, {east, north}, {west, north}})
	}
	if hidden <= quarter {
		return hidden
	}
	polygon := p.Volume(i).Polygon
	if polygon == nil {
		return min(hidden, Turn/2)
	} else if !m.Spend(bearingWork * len(polygon)) {
		return hidden
	}
	corners, nearestM := make([][2]int64, len(polygon)), v.reachM
	for k, at := range polygon {
		x, y := v.chart(uint32(steps(at.Lng)), int32(steps(at.Lat)))
		corners[k], nearestM = [2]int64{x, y}, min(nearestM, max(x, -x, y, -y, 1))
	}
	swept := sweptBy(corners)
	if swept <= Turn/2 {
		hidden = min(hidden, Turn/2)
	}
	return min(hidden, swept+2*quarter*marginM/nearestM)
}

// chart returns the metres east and north to a position.
func (v *Viewpoint) chart(east uint32, north int32) (x, y int64) {
	return int64(int32(east-v.east)) * v.reachM / v.stepsEast, (int64(north) - int64(v.north)) * v.reachM / v.stepsNorth
}

// sweptBy returns the range of bearings on a walk past some corners.
func sweptBy(corners [][2]int64) int64 {
	var turned, least, most int64
	last := bearingOf(corners[0])
	for _, corner := range corners[1:] {
		next := bearingOf(corner)
		turned += (next-last+Turn+Turn/2)%Turn - Turn/2
		last, least, most = next, min(least, turned), max(most, turned)
	}
	return most - least
}

// bearingOf rises with the true bearing, and is exact at each eighth of a turn.
func bearingOf(at [2]int64) int64 {
	x, y := at[0], at[1]
	rise := quarter * y / max(max(x, -x)+max(y, -y), 1)
	if x < 0 {
		return 2*quarter - rise
	}
	return (Turn + rise) % Turn
}
