package geo

// rimM widens every circle. It puts the verdict in the middle of the band between
// the 1 cm overlap that must count and the 5 cm gap that must not.
const rimM = 0.02

// outline is a volume seen from above.
type outline struct {
	ring    []vec // a polygon's corners, or a circle's centre
	tree    *tree // for a large polygon
	radiusM float64
	digest  string // of the positions, if they are many
	meter   *Meter // pays for its tests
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
		o.meter.Spend(distanceWork)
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
		o.meter.Spend(edgeWork * len(o.ring))
		ray.set(p, p.distantAxis())
		return ray.crossesOddly(o.ring, 0, len(o.ring))
	}
	heading, from := o.tree.grain, o.tree.project(p)
	ray.set(p, o.tree.along(heading).point())
	o.tree.find(&probe{from: from, to: xy{from.x + heading.x, from.y + heading.y}, meter: o.meter}, 1, 0, len(o.ring), func(from, to int) bool {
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
		o.meter.Spend(distanceWork * (to - from))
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
	return o.tree.find(&probe{from: at, to: at, pad: mul(metres/minRadiusM, stretch), meter: o.meter}, 1, 0, len(o.ring), test)
}

// overlaps reports whether two outlines share a point. It is symmetric.
func (o *outline) overlaps(other *outline) bool {
	small, large := o, other
	if len(small.ring) > len(large.ring) {
		small, large = large, small
	}
	switch {
	case large.isCircle():
		o.meter.Spend(distanceWork)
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
	if o.tree != nil {
		return o.treeTouches(ring)
	}
	o.meter.Spend(edgeWork * len(ring) * len(o.ring))
	var e edge
	for k := range ring {
		e.set(*before(ring, k), ring[k])
		if e.firstTouch(o.ring, 0, len(o.ring)) >= 0 {
			return true
		}
	}
	return false
}

// treeTouches halves ring, and passes over each run of its edges that the tree shows
// to be clear. So two long borders that run side by side cost little more than their length.
func (o *outline) treeTouches(ring []vec) bool {
	var small [treeCorners + 1]xy
	flat := append(small[:0], o.tree.project(ring[len(ring)-1])) // edge k is from flat[k] to flat[k+1]
	for _, corner := range ring {
		flat = append(flat, o.tree.project(corner))
	}
	o.meter.Spend(edgeWork * len(ring))
	// Nested spirals defeat any tree. The sweep gives the same exact answer, and
	// costs about as much as this many strips.
	p, patience := probe{meter: o.meter}, 32*(len(ring)+len(o.ring))
	if o.runTouches(ring, flat, 0, len(ring), &p, patience) {
		return true
	}
	return p.visited > patience && o.meter.Spend(sweepWork*(len(ring)+len(o.ring))) && sweep(ring, o.ring) >= 0
}

// runTouches tries ring's edges from <= k < to. It gives up once p has visited more than patience.
func (o *outline) runTouches(ring []vec, flat []xy, from, to int, p *probe, patience int) bool {
	if to-from > leafEdges {
		near := !p.hold(flat[from:to+1]) || o.tree.find(p, 1, 0, len(o.ring), func(int, int) bool { return true })
		mid := (from + to) / 2
		return o.meter.Spend(rangeWork*(to-from)) && near && p.visited <= patience &&
			(o.runTouches(ring, flat, from, mid, p, patience) || o.runTouches(ring, flat, mid, to, p, patience))
	}
	var e edge
	test := func(from, to int) bool { return e.firstTouch(o.ring, from, to) >= 0 }
	for k := from; k < to && p.visited <= patience; k++ {
		e.set(*before(ring, k), ring[k])
		p.from, p.to, p.pad = flat[k], flat[k+1], 0
		if o.tree.find(p, 1, 0, len(o.ring), test) {
			return true
		}
	}
	return false
}
