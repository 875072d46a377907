// This file gathers the options that a route needs and lacks.

package route

import (
	"slices"
	"strings"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
)

// Need is an option that a route cannot be flown without.
type Need struct {
	Option string // its JSON name in a Request
	Why    string // what is unknown, and what the option is
}

// Missing lists all the options that a route needs, so that one retry is enough.
// It unwraps to a *geo.FieldError for the field "route".
type Missing struct{ Needs []Need }

func (m *Missing) Error() string { return m.Unwrap().Error() }

func (m *Missing) Unwrap() error {
	parts := make([]string, len(m.Needs))
	for k, need := range m.Needs {
		parts[k] = "set " + need.Option + " (" + need.Why + ")"
	}
	return &geo.FieldError{Field: "route", Problem: strings.Join(parts, "; ")}
}

var whyNeeded = map[string]string{
	"depart":              "the time of departure",
	"speed_m_s":           "the aircraft may fly some of the route at its own cruising speed, which no file holds; ArduCopter can forget a speed that is set before its first waypoint",
	"hover_speed_m_s":     "a VTOL flies some legs as a copter; give its speed then",
	"climb_m_s":           "the route, or the ground that it follows, may climb or descend steeply, and no file gives a vertical speed",
	"duration_s":          "the aircraft loops, hovers or circles with no end, as it does after a mission that ends in the air; give the longest that the whole flight may last",
	"altitude_m":          "some waypoints have no altitude, or all are 0, or KML's altitudeMode ignores them; give one, and say what it is above",
	"home":                "the route starts from or returns to a take-off point that the file does not place; give its longitude and latitude",
	"return_altitude_m":   "the aircraft returns to launch at a height that is set in it; give that, above the take-off",
	"landing_elevation_m": "an aeroplane would glide far if it lands where the ground is lowest; give the lowest and highest ground at its landing in metres above sea level, or narrow the ground, or name the aircraft",
	"loiter_radius_m":     "an aeroplane would circle at a radius that is set in it; give that, or 0 for a copter",

	string(heights.NoTakeoff): heights.NoTakeoff.Why() + ", or give home_altitude_m above the WGS84 ellipsoid",
	string(heights.NoGround):  heights.NoGround.Why() + ", or give ground_m above the WGS84 ellipsoid",
}

// need returns an option's value. If there is none, it notes the need, and returns
// a stand-in so that the other needs can be found.
func (m *Missing) need(option string, value *float64) float64 {
	if value == nil {
		m.ask(option, whyNeeded[option])
	}
	return or(value, 1)
}

// ask notes that an option is needed.
func (m *Missing) ask(option, why string) {
	if !slices.ContainsFunc(m.Needs, func(n Need) bool { return n.Option == option }) {
		m.Needs = append(m.Needs, Need{option, why})
	}
}
