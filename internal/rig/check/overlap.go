package check

import (
	"math"

	"github.com/golang/geo/r2"
	"github.com/golang/geo/r3"
	"github.com/golang/geo/s2"
)

// contact says how two volumes meet. The pool must catch an overlap of 1 cm and
// must not count a gap of 5 cm; between the two, either answer is right.
type contact uint8

const (
	apart contact = iota
	unsure
	overlapping
)

// The band, widened by a millimetre for this file's own error.
const (
	overlapM = 0.011
	gapM     = 0.051
)

// WGS84.
const (
	equatorM      = 6378137.0
	eccentricity2 = 6.69437999014e-3
	leastRadiusM  = equatorM * (1 - eccentricity2) // of curvature, anywhere
)

// solid is a volume with its outline as unit vectors.
type solid struct {
	*volume
	points  []r3.Vector
	outline uint64 // a hash of the outline alone
	// reach is no less than the straight line from the first point to any of the solid, on the unit sphere.
	reach float64
}

func newSolid(v *volume, into []r3.Vector) solid {
	outline := math.Float64bits(v.RadiusM)
	for i := 0; i+1 < len(v.Outline); i += 2 {
		into = append(into, s2.PointFromLatLng(s2.LatLngFromDegrees(v.Outline[i+1], v.Outline[i])).Vector)
		outline = mix(outline, math.Float64bits(v.Outline[i]), math.Float64bits(v.Outline[i+1]))
	}
	farthest := 0.0
	for _, point := range into {
		farthest = max(farthest, point.Sub(into[0]).Norm2())
	}
	return solid{v, into, outline, math.Sqrt(farthest) + v.RadiusM/leastRadiusM}
}

// isFarFrom is true only of solids that are well apart. It spares most of a plan's volumes the exact test.
func (s *solid) isFarFrom(other *solid) bool {
	const spare, spareM = 1.05, 1
	reach := spare*(s.reach+other.reach) + spareM/leastRadiusM
	return s.points[0].Sub(other.points[0]).Norm2() > reach*reach
}

// probe tests one solid against many. It projects outlines from the Earth's
// centre onto a tangent plane, where great circles are straight lines, with
// axes scaled to metres on the ellipsoid.
type probe struct {
	solid
	plane      plane
	own, other []r2.Point
	// recent remembers how pairs of outlines met, since layers and slots repeat theirs thousands of times.
	recent [64]struct {
		pair [2]uint64
		met  contact
	}
}

func (p *probe) aim(s solid) {
	p.solid = s
	p.plane = planeAt(s.points[0])
	p.own = p.plane.project(s.points, p.own)
}

// meets compares the probe with s moved later by delay, in all four dimensions.
func (p *probe) meets(s solid, delay int64) contact {
	if p.Start >= s.End+delay || s.Start+delay >= p.End {
		return apart
	}
	return p.meetsInSpace(s)
}

func (p *probe) meetsInSpace(s solid) contact {
	if p.FloorM >= s.CeilingM || s.FloorM >= p.CeilingM || p.isFarFrom(&s) {
		return apart
	}
	pair, known := [2]uint64{p.outline, s.outline}, &p.recent[(p.outline+s.outline)%uint64(len(p.recent))]
	if known.pair != pair {
		known.pair, known.met = pair, p.meetsOutline(s)
	}
	return known.met
}

func (p *probe) meetsOutline(s solid) contact {
	switch {
	case p.plane.up.Dot(s.points[0]) < 0.5:
		return apart
	case p.RadiusM > 0 && s.RadiusM > 0:
		return byClearance(distanceM(p.points[0], s.points[0]), p.RadiusM+s.RadiusM)
	case p.RadiusM > 0:
		return p.circleMeets(p.plane, p.RadiusM, s)
	case s.RadiusM > 0:
		return p.circleMeets(planeAt(s.points[0]), s.RadiusM, p.solid)
	}
	p.other = p.plane.project(s.points, p.other)
	return ringsMeet(p.own, p.other)
}

// circleMeets compares the circle about the plane's origin with a polygon.
func (p *probe) circleMeets(centre plane, radiusM float64, polygon solid) contact {
	p.other = centre.project(polygon.points, p.other)
	nearest, inside := nearestOnRing(p.other, r2.Point{})
	if inside {
		return overlapping
	}
	return byClearance(distanceM(centre.up, centre.lift(nearest)), radiusM)
}

func byClearance(distanceM, reachM float64) contact {
	// distanceM's correction for the Earth's curve is good to 1%.
	errorM := 0.01 * reachM * reachM * reachM / (24 * equatorM * equatorM)
	switch {
	case distanceM > reachM+gapM+errorM:
		return apart
	case distanceM < reachM-overlapM-errorM:
		return overlapping
	}
	return unsure
}

// distanceM is the length on the ellipsoid between the places with these normals.
func distanceM(a, b r3.Vector) float64 {
	place := func(n r3.Vector) r3.Vector {
		return r3.Vector{X: n.X, Y: n.Y, Z: n.Z * (1 - eccentricity2)}.Mul(equatorM / math.Sqrt(1-eccentricity2*n.Z*n.Z))
	}
	chord := place(a).Sub(place(b)).Norm()
	radius := equatorM * math.Sqrt(1-eccentricity2) / (1 - eccentricity2*a.Z*b.Z)
	return 2 * radius * math.Asin(min(1, chord/(2*radius)))
}

