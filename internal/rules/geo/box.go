package geo

import "math"

// Box is a range of longitudes and latitudes, ends included, in steps of 2^-32 of
// a turn (9 mm at the equator). Longitudes wrap as uint32 does, so the
// antimeridian is no special case. A box round a pole holds every longitude.
type Box struct {
	West, Width  uint32
	South, North int32
}

const (
	stepsPerDegree = (1 << 32) / 360.0
	stepsPerRadian = (1 << 32) / (2 * math.Pi)
	quarterTurn    = 1 << 30
	fullWidth      = math.MaxUint32
)

// Meets reports whether two boxes share a position. Outlines whose boxes do not
// meet never overlap.
func (b Box) Meets(c Box) bool {
	// Each margin is negative if they are apart. One test of all three spares the processor guesses that are often wrong.
	across := int64(b.Width) + int64(c.Width) - int64(c.West+c.Width-b.West)
	return across|(int64(c.North)-int64(b.South))|(int64(b.North)-int64(c.South)) >= 0
}

// Union returns a box that holds both.
func (b Box) Union(c Box) Box {
	// Longitudes wrap, so it may start at either box's west. Take the narrower.
	from := func(a, b Box) uint32 {
		return uint32(min(max(uint64(a.Width), uint64(b.West-a.West)+uint64(b.Width)), fullWidth))
	}
	u := Box{b.West, from(b, c), min(b.South, c.South), max(b.North, c.North)}
	if width := from(c, b); width < u.Width {
		u.West, u.Width = c.West, width
	}
	return u
}

func steps(degrees float64) int64 { return int64(mul(degrees, stepsPerDegree)) }

// BoxAt returns a box that holds a valid position.
func BoxAt(at LngLat) Box { return boxAround([]LngLat{at}) }

// boxAround returns a box that holds a polygon within maxReachM, or one position.
func boxAround(positions []LngLat) Box {
	lng, south := steps(positions[0].Lng), steps(positions[0].Lat)
	west, east, north := int64(0), int64(0), south
	for _, at := range positions[1:] {
		x, y := int64(int32(steps(at.Lng)-lng)), steps(at.Lat)
		west, east, south, north = min(west, x), max(east, x), min(south, y), max(north, y)
	}
	const rounding = 2
	width := east - west
	switch {
	case width > quarterTurn && north > 0: // only so near a pole can it be so wide
		return newBox(0, fullWidth, south-rounding, quarterTurn)
	case width > quarterTurn:
		return newBox(0, fullWidth, -quarterTurn, north+rounding)
	}
	// An arc across w radians of longitude bows poleward by less than 0.09 w².
	bow := rounding + int64(mul(float64(width*width), 0.09/stepsPerRadian))
	return newBox(lng+west-rounding, width+2*rounding, south-bow, north+bow)
}

func newBox(west, width, south, north int64) Box {
	return Box{uint32(west), uint32(min(width, fullWidth)), int32(max(south, -quarterTurn)), int32(min(north, quarterTurn))}
}

// Grown returns a box that holds everything within metres of b.
func (b Box) Grown(metres float64) Box {
	radians := min(metres/minRadiusM, math.Pi)
	dLat := 1 + int64(mul(radians, stepsPerRadian))
	south, north := int64(b.South)-dLat, int64(b.North)+dLat
	_, cosLat := sincos(float64(max(b.North, -b.South)) / stepsPerDegree)
	if radians >= mul(cosLat, 0.7) {
		return newBox(0, fullWidth, south, north)
	}
	sin := radians / cosLat // of the greatest change in longitude, which its tangent bounds
	dLng := 1 + int64(mul(sin/math.Sqrt(1-mul(sin, sin)), stepsPerRadian))
	return newBox(int64(b.West)-dLng, int64(b.Width)+2*dLng, south, north)
}
