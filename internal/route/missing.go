package route

import (
	"slices"
	"strings"

	"github.com/airpact/airpact/internal/geo"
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
	"depart":            "the time of departure",
	"speed_m_s":         "the route gives no speed, so its duration is unknown",
	"climb_m_s":         "the route climbs or descends steeply, and gives no vertical speed",
	"duration_s":        "the route loops or waits with no end; give the longest that the whole flight may last",
	"altitude_m":        "some waypoints have no altitude, or KML's altitudeMode ignores it; give one above the WGS84 ellipsoid",
	"geoid_m":           "the file has altitudes above sea level; give the height of sea level above the WGS84 ellipsoid there",
	"home":              "the route starts from or returns to a home that the file does not place; give its longitude and latitude",
	"home_altitude_m":   "the file does not say how high home is; give its height above the WGS84 ellipsoid",
	"ground_m":          "the file has altitudes above terrain; give the lowest and highest ground under the route, above the WGS84 ellipsoid",
	"return_altitude_m": "the route returns to launch at a height that is set in the aircraft; give it, above home",
	"loiter_radius_m":   "a loiter leaves its radius to the aircraft; give it, or 0 if the aircraft hovers",
}

// need returns an option's value. If there is none, it notes the need, and returns
// a stand-in so that the other needs can be found.
func (m *Missing) need(option string, value *float64) float64 {
	if value == nil && !slices.ContainsFunc(m.Needs, func(n Need) bool { return n.Option == option }) {
		m.Needs = append(m.Needs, Need{option, whyNeeded[option]})
	}
	return or(value, 1)
}
