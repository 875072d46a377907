package geo

import "math"

// StaysWithin reports whether every point of outline i of a, its inside included,
// is within metres of some outline of b. Up to metres the answer is yes, and past
// 1.03 times that it is no. Times and altitudes play no part. Like an overlap, it
// is the same on every processor.
//
// It is meant for distances of kilometres: the work grows with the length of the
// outline over metres, and the answer is no if that passes several hundred.
func StaysWithin(a *Plan, i int, b *Plan, metres float64) bool {
	return (*Meter)(nil).StaysWithin(a, i, b, metres)
}

// StaysWithin is the function of that name, at m's cost. Once m is over, it says
// only whether the box of outline i comes within metres of one of b's.
func (m *Meter) StaysWithin(a *Plan, i int, b *Plan, metres float64) bool {
	c := coverage{inner: m.outline(a, i, new(room)), outer: b, metres: max(1, min(metres, maxDistanceM)), budget: 1 << 20}
	var reach float64
	c.frame, reach = squareRound(&c.inner)
	around := a.Box(i).Grown(c.metres)
	var nearby []uint16
	for j := range b.volumes {
		if around.Meets(b.Box(j)) {
			nearby = append(nearby, uint16(j))
		}
	}
	covered := c.covers(xy{}, reach, nearby)
	if m.Over() {
		return len(nearby) > 0
	}
	return covered
}

// squareRound returns a frame in the middle of an outline, and half the side of a square in it that holds the outline.
func squareRound(o *outline) (f frame, half float64) {
	f, half = frameAt(o.middle()), mul(o.radiusM, 1.01/minRadiusM)
	for _, corner := range o.ring {
		at := f.project(corner)
		half = max(half, math.Abs(at.x), math.Abs(at.y))
	}
	return f, half
}

// coverage quarters a square round the inner outline until each part is clear of
// it, or is plainly near or plainly far from the outer plan.
type coverage struct {
	frame
	inner  outline
	outer  *Plan
	metres float64
	budget int // distance tests left
}

// covers judges one square. nearby lists the outer volumes that could cover any of it.
func (c *coverage) covers(center xy, half float64, nearby []uint16) bool {
	p := c.origin.plus(c.along(center)).point()
	cornerM := mul(half, math.Sqrt2*maxRadiusM) // the projection never shrinks
	if cornerM < maxDistanceM && !c.inner.near(p, cornerM) {
		return true
	}
	c.budget -= 1 + len(nearby)
	if c.budget < 0 || c.inner.meter.Over() {
		return false
	}
	// A point of the inner outline is within cornerM of p, so with this slack a
	// small enough square is always decided.
	sureM := mul(c.metres, 1.03) - cornerM
	var still []uint16
	for _, j := range nearby {
		if c.inner.meter.Over() {
			return false
		}
		o := c.inner.meter.outline(c.outer, int(j), new(room))
		if cornerM < maxDistanceM && !o.near(p, c.metres+cornerM) {
			continue
		}
		if sureM > 0 && o.near(p, sureM) {
			return true
		}
		still = append(still, j)
	}
	if len(still) == 0 {
		return false
	}
	half = div(half, 2)
	for _, d := range [4]xy{{-half, -half}, {-half, half}, {half, -half}, {half, half}} {
		if !c.covers(center.minus(d), half, still) {
			return false
		}
	}
	return true
}
