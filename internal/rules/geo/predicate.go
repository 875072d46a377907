package geo

import "math/bits"

// The predicates here are exact for points: floating point answers when its error
// bound allows, and integers otherwise. All the points of one question must lie
// in one hemisphere.

// edge is the short arc from a to b, prepared for many questions.
type edge struct {
	a, b   vec
	normal vec
	doubt  float64 // bounds the rounding error of normal.dot(any point)
}

func (e *edge) set(a, b vec) {
	d := b.minus(a)
	e.a, e.b, e.normal = a, b, a.cross(d)
	// The determinant's six terms sum to at most 2·unit²·taxicab in size, and each
	// is rounded five times by 2^-53.
	e.doubt = mul(d.taxicab(), unit*unit/(1<<49))
}

// side returns 1 if p is left of the edge's great circle, -1 if right, 0 if on it.
func (e *edge) side(p *vec) int {
	switch det := e.normal.dot(*p); {
	case det > e.doubt:
		return 1
	case det < -e.doubt:
		return -1
	}
	return exactSide(e.a, e.b, *p)
}

// side is edge.side for a single question.
func side(a, b, p vec) int {
	var e edge
	e.set(a, b)
	return e.side(&p)
}

// exactSide returns the sign of the determinant. It is below 2^121 in size, so
// arithmetic modulo 2^128 gets it right.
func exactSide(a, b, c vec) int {
	var hi, lo uint64
	for _, term := range [6][3]float64{
		{a.x, b.y, c.z}, {a.y, b.z, c.x}, {a.z, b.x, c.y},
		{-a.z, b.y, c.x}, {-a.y, b.x, c.z}, {-a.x, b.z, c.y},
	} {
		h, l := timesSigned(0, 1, int64(term[0]))
		h, l = timesSigned(h, l, int64(term[1]))
		h, l = timesSigned(h, l, int64(term[2]))
		var carry uint64
		lo, carry = bits.Add64(lo, l, 0)
		hi += h + carry
	}
	switch {
	case int64(hi) < 0:
		return -1
	case hi|lo == 0:
		return 0
	}
	return 1
}

// timesSigned multiplies a 128-bit two's complement number by k.
func timesSigned(hi, lo uint64, k int64) (uint64, uint64) {
	h, l := bits.Mul64(lo, uint64(k))
	return h + hi*uint64(k) + lo*uint64(k>>63), l
}

// firstTouch returns the first k for which the edge shares a point with the arc
// from ring[k-1] to ring[k], or -1. It tries from <= k < to; ring[-1] is the last.
func (e *edge) firstTouch(ring []vec, from, to int) int {
	c := before(ring, from)
	sideC := e.side(c)
	for k := from; k < to; k++ {
		d := &ring[k]
		sideD := e.side(d)
		if sideC*sideD <= 0 && e.reaches(c, d, sideC == 0 && sideD == 0) {
			return k
		}
		c, sideC = d, sideD
	}
	return -1
}

// before returns the corner that precedes ring[k].
func before(ring []vec, k int) *vec {
	if k == 0 {
		k = len(ring)
	}
	return &ring[k-1]
}

// reaches reports whether the edge touches the arc cd, which meets its great circle.
func (e *edge) reaches(c, d *vec, collinear bool) bool {
	if collinear {
		off := e.normal.nearestAxis()
		between := func(p, a, b vec) bool { return side(off, p, a)*side(off, p, b) <= 0 }
		return between(*c, e.a, e.b) || between(*d, e.a, e.b) || between(e.a, *c, *d)
	}
	var other edge
	other.set(*c, *d)
	return other.side(&e.a)*other.side(&e.b) <= 0
}

// crossesOddly reports whether the ray from e.a through e.b crosses an odd number
// of the arcs that firstTouch would try. A corner on the ray counts as right of it.
func (e *edge) crossesOddly(ring []vec, from, to int) (odd bool) {
	c := before(ring, from)
	leftC := e.side(c) > 0
	for k := from; k < to; k++ {
		d := &ring[k]
		leftD := e.side(d) > 0
		if leftC != leftD && (side(*c, *d, e.a) > 0) == leftD {
			odd = !odd
		}
		c, leftC = d, leftD
	}
	return odd
}
