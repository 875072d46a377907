package client

// This file holds the calls for a drone that a restriction, a hazard or a higher priority has caught.

import (
	"context"
	"net/http"
	"time"
)

// The kinds of WayOut.
const (
	WayExit    = "exit"
	WayLanding = "landing"
)

// WayOut is how a caught drone leaves or lands, clear of other flights.
type WayOut struct {
	// Kind is WayExit or WayLanding.
	Kind string `json:"kind"`
	// Taken says that it is the flight's plan. Otherwise it is an offer, and nothing is reserved for it.
	Taken bool `json:"taken"`
	// Waypoints are [lng, lat, altitude above the ellipsoid]. The first is where the drone was last known to be.
	// After the last, an exit hovers for HoverS, and a landing comes straight down.
	Waypoints [][]float64 `json:"waypoints"`
	HoverS    float64     `json:"hover_s"`
	SpeedMS   float64     `json:"speed_m_s"`
	// DistanceM is over the ground.
	DistanceM float64 `json:"distance_m"`
}

// ExitRequest may be empty. What it leaves out is taken from the flight's route, or has a default.
type ExitRequest struct {
	// Kind is WayExit or WayLanding. By default it is the quickest exit, or a landing if no exit is clear.
	Kind string `json:"kind,omitempty"`
	// SpeedMS is over the ground, and ClimbMS is both up and down.
	SpeedMS *float64 `json:"speed_m_s,omitempty"`
	ClimbMS *float64 `json:"climb_m_s,omitempty"`
	// DryRun only returns the offer.
	DryRun bool `json:"dry_run,omitzero"`
}

// Exit replaces the plan of a caught drone's flight by its way out, which the answer's WayOut gives. A refusal is an
// *Error with status 409 and the code not_caught or no_way_out, and leaves the old plan in force.
func (c *Client) Exit(ctx context.Context, id string, wish ExitRequest) (*Flight, error) {
	return call[Flight](ctx, c, Request{Method: http.MethodPost, Path: flightPath(id) + "/exit" + c.demand, Body: &wish, isUrgent: true})
}

// What a drone that is Inside a restriction is doing there.
const (
	// InsideCaught has yet to take a way out.
	InsideCaught = "caught"
	// InsideLeaving has been granted an exit or a landing.
	InsideLeaving  = "leaving"
	InsideAdmitted = "admitted"
)

// Inside is a drone that may be in a restriction now.
type Inside struct {
	Reservation string `json:"reservation"`
	Provider    string `json:"provider"`
	Priority    int    `json:"priority"`
	State       string `json:"state"`
	// Status is InsideCaught, InsideLeaving or InsideAdmitted.
	Status string `json:"status"`
	// Until is when its plan last overlaps the restriction. It is zero if only its hazard does.
	Until time.Time `json:"until,omitzero"`
	// Seen is its last logged position, to about 100 m, or nil if it has made no report.
	Seen *Position `json:"seen,omitempty"`
}

// InsideList is all the drones that may be in a restriction now, by reservation.
type InsideList struct {
	Inside []Inside `json:"inside"`
}

// Inside lists them for the restriction's authority.
func (c *Client) Inside(ctx context.Context, restriction string) ([]Inside, error) {
	list, err := call[InsideList](ctx, c, Request{Method: http.MethodGet, Path: restrictionPath(restriction) + "/inside"})
	if err != nil {
		return nil, err
	}
	return list.Inside, nil
}
