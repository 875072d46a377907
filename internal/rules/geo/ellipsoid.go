package geo

import "math"

// The WGS84 ellipsoid. A point is the direction of its surface normal.
const (
	equatorM   = 6378137.0
	poleM      = equatorM * (1 - 1/298.257223563)
	equatorM2  = equatorM * equatorM
	poleM2     = poleM * poleM
	minRadiusM = 6335439.0 // just under its least radius of curvature
	maxRadiusM = 6399594.0 // just over its greatest
)

// chordOver returns a distance between points that is at least metres on the ground.
func chordOver(metres float64) float64 { return mul(metres, unit/minRadiusM) + 4 }

// surface returns the place, in metres from the Earth's centre, whose normal is n.
func surface(n vec) vec {
	s := vec{mul(n.x, equatorM2), mul(n.y, equatorM2), mul(n.z, poleM2)}
	return s.times(1 / math.Sqrt(s.dot(n)))
}

// geodesicM returns the distance on the ground between two surface places, to a
// millimetre at 500 km. It bends their chord by the ellipsoid's curvature midway,
// in the chord's direction.
func geodesicM(a, b vec) float64 {
	squash := func(v vec) vec { return vec{mul(v.x, 1/equatorM2), mul(v.y, 1/equatorM2), mul(v.z, 1/poleM2)} }
	d, mid := a.minus(b), a.plus(b)
	chord2 := d.dot(d)
	if chord2 < 1000*1000 { // the bend adds a micrometre
		return math.Sqrt(chord2)
	}
	normal, turn := squash(mid), d.dot(squash(d))
	// h2 is (chord × curvature / 2)², and the series is asin(h)/h.
	h2 := mul(mul(turn, turn), mid.dot(normal)) / mul(mul(4, chord2), normal.dot(normal))
	return mul(math.Sqrt(chord2), 1+mul(h2, 1.0/6+mul(h2, 3.0/40+mul(h2, 15.0/336))))
}

// pointsWithin reports whether two points are within metres on the ground.
func pointsWithin(a, b vec, metres float64) bool {
	return !apart(a, b, chordOver(metres)) && geodesicM(surface(a), surface(b)) <= metres
}

// arcWithin reports whether some of the arc ab is within metres of p on the ground.
func arcWithin(a, b, p vec, metres float64) bool {
	d := b.minus(a)
	across := a.cross(d).cross(p)
	t := clamp01(p.minus(a).dot(across) / d.dot(across)) // nearest on the sphere
	at := func(t float64) vec { return a.plus(d.times(t)) }
	if q := at(t); apart(q.times(unit/q.length()), p, chordOver(metres)) {
		return false
	}
	center, near := surface(p), surface(at(t))
	// The ellipsoid's nearest place is a little aside, and nearer by under 0.003%.
	if distance := geodesicM(center, near); distance <= metres || distance > mul(metres, 1.0001) {
		return distance <= metres
	}
	step := (unit / equatorM) / d.length() // about a metre
	for range 3 {
		tangent := surface(at(t + step)).minus(near)
		t = clamp01(t + mul(step, center.minus(near).dot(tangent)/tangent.dot(tangent)))
		near = surface(at(t))
	}
	return geodesicM(center, near) <= metres
}

func clamp01(t float64) float64 { return max(0, min(1, t)) }

// AreaKm2 returns the area of the outline of volume i, to within 0.5%. Like an
// overlap, it is the same on every processor.
func (p *Plan) AreaKm2(i int) float64 {
	o := p.outline(i, new(room))
	if o.isCircle() {
		return mul(mul(o.radiusM, o.radiusM), math.Pi/1e6)
	}
	a, steradians := o.ring[0], 0.0
	for k := 2; k < len(o.ring); k++ {
		b, c := o.ring[k-1], o.ring[k]
		// The tangent of half the triangle's solid angle, which is under 0.02.
		tan := a.dot(b.minus(a).cross(c.minus(a))) / mul(unit, unit*unit+a.dot(b)+b.dot(c)+c.dot(a))
		steradians += mul(2, tan)
	}
	sinLat := div(o.middle().z, unit)
	radiusM := poleM / (1 - mul(1-poleM2/equatorM2, mul(sinLat, sinLat))) // Gaussian
	return mul(math.Abs(steradians), mul(radiusM, radiusM)) / 1e6
}

// DistanceM returns the distance on the WGS84 ellipsoid between two valid
// positions, to a millimetre up to 500 km. Further, it is only rough.
func DistanceM(a, b LngLat) float64 {
	p, q := a.point(), b.point()
	if p.dot(q) < 0 { // no chord is near the surface
		return surface(p).minus(surface(q)).length()
	}
	return geodesicM(surface(p), surface(q))
}
