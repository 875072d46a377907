// Package heights converts between the heights that pilots use (above sea level,
// the take-off or the ground) and the WGS84 ellipsoid, which the index uses.
//
// A surface is seldom level under a whole outline, so it is known as a range, and
// a conversion to the ellipsoid rounds outward: the result holds all that the input
// may mean. Showing a volume undoes that conversion, so that it can be sent back.
package heights

import (
	"cmp"
	"fmt"
	"math"

	"github.com/golang/geo/s1"
	"github.com/golang/geo/s2"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	maxGeoidM = 120
	// leastRadiusM is under the ellipsoid's least radius of curvature, so an angle made with it is never short.
	leastRadiusM = 6_335_000
)

// Level is the lowest and highest that a surface lies under an outline, in metres
// above the ellipsoid. The true surface may be ErrorM further either way.
type Level struct{ LowM, HighM, ErrorM float64 }

func (l Level) plus(m Level) Level {
	return Level{l.LowM + m.LowM, l.HighM + m.HighM, l.ErrorM + m.ErrorM}
}

// Site is what is known of the surfaces at a place: what the operator gave, which
// comes first, and the provider's tiles, which may be nil.
type Site struct {
	client.Datum
	Terrain *Terrain
}

// Lacking is the name of an option without which a surface cannot be placed.
type Lacking string

// The options that can be lacking.
const (
	NoTakeoff Lacking = "takeoff_elevation_m"
	NoGround  Lacking = "ground_elevation_m"
)

// Why says what is unknown, and what the option is.
func (l Lacking) Why() string {
	if l == NoTakeoff {
		return "the height of the take-off is not known; give it in metres above sea level"
	}
	return "the provider has no elevation tiles there; give the lowest and highest ground in metres above sea level"
}

func problem(field, format string, args ...any) *geo.FieldError {
	return &geo.FieldError{Field: field, Problem: fmt.Sprintf(format, args...)}
}

// Check refuses values that are out of range or that contradict each other.
func (s *Site) Check() *geo.FieldError {
	isHeight := func(m float64) bool { return m >= geo.MinAltitudeM && m <= geo.MaxAltitudeM }
	isRange := func(r []float64) bool {
		return r == nil || (len(r) == 2 && r[0] <= r[1] && isHeight(r[0]) && isHeight(r[1]))
	}
	switch s.Above {
	case "", client.AboveEllipsoid, client.AboveSeaLevel, client.AboveTakeoff, client.AboveGround:
	default:
		return problem("above", "must be ellipsoid, sea_level, takeoff or ground")
	}
	switch {
	case s.GeoidM != nil && !(math.Abs(*s.GeoidM) <= maxGeoidM):
		return problem("geoid_m", "must be between %d and %d", -maxGeoidM, maxGeoidM)
	case s.TakeoffElevationM != nil && !isHeight(*s.TakeoffElevationM):
		return problem("takeoff_elevation_m", "must be between %d and %d", geo.MinAltitudeM, geo.MaxAltitudeM)
	case !isRange(s.GroundM):
		return problem("ground_m", "must be [lowest, highest]")
	case !isRange(s.GroundElevationM):
		return problem("ground_elevation_m", "must be [lowest, highest]")
	case s.GroundM != nil && s.GroundElevationM != nil:
		return problem("ground_m", "cannot stand beside ground_elevation_m; give one of them")
	}
	return nil
}

// Idle refuses an option that heights measured from s.Above make no use of. It
// most likely means that the heights were meant to be above something else.
func (s *Site) Idle() *geo.FieldError {
	const advice = "has no effect on heights above the %s; if they are above %s, set above to %s, or else leave it out"
	above := cmp.Or(s.Above, client.AboveEllipsoid)
	switch {
	case s.TakeoffElevationM != nil && above != client.AboveTakeoff:
		return problem("takeoff_elevation_m", advice, above, "the take-off", client.AboveTakeoff)
	case s.GroundM != nil && s.Above == "":
		return problem("ground_m", advice, above, "the ground", client.AboveGround)
	case s.GroundElevationM != nil && s.Above == "":
		return problem("ground_elevation_m", advice, above, "the ground", client.AboveGround)
	case s.GeoidM != nil && s.GroundElevationM == nil && (above == client.AboveEllipsoid || (above == client.AboveGround && s.GroundM != nil)):
		return problem("geoid_m", advice, above, "sea level", client.AboveSeaLevel)
	}
	return nil
}

// Level places a surface under a valid volume's outline, or names the option that it lacks.
func (s *Site) Level(surface string, under *geo.Volume) (Level, Lacking) {
	switch {
	case surface == client.AboveSeaLevel:
		return s.sea(under), ""
	case surface == client.AboveTakeoff && s.TakeoffElevationM == nil:
		return Level{}, NoTakeoff
	case surface == client.AboveTakeoff:
		return s.sea(under).plus(Level{*s.TakeoffElevationM, *s.TakeoffElevationM, 0}), ""
	case surface != client.AboveGround:
		return Level{}, ""
	case s.GroundM != nil:
		return Level{s.GroundM[0], s.GroundM[1], 0}, ""
	case s.GroundElevationM != nil:
		return s.sea(under).plus(Level{s.GroundElevationM[0], s.GroundElevationM[1], 0}), ""
	case s.Terrain == nil:
		return Level{}, NoGround
	}
	elevation, known := s.Terrain.elevation(boundsOf(under))
	if !known {
		return Level{}, NoGround
	}
	return s.sea(under).plus(elevation), ""
}

