// Package route turns a route, as operators have it, into volumes that are tight
// but always contain the flight.
//
// A file or a list of waypoints becomes a list of moves, and each move becomes
// volumes. Whatever is uncertain on the way (an altitude over terrain, the time
// in a loiter) is carried as a range. What is unknown is asked for, never guessed.
package route

import (
	"cmp"
	"fmt"
	"math"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/geo"
)

// Defaults for the margins of a Request.
const (
	DefaultMarginM         = 30.0
	DefaultVerticalMarginM = 10.0
	DefaultTimeMarginS     = 30.0
	DefaultSpeedTolerance  = 0.1
	DefaultSliceS          = 30.0
)

// Limits on a route.
const (
	MaxFileBytes = 4 << 20
	MaxMoves     = 20_000 // waypoints and commands, with loops unrolled
	MaxLegM      = 500_000
	maxSeconds   = 366 * 24 * 3600
)

// Request is a route and what must be known to fly it.
type Request client.Route

// Plan returns the volumes of the flight. The error is a *Missing if options are
// needed, and otherwise a *geo.FieldError for a field such as "route.file".
func Plan(r *Request) (*geo.Plan, error) {
	if err := r.check(); err != nil {
		return nil, err
	}
	m, err := r.read()
	if err != nil {
		return nil, err
	}
	moves, err := fly(m, r)
	if err != nil {
		return nil, err
	}
	return cover(moves, r)
}

func refuse(option, format string, args ...any) error {
	return &geo.FieldError{Field: "route." + option, Problem: fmt.Sprintf(format, args...)}
}

func or(given *float64, otherwise float64) float64 { return *cmp.Or(given, &otherwise) }

func (r *Request) check() error {
	for _, limit := range []struct {
		option    string
		value     *float64
		low, high float64
	}{
		{"speed_m_s", r.SpeedMS, minSpeedMS, maxSpeedMS},
		{"climb_m_s", r.ClimbMS, minSpeedMS, maxSpeedMS},
		{"descent_m_s", r.DescentMS, minSpeedMS, maxSpeedMS},
		{"duration_s", r.DurationS, 1, maxSeconds},
		{"margin_m", r.MarginM, 0, 10_000},
		{"vertical_margin_m", r.VerticalMarginM, 0, 5000},
		{"time_margin_s", r.TimeMarginS, 0, 86_400},
		{"speed_tolerance", r.SpeedTolerance, 0, 0.9},
		{"slice_s", r.SliceS, 1, 86_400},
		{"altitude_m", r.AltitudeM, geo.MinAltitudeM, geo.MaxAltitudeM},
		{"geoid_m", r.GeoidM, -120, 120},
		{"home_altitude_m", r.HomeAltitudeM, geo.MinAltitudeM, geo.MaxAltitudeM},
		{"return_altitude_m", r.ReturnAltitudeM, 0, 10_000},
		{"loiter_radius_m", r.LoiterRadiusM, 0, maxRadiusM},
	} {
		if v := or(limit.value, limit.low); !(v >= limit.low && v <= limit.high) {
			return refuse(limit.option, "must be between %.10g and %.10g", limit.low, limit.high)
		}
	}
	switch {
	case r.Home != nil && (len(r.Home) != 2 || !(geo.LngLat{Lng: r.Home[0], Lat: r.Home[1]}).Valid()):
		return refuse("home", "must be [longitude, latitude]")
	case r.GroundM != nil && (len(r.GroundM) != 2 || !(r.GroundM[0] <= r.GroundM[1]) || math.IsInf(r.GroundM[1]-r.GroundM[0], 0)):
		return refuse("ground_m", "must be [lowest, highest]")
	}
	return nil
}
