package geo

// rimM widens every circle. It puts the verdict in the middle of the band between
// the 1 cm overlap that must count and the 5 cm gap that must not.
const rimM = 0.02

// outline is a volume seen from above.
type outline struct {
	ring    []vec // a polygon's corners, or a circle's centre
	tree    *tree // for a large polygon
	radiusM float64
}

// room holds the corners of an outline that its plan does not keep.
type room [treeCorners]vec

// outline is good for as long as r is not used again.
func (p *Plan) outline(i int, r *room) outline {
	v := &p.volumes[i]
	if v.kept > 0 {
		return p.kept[v.kept-1]
	}
	return outline{ring: appendCorners(r[:0], p.positionsOf(v)), radiusM: v.radiusM}
}

// appendCorners appends the points of valid positions to an empty ring, less repeats.
func appendCorners(ring []vec, positions []LngLat) []vec {
	for _, at := range positions {
		if point := at.point(); len(ring) == 0 || apart(point, ring[len(ring)-1], sameCorner) {
			ring = append(ring, point)
		}
	}
	for len(ring) > 1 && !apart(ring[0], ring[len(ring)-1], sameCorner) {
		ring = ring[:len(ring)-1]
	}
	return ring
}

func (o *outline) isCircle() bool { return len(o.ring) == 1 }

// middle returns the mean of the corners.
func (o *outline) middle() vec {
	var sum vec
	for _, corner := range o.ring {
		sum = sum.plus(corner)
	}
	return sum.point()
}

// near reports whether p is in the outline or within metres of it.
func (o *outline) near(p vec, metres float64) bool {
	if o.isCircle() {
		return pointsWithin(o.ring[0], p, o.radiusM+metres)
	}
	return o.holds(p) || (metres > 0 && o.borderWithin(p, metres))
}

// surrounds reports whether p is so far in the outline that any other with p in it overlaps this one.
func (o *outline) surrounds(p vec) bool {
	if o.isCircle() {
		return o.radiusM > rimM && pointsWithin(o.ring[0], p, o.radiusM-rimM)
	}
	return o.holds(p)
}

// holds reports whether p is in the polygon. On its border, either may be said.
func (o *outline) holds(p vec) (inside bool) {
	if apart(o.ring[0], p, maxReach+4) {
		return false
	}
	var ray edge
	if o.tree == nil {
		ray.set(p, p.distantAxis())
		return ray.crossesOddly(o.ring, 0, len(o.ring))
	}
	heading, from := o.tree.grain, o.tree.project(p)
	ray.set(p, o.tree.along(heading).point())
	o.tree.find(&probe{from: from, to: xy{from.x + heading.x, from.y + heading.y}}, 1, 0, len(o.ring), func(from, to int) bool {
		inside = inside != ray.crossesOddly(o.ring, from, to)
		return false
	})
	return inside
}

// borderWithin reports whether some edge of the polygon is within metres of p.
func (o *outline) borderWithin(p vec, metres float64) bool {
	if apart(o.ring[0], p, maxReach+chordOver(metres)) {
		return false
	}
	test := func(from, to int) bool {
		for k := from; k < to; k++ {
			if arcWithin(*before(o.ring, k), o.ring[k], p, metres) {
				return true
			}
		}
		return false
	}
	if o.tree == nil {
		return test(0, len(o.ring))
	}
	at := o.tree.project(p)
	stretch := 1 + max(o.tree.reach2, at.dot(at)) // the most that the projection magnifies
	return o.tree.find(&probe{from: at, to: at, pad: mul(metres/minRadiusM, stretch)}, 1, 0, len(o.ring), test)
}

// overlaps reports whether two outlines share a point. It is symmetric.
func (o *outline) overlaps(other *outline) bool {
	small, large := o, other
	if len(small.ring) > len(large.ring) {
		small, large = large, small
	}
	switch {
	case large.isCircle():
		return pointsWithin(small.ring[0], large.ring[0], (small.radiusM+large.radiusM)+rimM)
	case small.isCircle():
		return large.near(small.ring[0], small.radiusM+rimM)
	case apart(small.ring[0], large.ring[0], 2*maxReach):
		return false
	}
	return large.holds(small.ring[0]) || small.holds(large.ring[0]) || large.borderTouches(small.ring)
}

// borderTouches reports whether some edge of the polygon touches an edge of ring.
func (o *outline) borderTouches(ring []vec) bool {
	var e edge
	test := func(from, to int) bool { return e.firstTouch(o.ring, from, to) >= 0 }
	var p probe
	for k := range ring {
		e.set(*before(ring, k), ring[k])
		if o.tree == nil {
			if test(0, len(o.ring)) {
				return true
			}
			continue
		}
		p.from, p.to = o.tree.project(e.a), o.tree.project(e.b)
		if o.tree.find(&p, 1, 0, len(o.ring), test) {
			return true
		}
		// Nested spirals defeat any tree. The sweep gives the same exact answer, and
		// costs about as much as this many strips.
		if p.visited > 32*(len(ring)+len(o.ring)) {
			return sweep(ring, o.ring) >= 0
		}
	}
	return false
}
