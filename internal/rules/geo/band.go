package geo

// Band is a straight strip of the map that holds an outline. Where a box is a
// poor fit, as for a thin diagonal, the band is a good one. A position that is x
// steps east and y steps north of the south-west corner of the outline's box is
// in the band if Low <= A·x + B·y <= High. The zero Band holds everything.
type Band struct {
	A, B      int64 // within ±127
	Low, High int64
}

// Meets reports whether the band meets a rectangle, given in steps as x and y are.
func (b *Band) Meets(west, south, east, north int64) bool {
	return min(b.A*west, b.A*east)+min(b.B*south, b.B*north) <= b.High &&
		max(b.A*west, b.A*east)+max(b.B*south, b.B*north) >= b.Low
}

// Band returns the band along the longest edge of outline i. Circles, and
// polygons over 2.8° across or beyond 75° of latitude, get the zero Band.
func (p *Plan) Band(i int) Band {
	v := &p.volumes[i]
	size, lat := max(int64(v.box.Width), int64(v.box.North)-int64(v.box.South)), int64(max(v.box.North, -v.box.South))
	if v.isCircle() || size > 1<<25 || lat > quarterTurn/6*5 {
		return Band{}
	}
	local := func(at LngLat) (x, y int64) {
		return int64(uint32(steps(at.Lng)) - v.box.West), steps(at.Lat) - int64(v.box.South)
	}
	positions := p.positionsOf(v)
	var dx, dy int64
	lastX, lastY := local(positions[len(positions)-1])
	for _, at := range positions {
		x, y := local(at)
		if ex, ey := x-lastX, y-lastY; ex*ex+ey*ey > dx*dx+dy*dy {
			dx, dy = ex, ey
		}
		lastX, lastY = x, y
	}
	scale := 127 / float64(max(dx, -dx, dy, -dy, 1))
	b := Band{A: int64(nearest(mul(float64(-dy), scale))), B: int64(nearest(mul(float64(dx), scale))), Low: 1 << 62, High: -1 << 62}
	for _, at := range positions {
		x, y := local(at)
		b.Low, b.High = min(b.Low, b.A*x+b.B*y), max(b.High, b.A*x+b.B*y)
	}
	// Within these limits a great circle strays from the map's straight line by under
	// size²/8 radians of latitude, and 3·tan(lat) times that of longitude. The tangent
	// is under lat/(90° − lat).
	const rounding = 4
	bow := size*size/(8*683_565_275) + 1 // steps in a radian
	pad := max(b.A, -b.A)*(3*bow*lat/(quarterTurn-lat)+rounding) + max(b.B, -b.B)*(bow+rounding)
	b.Low, b.High = b.Low-pad, b.High+pad
	return b
}
