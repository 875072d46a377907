package geo

import (
	"math"
	"slices"
)

// This file answers whether one thing lies inside another, where the rest of the
// package answers whether two meet. Its answers too are the same on every processor.

// grainM is the size of the finest square that SharedLiesIn looks at, from its middle to a corner.
const grainM = 1

// Holds reports whether every position of c is in b.
func (b Box) Holds(c Box) bool {
	return b.South <= c.South && c.North <= b.North &&
		(b.Width == math.MaxUint32 || uint64(c.West-b.West)+uint64(c.Width) <= uint64(b.Width))
}

// Fits reports whether the box is no more than about metres wide and high.
func (b Box) Fits(metres float64) bool {
	return Box{West: b.West, South: b.South, North: b.South}.Grown(metres).Holds(b)
}

// SameOutline reports whether two outlines were sent alike.
func SameOutline(a *Plan, i int, b *Plan, j int) bool {
	v, w := &a.volumes[i], &b.volumes[j]
	return v.box == w.box && v.radiusM == w.radiusM && slices.Equal(a.positionsOf(v), b.positionsOf(w))
}

// OutlineHolds reports whether a valid position is in outline i, or on its border.
func (p *Plan) OutlineHolds(i int, at LngLat) bool {
	o := p.outline(i, new(room))
	return o.near(at.point(), rimM)
}

// DistanceWithin returns how far a valid position is outside outline i, and false if that is over a limit.
// It is right to 5 cm, or to the outline's own width from over 100 km away.
func (p *Plan) DistanceWithin(i int, at LngLat, limitM float64) (metres float64, isWithin bool) {
	const stepM, farM = 0.02, 100_000
	o, point := p.outline(i, new(room)), at.point()
	if o.near(point, rimM) {
		return 0, true
	}
	if !o.near(point, min(limitM, farM)) {
		metres = DistanceM(at, p.positionsOf(&p.volumes[i])[0])
		return metres, limitM > farM && metres <= limitM
	}
	low, high := 0.0, min(limitM, farM)
	for high-low > stepM {
		if middle := (low + high) / 2; o.near(point, middle) {
			high = middle
		} else {
			low = middle
		}
	}
	return high, true
}

// OutlineHolds is the plan's method of that name, at m's cost.
func (m *Meter) OutlineHolds(p *Plan, i int, at LngLat) bool {
	o := m.outline(p, i, new(room))
	return o.near(at.point(), rimM)
}

// SharedLiesIn reports whether all the ground that outline i of a shares with
// outline j of b lies in some outlines of c. A part that reaches 2 m beyond them
// always makes the answer no. Each test of a square against an outline takes one
// from budget, and the answer is no once that is spent.
func (m *Meter) SharedLiesIn(a *Plan, i int, b *Plan, j int, c *Plan, outlines []int, budget *int) bool {
	s := sharing{a: m.outline(a, i, new(room)), b: m.outline(b, j, new(room)), budget: budget}
	*budget -= len(outlines)
	if *budget < 0 {
		return false
	}
	outer := make([]*outline, len(outlines))
	for n, k := range outlines {
		outer[n] = new(m.outline(c, k, new(room)))
	}
	var half float64
	s.frame, half = squareRound(&s.a)
	return s.liesIn(xy{}, half, outer)
}

// sharing quarters a square round outline a until each part is clear of a or of
// b, or is deep in an outer outline, or is no larger than the grain.
type sharing struct {
	frame
	a, b   outline
	budget *int
}

func (s *sharing) liesIn(center xy, half float64, outer []*outline) bool {
	*s.budget -= 2
	p := s.origin.plus(s.along(center)).point()
	if cornerM := mul(half, math.Sqrt2*maxRadiusM); cornerM < maxDistanceM {
		if !s.a.near(p, cornerM) || !s.b.near(p, cornerM) {
			return true
		}
		*s.budget -= len(outer)
		outer = slices.DeleteFunc(slices.Clone(outer), func(o *outline) bool { return !o.near(p, cornerM+rimM) })
		switch {
		case slices.ContainsFunc(outer, func(o *outline) bool { return o.holdsAllWithin(p, cornerM) }):
			return true
		case s.a.surrounds(p) && s.b.surrounds(p) && !slices.ContainsFunc(outer, func(o *outline) bool { return o.near(p, rimM) }):
			return false
		case cornerM <= grainM:
			return len(outer) > 0
		}
	}
	half = div(half, 2)
	for _, d := range [4]xy{{-half, -half}, {-half, half}, {half, -half}, {half, half}} {
		if *s.budget < 0 || s.a.meter.Over() || !s.liesIn(center.minus(d), half, outer) {
			return false
		}
	}
	return true
}

func (o *outline) holdsAllWithin(p vec, metres float64) bool {
	if o.isCircle() {
		return o.radiusM > metres && pointsWithin(o.ring[0], p, o.radiusM-metres)
	}
	return o.holds(p) && !o.borderWithin(p, metres)
}
