package geo

import "math"

// Outlines that share a pad overlap by metres, which plain arithmetic on their
// positions can show in a tenth of the time of the exact test. It says yes only where that would.

const (
	// deepSteps, about 10 km, is the largest box that is treated as flat. Short of 75° of latitude, a
	// great circle strays from a straight line by under deepBow degrees for each square degree of its box.
	deepSteps = 1 << 20
	deepBow   = 0.05
	// deepDegrees is a further margin, of about a metre.
	deepDegrees = 1e-5
	// degreeM is more than the length of any degree.
	degreeM = 112_000
)

// deeplyOverlap reports whether the middle of a's first volume, or of volume i, is well inside both outlines.
func deeplyOverlap(a *Plan, i int, b *Plan, j int) bool {
	// Small circles with one box have centres a few centimetres apart at most.
	if v, w := &a.volumes[i], &b.volumes[j]; v.box == w.box && v.box.Width <= deepSteps && min(v.radiusM, w.radiusM) >= 1 {
		return true
	}
	holdMiddleOf := func(box Box) bool {
		lng, lat := box.West+box.Width/2, box.South/2+box.North/2
		middle := LngLat{div(float64(int32(lng)), stepsPerDegree), div(float64(lat), stepsPerDegree)}
		return math.Abs(middle.Lat) < 75 && math.Abs(middle.Lng) < 179 && a.Box(i).Meets(Box{lng, 0, lat, lat}) &&
			b.Box(j).Meets(Box{lng, 0, lat, lat}) &&
			b.holdsDeeply(j, middle) && a.holdsDeeply(i, middle)
	}
	return holdMiddleOf(a.Box(0)) || i > 0 && holdMiddleOf(a.Box(i))
}

func (p *Plan) holdsDeeply(i int, at LngLat) bool {
	v := &p.volumes[i]
	size := max(int64(v.box.Width), int64(v.box.North)-int64(v.box.South))
	if v.sent > treeCorners || size > deepSteps {
		return false
	}
	margin := deepDegrees + mul(float64(size*size), deepBow/(stepsPerDegree*stepsPerDegree))
	positions := p.positionsOf(v)
	from := xy{positions[len(positions)-1].Lng - at.Lng, positions[len(positions)-1].Lat - at.Lat}
	if v.isCircle() {
		return mul(math.Abs(from.x)+math.Abs(from.y)+deepDegrees, degreeM) < v.radiusM
	}
	// A point that is on one side of every edge of a simple polygon is inside it.
	var left, right bool
	for _, position := range positions {
		to := xy{position.Lng - at.Lng, position.Lat - at.Lat}
		side, least := from.cross(to), mul(math.Abs(to.x-from.x)+math.Abs(to.y-from.y), margin)
		left, right, from = left || side > -least, right || side < least, to
	}
	return left != right
}
