package geo

import "math"

// A Rough is an area that settles most overlaps on a flat map, with no
// trigonometry and no pointer to follow. It holds two circles, or two rectangles
// along the area's longest edge: one well inside the area and one well round it.
// A volume that meets the first overlaps the area, and one that misses the second
// does not. The exact test takes the rest, so the answer is always Overlap's.
type Rough struct {
	area *Plan
	// These are the area's own.
	start, end       int64
	floorM, ceilingM float64
	box              Box

	centre LngLat
	// east and north are a degree's step on the map, in metres. They are zero where the map is too poor.
	east, north  xy
	inner, outer xy // half of each rectangle's sides; for circles, x is the radius
	round        bool
}

const (
	// The map is used for outlines under roughSteps (5 km) across, short of roughLat.
	// There a straight line on it is within 2 m of the true edge, and a
	// distance on it is within 1.2% of the true one.
	roughSteps, roughLat = 1 << 19, 70
	roughSlackM          = 6
	roughShare           = 0.02
	metresPerDegree      = 111_195
)

func (b Box) isSmall() bool {
	return b.Width < roughSteps && int64(b.North)-int64(b.South) < roughSteps
}

// NewRough returns the Rough of an area.
func NewRough(area *Plan) Rough {
	v := &area.volumes[0]
	corners := area.positionsOf(v)
	r := Rough{area: area, start: v.start, end: v.end, floorM: v.floorM, ceilingM: v.ceilingM, box: v.box, centre: corners[0], round: v.isCircle()}
	if !v.box.isSmall() || math.Abs(r.centre.Lat) > roughLat || math.Abs(r.centre.Lng) > 179 {
		return r
	}
	_, cosLat := sincos(r.centre.Lat)
	r.east, r.north = xy{x: mul(cosLat, metresPerDegree)}, xy{y: metresPerDegree}
	if r.round {
		r.inner.x, r.outer.x = lessSlack(v.radiusM), withSlack(v.radiusM)
		return r
	}
	r.turnAlong(corners)
	low, high := xy{}, xy{}
	for _, at := range corners {
		p := r.place(at)
		low, high = xy{min(low.x, p.x), min(low.y, p.y)}, xy{max(high.x, p.x), max(high.y, p.y)}
	}
	half, middle := high.minus(low).times(0.5), high.minus(low.times(-1)).times(0.5)
	r.centre.Lng += middle.dot(r.east) / r.east.dot(r.east)
	r.centre.Lat += middle.dot(r.north) / r.north.dot(r.north)
	r.outer, r.inner = xy{half.x + roughSlackM, half.y + roughSlackM}, xy{-1, -1}
	for _, share := range [...]float64{0.99, 0.9, 0.7, 0.5} {
		if touches, inside := r.meets(corners, half.times(share)); inside && !touches {
			r.inner = half.times(share).minus(xy{roughSlackM, roughSlackM})
			break
		}
	}
	return r
}

// turnAlong makes the map's x axis run along a polygon's longest edge.
func (r *Rough) turnAlong(corners []LngLat) {
	var longest xy
	last := r.place(corners[len(corners)-1])
	for _, at := range corners {
		p := r.place(at)
		if edge := p.minus(last); edge.dot(edge) > longest.dot(longest) {
			longest = edge
		}
		last = p
	}
	along := longest.times(1 / math.Sqrt(longest.dot(longest)))
	r.east, r.north = xy{along.x, -along.y}.times(r.east.x), xy{along.y, along.x}.times(r.north.y)
}

// Overlaps is Overlap of the area and volume i of p.
func (r *Rough) Overlaps(p *Plan, i int) bool {
	v := &p.volumes[i]
	if v.start >= r.end || r.start >= v.end || v.floorM >= r.ceilingM || r.floorM >= v.ceilingM || !r.box.Meets(v.box) {
		return false
	}
	if r.north == (xy{}) || !v.box.isSmall() {
		return OutlinesOverlap(r.area, 0, p, i)
	}
	corners := p.positionsOf(v)
	if v.isCircle() {
		at := r.place(corners[0])
		if r.inner.x > 0 && r.distance(at, r.inner) <= max(0, lessSlack(v.radiusM)) {
			return true
		}
		if r.distance(at, r.outer) > withSlack(v.radiusM) {
			return false
		}
	} else {
		if touches, _ := r.meets(corners, r.inner); touches {
			return true
		}
		if touches, inside := r.meets(corners, r.outer); !touches && !inside {
			return false
		}
	}
	return OutlinesOverlap(r.area, 0, p, i)
}

func withSlack(radiusM float64) float64 { return mul(radiusM, 1+roughShare) + roughSlackM }
func lessSlack(radiusM float64) float64 { return mul(radiusM, 1-roughShare) - roughSlackM }

func (r *Rough) place(at LngLat) xy {
	lng, lat := at.Lng-r.centre.Lng, at.Lat-r.centre.Lat
	return xy{mul(lng, r.east.x) + mul(lat, r.north.x), mul(lng, r.east.y) + mul(lat, r.north.y)}
}

// distance is how far p is outside the circle or rectangle of the given size.
func (r *Rough) distance(p, size xy) float64 {
	if r.round {
		return math.Sqrt(p.dot(p)) - size.x
	}
	out := xy{max(0, math.Abs(p.x)-size.x), max(0, math.Abs(p.y)-size.y)}
	return math.Sqrt(out.dot(out))
}

// meets reports whether a polygon's border touches the circle or rectangle of the
// given size and, if it does not, whether the polygon holds the centre.
func (r *Rough) meets(corners []LngLat, size xy) (touches, inside bool) {
	if size.x <= 0 || size.y < 0 {
		return false, false
	}
	a := r.place(corners[len(corners)-1])
	for _, at := range corners {
		b := r.place(at)
		edge := b.minus(a)
		across := a.cross(edge) // the centre's distance from the edge's line, times the edge's length
		if r.round {
			reach := mul(size.x, size.x)
			between := a.dot(edge) < 0 && b.dot(edge) > 0
			touches = b.dot(b) <= reach || between && mul(across, across) <= mul(reach, edge.dot(edge))
		} else {
			apart := a.x > size.x && b.x > size.x || a.x < -size.x && b.x < -size.x || a.y > size.y && b.y > size.y || a.y < -size.y && b.y < -size.y
			touches = !apart && math.Abs(across) <= mul(size.x, math.Abs(edge.y))+mul(size.y, math.Abs(edge.x))
		}
		if touches {
			return true, false
		}
		if (a.y > 0) != (b.y > 0) && (across > 0) == (edge.y > 0) {
			inside = !inside
		}
		a = b
	}
	return false, inside
}

func (a xy) times(k float64) xy { return xy{mul(a.x, k), mul(a.y, k)} }
