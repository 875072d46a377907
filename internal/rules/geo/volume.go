package geo

import (
	"fmt"
	"math"
)

// Limits on a plan. They are part of every verdict, so changing one changes the
// log's format.
const (
	// MaxVolumes is the most volumes in a plan.
	MaxVolumes = 4000
	// MaxVertices is the most vertices in a plan, as sent. A circle counts as one.
	MaxVertices = 20000
	// maxReachM is the furthest that a polygon's vertex may be from its first.
	maxReachM = 1_500_000
	// MinRadiusM and MaxRadiusM bound a circle's radius.
	MinRadiusM = 0.001
	MaxRadiusM = 250_000
	// MinAltitudeM and MaxAltitudeM bound a plan's altitudes, but not an area's.
	MinAltitudeM = -12_000
	MaxAltitudeM = 100_000
)

// Always and Forever are the start and end of an area that is unbounded in time.
// They leave room to add or subtract any real duration without overflow.
const (
	Always  int64 = -1 << 60
	Forever int64 = 1 << 60
)

// The times that RFC 3339 can write: years 1 to 9999.
const (
	firstTime int64 = -62135596800_000000
	lastTime  int64 = 253402300799_999999
)

// LngLat is a position in degrees.
type LngLat struct{ Lng, Lat float64 }

// Volume is a polygon or a circle, between two altitudes and two times. It is
// plain input and output; a Plan holds volumes ready for use.
type Volume struct {
	Polygon          []LngLat // nil for a circle; either winding, closed or not
	Center           LngLat
	RadiusM          float64 // zero for a polygon
	FloorM, CeilingM float64 // above the WGS84 ellipsoid
	Start, End       int64
}

// FieldError says which field of the input is wrong, and how.
type FieldError struct {
	Field   string // such as "volumes[3].polygon"
	Problem string
	// TooLarge says that the problem is an outline's size, so that its parts might do.
	TooLarge bool
}

func (e *FieldError) Error() string { return e.Field + ": " + e.Problem }

func fieldError(field, format string, args ...any) *FieldError {
	return &FieldError{Field: field, Problem: fmt.Sprintf(format, args...)}
}

// Valid reports whether the longitude is within ±180 and the latitude within ±90.
func (p LngLat) Valid() bool {
	return math.Abs(p.Lng) <= 180 && math.Abs(p.Lat) <= 90
}

func positionError(field string, p LngLat) *FieldError {
	return fieldError(field, "[%v, %v] is not [longitude, latitude] within ±180 and ±90", p.Lng, p.Lat)
}

// checkRanges checks altitudes and times. Only an area may leave them unbounded.
func (v *volume) checkRanges(area bool) *FieldError {
	const altitudes = "must be between %d and %d metres"
	const years = "must be a time in the years 1 to 9999"
	switch {
	case !area && !(v.floorM >= MinAltitudeM && v.floorM <= MaxAltitudeM):
		return fieldError(".floor_m", altitudes, MinAltitudeM, MaxAltitudeM)
	case !area && !(v.ceilingM >= MinAltitudeM && v.ceilingM <= MaxAltitudeM):
		return fieldError(".ceiling_m", altitudes, MinAltitudeM, MaxAltitudeM)
	case !(v.floorM < v.ceilingM):
		return fieldError(".ceiling_m", "must be above floor_m")
	case (v.start < firstTime || v.start > lastTime) && (!area || v.start != Always):
		return fieldError(".start", years)
	case (v.end < firstTime || v.end > lastTime) && (!area || v.end != Forever):
		return fieldError(".end", years)
	case v.start >= v.end:
		return fieldError(".end", "must be after start")
	}
	return nil
}
