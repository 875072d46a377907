package client

import (
	"context"
	"net/http"
	"time"
)

// Route is a path and what must be known to fly it. A nil or zero field is not
// given. Altitudes are metres above the WGS84 ellipsoid unless they say otherwise.
type Route struct {
	// Waypoints are [lng, lat] or [lng, lat, altitude]. Give these or File.
	Waypoints [][]float64 `json:"waypoints,omitempty"`
	// File is the content of a .plan, .waypoints, KML or GeoJSON file.
	File   string    `json:"file,omitempty"`
	Depart time.Time `json:"depart,omitzero"`

	// SpeedMS is over the ground, until the file commands another.
	SpeedMS *float64 `json:"speed_m_s,omitempty"`
	// ClimbMS is needed for steep or vertical moves. DescentMS defaults to it.
	ClimbMS   *float64 `json:"climb_m_s,omitempty"`
	DescentMS *float64 `json:"descent_m_s,omitempty"`
	// DurationS is the longest that a flight with an endless loop or loiter lasts.
	DurationS *float64 `json:"duration_s,omitempty"`

	// MarginM, VerticalMarginM and TimeMarginS are kept on each side.
	MarginM         *float64 `json:"margin_m,omitempty"`
	VerticalMarginM *float64 `json:"vertical_margin_m,omitempty"`
	TimeMarginS     *float64 `json:"time_margin_s,omitempty"`
	// SpeedTolerance is the share by which any speed may be higher or lower.
	SpeedTolerance *float64 `json:"speed_tolerance,omitempty"`
	// SliceS is about how many seconds of flight one volume covers.
	SliceS *float64 `json:"slice_s,omitempty"`

	// AltitudeM is for waypoints that have none.
	AltitudeM *float64 `json:"altitude_m,omitempty"`
	// GeoidM is the altitude of sea level there.
	GeoidM *float64 `json:"geoid_m,omitempty"`
	// Home, as [lng, lat], and HomeAltitudeM are the take-off point. They replace the file's.
	Home          []float64 `json:"home,omitempty"`
	HomeAltitudeM *float64  `json:"home_altitude_m,omitempty"`
	// GroundM is [lowest, highest], the altitudes of the terrain under the route.
	GroundM []float64 `json:"ground_m,omitempty"`
	// ReturnAltitudeM is the height above home at which the aircraft returns to launch.
	ReturnAltitudeM *float64 `json:"return_altitude_m,omitempty"`
	// LoiterRadiusM is the aircraft's own, for loiters that give none; 0 if it hovers.
	LoiterRadiusM *float64 `json:"loiter_radius_m,omitempty"`
}

// RouteRequest asks for a route's volumes.
type RouteRequest struct {
	Route *Route `json:"route"`
}

// RouteResult holds the volumes that a flight on a route would reserve.
type RouteResult struct {
	Volumes []Volume `json:"volumes"`
}

// RouteVolumes returns the volumes that a flight on the route would reserve, and reserves nothing.
func (c *Client) RouteVolumes(ctx context.Context, route *Route) (*RouteResult, error) {
	return call[RouteResult](ctx, c, Request{Method: http.MethodPost, Path: "/v1/route", Body: &RouteRequest{Route: route}})
}
