package geo

import (
	"math"
	"slices"
)

// maxDistanceM is the furthest that outlinesWithin and StaysWithin look.
const maxDistanceM = 1_000_000

// Overlap reports whether volume i of a and volume j of b share space and time.
// Outlines that overlap by 1 cm always count, and those 5 cm apart never do. The
// answer is the same in either order and on every processor.
func Overlap(a *Plan, i int, b *Plan, j int) bool {
	v, w := &a.volumes[i], &b.volumes[j]
	return v.start < w.end && w.start < v.end && OverlapInSpace(a, i, b, j)
}

// OverlapInSpace is Overlap without regard to time.
func OverlapInSpace(a *Plan, i int, b *Plan, j int) bool {
	v, w := &a.volumes[i], &b.volumes[j]
	return v.floorM < w.ceilingM && w.floorM < v.ceilingM && OutlinesOverlap(a, i, b, j)
}

// OutlinesOverlap is Overlap without regard to time or altitude.
func OutlinesOverlap(a *Plan, i int, b *Plan, j int) bool {
	return (*Meter)(nil).OutlinesOverlap(a, i, b, j)
}

// OutlinesOverlap is the function of that name, at m's cost.
func (m *Meter) OutlinesOverlap(a *Plan, i int, b *Plan, j int) bool {
	v, w := &a.volumes[i], &b.volumes[j]
	if !v.box.Meets(w.box) {
		return false
	}
	// Most of what meets a query's area is wholly in it, which one corner shows.
	if m == nil && v.kept > 0 && w.kept == 0 && !w.isCircle() && a.kept[v.kept-1].surrounds(b.firstPosition(w).point()) {
		return true
	}
	first, second := m.outline(a, i, new(room)), m.outline(b, j, new(room))
	return first.overlaps(&second)
}

// MayReach reports whether outline i may overlap anything in a box. It is worth
// asking of a box that is far smaller than the outline's own.
func (p *Plan) MayReach(i int, b Box) bool {
	width, height := float64(b.Width), float64(int64(b.North)-int64(b.South))
	metres := 1 + mul(math.Sqrt(mul(width, width)+mul(height, height)), 0.505*maxRadiusM/stepsPerRadian)
	if metres > MaxRadiusM {
		return true
	}
	middle := LngLat{float64(int32(b.West+b.Width/2)) / stepsPerDegree, float64((int64(b.South)+int64(b.North))/2) / stepsPerDegree}
	o := p.outline(i, new(room))
	return o.near(middle.point(), metres)
}

// outlinesWithin reports whether two outlines overlap or come within metres of
// each other on the ground.
func outlinesWithin(a *Plan, i int, b *Plan, j int, metres float64) bool {
	metres = min(metres, maxDistanceM)
	if !a.volumes[i].box.Grown(metres).Meets(b.volumes[j].box) {
		return false
	}
	first, second := a.outline(i, new(room)), b.outline(j, new(room))
	return first.overlaps(&second) || first.cornerNear(&second, metres) || second.cornerNear(&first, metres)
}

func (o *outline) cornerNear(other *outline, metres float64) bool {
	return slices.ContainsFunc(o.ring, func(p vec) bool { return other.near(p, o.radiusM+metres) })
}

// Contains reports whether some volume holds the position at the given time. A
// position on an outline's border is inside.
func (p *Plan) Contains(at LngLat, altitudeM float64, time int64) bool {
	if !at.Valid() {
		return false
	}
	point := at.point()
	for i := range p.volumes {
		v := &p.volumes[i]
		if v.start <= time && time < v.end && v.floorM <= altitudeM && altitudeM < v.ceilingM {
			if o := p.outline(i, new(room)); o.near(point, rimM) {
				return true
			}
		}
	}
	return false
}