// plane touches the sphere at up. east and north have the length of a radian, in metres.
type plane struct{ up, east, north r3.Vector }

func planeAt(up r3.Vector) plane {
	east := r3.Vector{Y: 1}
	if up.X != 0 || up.Y != 0 {
		east = r3.Vector{X: -up.Y, Y: up.X}.Normalize()
	}
	w2 := 1 - eccentricity2*up.Z*up.Z
	across := equatorM / math.Sqrt(w2)
	return plane{up, east.Mul(across), up.Cross(east).Mul(across * (1 - eccentricity2) / w2)}
}

func (p *plane) project(points []r3.Vector, into []r2.Point) []r2.Point {
	into = into[:0]
	for _, v := range points {
		scale := 1 / v.Dot(p.up)
		into = append(into, r2.Point{X: v.Dot(p.east) * scale, Y: v.Dot(p.north) * scale})
	}
	return into
}

func (p *plane) lift(at r2.Point) r3.Vector {
	return p.up.Add(p.east.Mul(at.X / p.east.Norm2())).Add(p.north.Mul(at.Y / p.north.Norm2())).Normalize()
}

// ringsMeet says overlapping only with a witness: a vertex of one ring well
// inside the other, two edges that cross well, or a point well inside both.
func ringsMeet(a, b []r2.Point) contact {
	result := verticesIn(b, a)
	if result == overlapping {
		return result
	}
	if result = max(result, verticesIn(a, b)); result == overlapping {
		return result
	}
	if result = max(result, edgesCross(a, b)); result == unsure && (besideEdges(a, b) || besideEdges(b, a)) {
		return overlapping
	}
	return result
}

func verticesIn(vertices, ring []r2.Point) contact {
	result := apart
	for _, v := range vertices {
		switch depth := depthM(ring, v); {
		case depth > overlapM:
			return overlapping
		case depth > -gapM:
			result = unsure
		}
	}
	return result
}

func edgesCross(a, b []r2.Point) contact {
	result := apart
	a0 := a[len(a)-1]
	for _, a1 := range a {
		b0 := b[len(b)-1]
		for _, b1 := range b {
			if byA := straddle(a0, a1, b0, b1); byA != apart {
				if result = max(result, min(byA, straddle(b0, b1, a0, a1))); result == overlapping {
					return result
				}
			}
			b0 = b1
		}
		a0 = a1
	}
	return result
}

// straddle says whether p and q lie on opposite sides of the line through a
// and b. Points within a micrometre of the line are on neither: rounding would
// make distant edges along one line seem to cross.
func straddle(a, b, p, q r2.Point) contact {
	along := b.Sub(a)
	sideP, sideQ := along.Cross(p.Sub(a)), along.Cross(q.Sub(a))
	if sideP*sideQ >= 0 {
		return apart
	}
	switch least2 := min(sideP*sideP, sideQ*sideQ) / along.Dot(along); {
	case least2 > overlapM*overlapM:
		return overlapping
	case least2 > 1e-12:
		return unsure
	}
	return apart
}

// besideEdges finds the overlap of rings whose vertices all lie on each
// other's edges, such as two equal rings.
func besideEdges(a, b []r2.Point) bool {
	from := a[len(a)-1]
	for _, to := range a {
		middle, step := from.Add(to).Mul(0.5), to.Sub(from).Ortho().Normalize().Mul(2*overlapM)
		if depthM(b, middle) > overlapM {
			return true
		}
		for _, p := range []r2.Point{middle.Add(step), middle.Sub(step)} {
			if depthM(b, p) > overlapM && depthM(a, p) > overlapM {
				return true
			}
		}
		from = to
	}
	return false
}

// depthM is how far p is inside the ring; negative outside.
func depthM(ring []r2.Point, p r2.Point) float64 {
	nearest, inside := nearestOnRing(ring, p)
	offset := nearest.Sub(p)
	if inside {
		return math.Sqrt(offset.Dot(offset))
	}
	return -math.Sqrt(offset.Dot(offset))
}

func nearestOnRing(ring []r2.Point, p r2.Point) (nearest r2.Point, inside bool) {
	best := math.Inf(1)
	from := ring[len(ring)-1].Sub(p)
	for _, vertex := range ring {
		to := vertex.Sub(p)
		along := to.Sub(from)
		if (from.Y > 0) != (to.Y > 0) && (from.Cross(to) > 0) == (along.Y > 0) {
			inside = !inside
		}
		closest := from
		if reach, length2 := -from.Dot(along), along.Dot(along); reach >= length2 {
			closest = to
		} else if reach > 0 {
			closest = from.Add(along.Mul(reach / length2))
		}
		if d := closest.Dot(closest); d < best {
			best, nearest = d, closest
		}
		from = to
	}
	return nearest.Add(p), inside
}
