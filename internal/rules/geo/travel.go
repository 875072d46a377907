package geo

// This file places points near others. Like an overlap, its answers are the same on every processor.

// Heading is a position and a direction from it, on a map that is flat there.
// It is good to about 1% within some kilometres, and of no use within as many of a pole.
type Heading struct {
	from       LngLat
	sin, cos   float64
	lngDegreeM float64
}

const latDegreeM = 111_195

// Facing returns the heading from p at a bearing of up to ±180 degrees, clockwise from north.
func (p LngLat) Facing(degrees float64) Heading {
	sin, cos := sincos(degrees)
	_, cosLat := sincos(p.Lat)
	return Heading{p, sin, cos, max(1, mul(cosLat, latDegreeM))}
}

// At returns the valid position that is so far ahead, and so far to the right.
func (h Heading) At(aheadM, rightM float64) LngLat {
	eastM, northM := mul(aheadM, h.sin)+mul(rightM, h.cos), mul(aheadM, h.cos)-mul(rightM, h.sin)
	lng := h.from.Lng + div(eastM, h.lngDegreeM)
	return LngLat{lng - mul(360, nearest(div(lng, 360))), max(-90, min(90, h.from.Lat+div(northM, latDegreeM)))}
}

// Wedge returns an outline from backM behind to aheadM ahead. It reaches nearM to each side at the back, and farM at the front.
func (h Heading) Wedge(backM, aheadM, nearM, farM float64) []LngLat {
	return []LngLat{h.At(-backM, -nearM), h.At(-backM, nearM), h.At(aheadM, farM), h.At(aheadM, -farM)}
}

// Shared returns what two boxes that meet have in common.
func (b Box) Shared(c Box) Box {
	if c.West-b.West > b.Width {
		b, c = c, b
	}
	return Box{c.West, min(c.Width, b.Width-(c.West-b.West)), max(b.South, c.South), min(b.North, c.North)}
}

// Middle returns the position in the middle of a box.
func (b Box) Middle() LngLat {
	return LngLat{div(float64(int32(b.West+b.Width/2)), stepsPerDegree), div(float64(int64(b.South)+int64(b.North)), 2*stepsPerDegree)}
}

// OutlineNear reports whether a valid position is in outline i or within metres of it, at m's cost.
func (m *Meter) OutlineNear(p *Plan, i int, at LngLat, metres float64) bool {
	if !m.Spend(cornerWork) || !p.Box(i).Meets(boxAround([]LngLat{at}).Grown(metres)) {
		return false
	}
	o := m.outline(p, i, new(room))
	return o.near(at.point(), metres)
}
