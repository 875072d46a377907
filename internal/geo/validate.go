package geo

import (
	"math"
	"slices"
)

const (
	// sameCorner is a millimetre. Neighbouring vertices that close are one corner.
	sameCorner = 0.001 * unit / equatorM
	// maxReach is MaxReachM between points: at most 13.7°.
	maxReach = MaxReachM * unit / minRadiusM
)

// prepareOutline checks v's positions and derives its points, box and tree.
func (p *Plan) prepareOutline(v *volume) *FieldError {
	if v.isCircle() {
		return p.prepareCircle(v)
	}
	positions := p.positionsOf(v)
	ring := p.points[v.first:v.first]
	for _, at := range positions {
		if !at.Valid() {
			return positionError(".polygon", at)
		}
		if point := at.point(); len(ring) == 0 || apart(point, ring[len(ring)-1], sameCorner) {
			ring = append(ring, point)
		}
	}
	for len(ring) > 1 && !apart(ring[0], ring[len(ring)-1], sameCorner) {
		ring = ring[:len(ring)-1]
	}
	if err := checkRing(ring, positions); err != nil {
		return err
	}
	v.corners, v.box = uint16(len(ring)), boxAround(positions)
	if len(ring) > treeCorners {
		v.tree = uint16(len(p.trees))
		p.trees = append(p.trees, newTree(ring))
	}
	return nil
}

func (p *Plan) prepareCircle(v *volume) *FieldError {
	center := p.positions[v.first]
	if !center.Valid() {
		return positionError(".circle.center", center)
	}
	if !(v.radiusM >= MinRadiusM && v.radiusM <= MaxRadiusM) {
		return fieldError(".circle.radius_m", "must be between %v and %v metres", MinRadiusM, MaxRadiusM)
	}
	p.points[v.first] = center.point()
	v.corners, v.box = 1, boxAround(p.positionsOf(v)).Grown(v.radiusM+rimM)
	return nil
}

func checkRing(ring []vec, positions []LngLat) *FieldError {
	if len(ring) < 3 {
		return fieldError(".polygon", "has no area: it needs at least 3 distinct vertices")
	}
	var twiceArea vec
	var spoke vec
	perimeter := 0.0
	for _, corner := range ring[1:] {
		next := corner.minus(ring[0])
		if next.dot(next) > maxReach*maxReach {
			return fieldError(".polygon", "is too large: every vertex must be within %d km of the first", MaxReachM/1000)
		}
		twiceArea = twiceArea.plus(spoke.cross(next))
		perimeter += next.minus(spoke).taxicab()
		spoke = next
	}
	if k := selfTouch(ring); k >= 0 {
		vertex := slices.IndexFunc(positions, func(at LngLat) bool { return at.point() == ring[k] })
		return fieldError(".polygon", "crosses or touches itself at an edge of vertex %d; list the vertices in order round the outline", vertex)
	}
	// Twice the area over the perimeter is the mean width.
	if math.Abs(twiceArea.dot(ring[0])) < mul(perimeter, unit*sameCorner/2) {
		return fieldError(".polygon", "has no area: its vertices are in a line")
	}
	return nil
}

// selfTouch returns a corner of an edge that touches a non-adjacent one, or -1.
func selfTouch(ring []vec) int {
	if len(ring) > treeCorners {
		return sweep(ring, nil)
	}
	var e edge
	for k := 0; k+2 < len(ring); k++ {
		to := len(ring)
		if k == 0 {
			to--
		}
		e.set(*before(ring, k), ring[k])
		if k+2 < to && e.firstTouch(ring, k+2, to) >= 0 {
			return k
		}
	}
	return -1
}