func (s *Site) sea(under *geo.Volume) Level {
	if s.GeoidM != nil {
		return Level{*s.GeoidM, *s.GeoidM, 0}
	}
	return geoidUnder(boundsOf(under))
}

// ToEllipsoid converts a valid volume's heights from s.Above. An error names one of the volume's fields.
func (s *Site) ToEllipsoid(v *geo.Volume) *geo.FieldError {
	level, err := s.checkedLevel(v)
	if err == nil && level != (Level{}) {
		v.FloorM, v.CeilingM = Outward(v.FloorM+level.LowM-level.ErrorM, v.CeilingM+level.HighM+level.ErrorM)
	}
	return err
}

// FromEllipsoid gives a valid volume the heights above s.Above that ToEllipsoid would turn back into its own.
// The volume has those heights all over its outline, wherever in its range the surface lies.
// If there are no such heights, since the surface is unknown or its range is deeper than the volume, it returns false and changes nothing.
func (s *Site) FromEllipsoid(v *geo.Volume) bool {
	level, err := s.checkedLevel(v)
	if err != nil || level == (Level{}) {
		return err == nil
	}
	floorM, ceilingM := inward(v.FloorM, v.CeilingM) // ToEllipsoid gives only whole centimetres.
	floorM, ceilingM = inward(floorM-level.LowM+level.ErrorM, ceilingM-level.HighM-level.ErrorM)
	if floorM >= ceilingM || floorM < geo.MinAltitudeM || ceilingM > geo.MaxAltitudeM {
		return false
	}
	v.FloorM, v.CeilingM = floorM, ceilingM
	return true
}

// Reaches reports whether a valid volume may lie between two heights above s.Above.
// The ground is less sure than the sea or the take-off, so only its error counts.
func (s *Site) Reaches(v *geo.Volume, floorM, ceilingM float64) bool {
	level, lacking := s.Level(s.Above, v)
	if s.Above != client.AboveGround {
		level.ErrorM = 0
	}
	lowM, highM := Outward(v.FloorM-level.HighM-level.ErrorM, v.CeilingM-level.LowM+level.ErrorM)
	return lacking != "" || lowM < ceilingM && floorM < highM
}

func (s *Site) checkedLevel(v *geo.Volume) (Level, *geo.FieldError) {
	if err := cmp.Or(s.Check(), s.Idle()); err != nil {
		return Level{}, err
	}
	level, lacking := s.Level(s.Above, v)
	if lacking != "" {
		return level, problem(string(lacking), "is needed: %s", lacking.Why())
	}
	return level, nil
}

// Outward rounds a floor down and a ceiling up, to centimetres. The slack keeps a sum such as 0.1 + 0.2 from gaining one.
func Outward(floorM, ceilingM float64) (float64, float64) {
	const slack = 1e-6
	return math.Floor(floorM*100+slack) / 100, math.Ceil(ceilingM*100-slack) / 100
}

// inward is the opposite of Outward.
func inward(floorM, ceilingM float64) (float64, float64) {
	ceilingM, floorM = Outward(ceilingM, floorM)
	return cmp.Or(floorM, 0), ceilingM // It could be -0.
}

// Buried reports whether the ground is known under a volume, and all of it is above the volume's ceiling.
func (s *Site) Buried(v *geo.Volume) bool {
	ground, lacking := s.Level(client.AboveGround, v)
	return lacking == "" && v.CeilingM < ground.LowM-ground.ErrorM
}

// Underground is the problem of a flight whose every volume is Buried.
const Underground = "lies wholly beneath the ground; its heights are above the WGS84 ellipsoid unless above says sea_level, takeoff or ground"

// bounds is a box in degrees. East is above 180 if the box crosses that meridian.
type bounds struct{ west, south, east, north float64 }

func boundsOf(v *geo.Volume) bounds {
	point := func(at geo.LngLat) s2.Point { return s2.PointFromLatLng(s2.LatLngFromDegrees(at.Lat, at.Lng)) }
	if v.Polygon == nil {
		return boundsOfRect(s2.CapFromCenterAngle(point(v.Center), s1.Angle(v.RadiusM/leastRadiusM)).RectBound())
	}
	bounder := s2.NewRectBounder()
	for _, at := range v.Polygon {
		bounder.AddPoint(point(at))
	}
	bounder.AddPoint(point(v.Polygon[0]))
	return boundsOfRect(bounder.RectBound())
}

func boundsOfRect(r s2.Rect) bounds {
	west := r.Lo().Lng.Degrees()
	b := bounds{west, r.Lo().Lat.Degrees(), west + s1.Angle(r.Lng.Length()).Degrees(), r.Hi().Lat.Degrees()}
	// An outline that meets every meridian goes round a pole.
	if r.Lng.IsFull() && b.north > 0 {
		b.north = 90
	} else if r.Lng.IsFull() {
		b.south = -90
	}
	return b
}
