package geo

import "slices"

// MaxDistanceM is the furthest that OutlinesWithin and StaysWithin look.
const MaxDistanceM = 1_000_000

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
	v, w := &a.volumes[i], &b.volumes[j]
	if !v.box.Meets(w.box) {
		return false
	}
	// Most of what meets a query's area is wholly in it, which one corner shows.
	if v.kept > 0 && w.kept == 0 && !w.isCircle() && a.kept[v.kept-1].surrounds(b.positions[w.first].point()) {
		return true
	}
	first, second := a.outline(i, new(room)), b.outline(j, new(room))
	return first.overlaps(&second)
}

// OutlinesWithin reports whether two outlines overlap or come within metres of
// each other on the ground.
func OutlinesWithin(a *Plan, i int, b *Plan, j int, metres float64) bool {
	metres = min(metres, MaxDistanceM)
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
