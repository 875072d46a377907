package geo

import "math"

// Outlines that share a pad overlap by metres, which plain arithmetic on their
// positions can show in a tenth of the time of the exact test. It says yes only where that would.

const (
	// deepSteps, about 600 m, is the largest box that is treated as flat. Short of 75° of
	// latitude its great circles stray from straight lines by under a quarter of deepDegrees.
	deepSteps   = 1 << 16
	deepDegrees = 1e-5
	// degreeM is more than the length of any degree.
	degreeM = 112_000
)

// deeplyOverlap reports whether the middle of the box of volume i is well inside both outlines.
func deeplyOverlap(a *Plan, i int, b *Plan, j int) bool {
	box := a.Box(i)
	middle := LngLat{div(float64(int32(box.West+box.Width/2)), stepsPerDegree), div(float64(box.South/2+box.North/2), stepsPerDegree)}
	return math.Abs(middle.Lat) < 75 && math.Abs(middle.Lng) < 179 && b.holdsDeeply(j, middle) && a.holdsDeeply(i, middle)
}

func (p *Plan) holdsDeeply(i int, at LngLat) bool {
	v := &p.volumes[i]
	if v.sent > treeCorners || v.box.Width > deepSteps || int64(v.box.North)-int64(v.box.South) > deepSteps {
		return false
	}
	positions := p.positionsOf(v)
	from := xy{positions[len(positions)-1].Lng - at.Lng, positions[len(positions)-1].Lat - at.Lat}
	if v.isCircle() {
		return mul(math.Abs(from.x)+math.Abs(from.y)+deepDegrees, degreeM) < v.radiusM
	}
	// A point that is on one side of every edge of a simple polygon is inside it.
	var left, right bool
	for _, position := range positions {
		to := xy{position.Lng - at.Lng, position.Lat - at.Lat}
		side, least := from.cross(to), mul(math.Abs(to.x-from.x)+math.Abs(to.y-from.y), deepDegrees)
		left, right, from = left || side > -least, right || side < least, to
	}
	return left != right
}
