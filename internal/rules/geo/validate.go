package geo

import (
	"crypto/sha256"
	"math"
	"slices"
)

const (
	// sameCorner is a millimetre. Neighbouring vertices that close are one corner.
	sameCorner = 0.001 * unit / equatorM
	// maxReach is maxReachM between points: at most 13.7°.
	maxReach = maxReachM * unit / minRadiusM
)

// prepareOutline checks v's positions and derives its box, and its outline if that is kept.
func (d *draft) prepareOutline(v *volume, r *room, keep bool) *FieldError {
	p := &d.Plan
	positions := p.positionsOf(v)
	if err := v.checkPositions(positions); err != nil {
		return err
	}
	v.box = boxAround(positions)
	if v.isCircle() {
		v.box = v.box.Grown(v.radiusM + rimM)
	}
	if !keep && len(positions) <= len(r) {
		if v.isCircle() || d.valid {
			return nil
		}
		return checkRing(appendCorners(r[:0], positions), positions)
	}
	o := outline{ring: appendCorners(make([]vec, 0, len(positions)), positions), radiusM: v.radiusM}
	if !v.isCircle() {
		if err := checkRing(o.ring, positions); err != nil {
			return err
		}
	}
	if len(o.ring) > treeCorners {
		o.tree = new(newTree(o.ring))
	}
	if len(positions) > treeCorners {
		digest := sha256.Sum256([]byte(p.nameOf(v).positions))
		o.digest = string(digest[:])
	}
	p.kept = append(p.kept, o)
	v.kept = uint16(len(p.kept))
	return nil
}

func (v *volume) checkPositions(positions []LngLat) *FieldError {
	for _, at := range positions {
		if !at.Valid() && v.isCircle() {
			return positionError(".circle.center", at)
		} else if !at.Valid() {
			return positionError(".polygon", at)
		}
	}
	if v.isCircle() && !(v.radiusM >= MinRadiusM && v.radiusM <= MaxRadiusM) {
		wrong := fieldError(".circle.radius_m", "must be between %v and %v metres", MinRadiusM, MaxRadiusM)
		wrong.TooLarge = v.radiusM > MaxRadiusM
		return wrong
	}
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
			wrong := fieldError(".polygon", "is too large: every vertex must be within %d km of the first", maxReachM/1000)
			wrong.TooLarge = true
			return wrong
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
