package geo

import "math"

// unit is the length of a point. A point is a vec with whole coordinates, so that
// differences are exact and a determinant fits in 128 bits.
const unit = 1 << 40

// vec is a vector whose z axis is the Earth's and whose x axis is at longitude 0.
type vec struct{ x, y, z float64 }

// mul is the only way in which this package multiplies floats. The conversion
// forces the product to be rounded, which forbids a fused multiply-add.
func mul(a, b float64) float64 { return float64(a * b) }

// div is for division by a power of two, which the compiler turns into a product.
func div(a, b float64) float64 { return float64(a / b) }

// nearest rounds to a whole number; |x| must be below 2^51.
func nearest(x float64) float64 {
	const shift = 3 << 51
	return float64(x+shift) - shift
}

func (a vec) plus(b vec) vec      { return vec{a.x + b.x, a.y + b.y, a.z + b.z} }
func (a vec) minus(b vec) vec     { return vec{a.x - b.x, a.y - b.y, a.z - b.z} }
func (a vec) times(k float64) vec { return vec{mul(a.x, k), mul(a.y, k), mul(a.z, k)} }
func (a vec) dot(b vec) float64   { return mul(a.x, b.x) + mul(a.y, b.y) + mul(a.z, b.z) }
func (a vec) length() float64     { return math.Sqrt(a.dot(a)) }
func (a vec) direction() vec      { return a.times(1 / a.length()) }
func (a vec) taxicab() float64    { return math.Abs(a.x) + math.Abs(a.y) + math.Abs(a.z) }

func (a vec) cross(b vec) vec {
	return vec{
		float64(a.y*b.z) - float64(a.z*b.y),
		float64(a.z*b.x) - float64(a.x*b.z),
		float64(a.x*b.y) - float64(a.y*b.x),
	}
}

// point returns the point in a's direction.
func (a vec) point() vec {
	a = a.times(unit / a.length())
	return vec{nearest(a.x), nearest(a.y), nearest(a.z)}
}

// apart reports whether the straight line between two points is longer than chord.
func apart(a, b vec, chord float64) bool {
	d := a.minus(b)
	return d.dot(d) > mul(chord, chord)
}

// The axes, as points.
var xAxis, yAxis, zAxis = vec{x: unit}, vec{y: unit}, vec{z: unit}

// distantAxis returns an axis that is over 45° from both a and its opposite.
func (a vec) distantAxis() vec {
	if math.Abs(a.x) < math.Abs(a.z) {
		return xAxis
	}
	return zAxis
}

// nearestAxis returns the axis of a's largest coordinate.
func (a vec) nearestAxis() vec {
	switch x, y, z := math.Abs(a.x), math.Abs(a.y), math.Abs(a.z); {
	case x >= y && x >= z:
		return xAxis
	case y >= z:
		return yAxis
	}
	return zAxis
}

func (p LngLat) point() vec {
	sinLng, cosLng := sincos(p.Lng)
	sinLat, cosLat := sincos(p.Lat)
	cosLat = mul(cosLat, unit)
	return vec{nearest(mul(cosLat, cosLng)), nearest(mul(cosLat, sinLng)), nearest(mul(sinLat, unit))}
}

const radiansPerDegree = math.Pi / 180

// sincos returns the sine and cosine of up to ±180 degrees, to within 3e-14, and
// exactly at right angles. It sums Taylor series over the nearest ±45°.
func sincos(degrees float64) (sin, cos float64) {
	quadrant := nearest(mul(degrees, 1.0/90))
	x := mul(degrees-mul(quadrant, 90), radiansPerDegree)
	x2 := mul(x, x)
	x4 := mul(x2, x2)
	x8 := mul(x4, x4)
	sin = mul(x, (1-mul(x2, 1.0/6))+mul(x4, 1.0/120-mul(x2, 1.0/5040))+
		mul(x8, (1.0/362880-mul(x2, 1.0/39916800))+mul(x4, 1.0/6227020800)))
	cos = (1 - mul(x2, 0.5)) + mul(x4, 1.0/24-mul(x2, 1.0/720)) +
		mul(x8, (1.0/40320-mul(x2, 1.0/3628800))+mul(x4, 1.0/479001600-mul(x2, 1.0/87178291200)))
	switch int(quadrant) & 3 {
	case 1:
		return cos, -sin
	case 2:
		return -sin, -cos
	case 3:
		return -cos, sin
	}
	return sin, cos
}

// frame is the plane that touches the sphere at origin. Projecting onto it from
// the centre turns great circles into straight lines.
type frame struct{ origin, u, v vec } // each of length 1

// xy is a place on a frame, in Earth radii.
type xy struct{ x, y float64 }

func frameAt(p vec) frame {
	origin := p.direction()
	u := p.distantAxis().cross(origin).direction()
	return frame{origin, u, origin.cross(u)}
}

func (f *frame) project(p vec) xy {
	w := 1 / f.origin.dot(p)
	return xy{mul(f.u.dot(p), w), mul(f.v.dot(p), w)}
}

// along returns a displacement on the plane as a vector.
func (f *frame) along(d xy) vec { return f.u.times(d.x).plus(f.v.times(d.y)) }

func (a xy) minus(b xy) xy      { return xy{a.x - b.x, a.y - b.y} }
func (a xy) dot(b xy) float64   { return mul(a.x, b.x) + mul(a.y, b.y) }
func (a xy) cross(b xy) float64 { return mul(a.x, b.y) - mul(a.y, b.x) }
