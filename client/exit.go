package client

// This file takes the way out that a caught drone is offered.

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"time"
)

// The kinds of WayOut.
const (
	WayExit    = "exit"
	WayLanding = "landing"
)

// What a WayOut may break.
const (
	// BreaksFence says that it leaves the route, and so the fence that the route's mission was given.
	BreaksFence = "fence"
	// BreaksMargins says that the closure has no room for the route's margins.
	BreaksMargins = "margins"
	// BreaksDescent says that the closure leaves too little time to reach the lowest that the ground may be, at the route's rate.
	BreaksDescent = "descent"
	// BreaksClosure says that another closure has come over it since it was taken.
	BreaksClosure = "closure"
)

// WayOut is how a drone leaves a restriction or a hazard that has come over it, or lands. An offer reserves nothing.
type WayOut struct {
	// Kind is WayExit or WayLanding.
	Kind string `json:"kind"`
	// Waypoints are [lng, lat, altitude above the ellipsoid]. The first is where the drone last reported, and it must fly back there.
	// After the last, an exit hovers for HoverS, and a landing comes straight down.
	Waypoints [][]float64 `json:"waypoints"`
	HoverS    float64     `json:"hover_s"`
	// SpeedMS is the route's, or zero if the flight has given none.
	SpeedMS float64 `json:"speed_m_s"`
	// DistanceM is over the ground.
	DistanceM       float64 `json:"distance_m"`
	MarginM         float64 `json:"margin_m"`
	VerticalMarginM float64 `json:"vertical_margin_m"`
	// Until is when its volumes end. The drone must be down by then, or have another plan.
	Until time.Time `json:"until,omitzero"`
	// Breaks has the Breaks constants that apply.
	Breaks []string `json:"breaks,omitempty"`
	// Taken says that this is the flight's plan.
	Taken bool `json:"taken,omitzero"`
	// Volumes and Directions go into the change of the flight that takes it.
	Volumes    []Volume `json:"volumes,omitempty"`
	Directions string   `json:"directions,omitempty"`
}

// ErrNoWayOut is what Exit returns for a flight that is offered none. That call has not changed its plan.
var ErrNoWayOut = errors.New("no way out is on offer: the drone has not reported from inside a closure in the last 15 s, " +
	"is leaving by a plan of its own, cannot hover, or is blocked every way")

// Exit reads a flight, and changes its plan to the way out that it is offered. The aircraft must then fly the answer's WayOut.
// If the drone or the sky has moved in between, it reads the flight again.
//
// A flight that has taken its way out is answered with that, so after an unknown outcome, call Exit again.
func (c *Client) Exit(ctx context.Context, id string) (*Flight, error) {
	const tries = 3
	// Each offer is another request, so none can repeat an earlier call. The token lets only one of them land.
	ctx = context.WithValue(ctx, namesKey{}, nil)
	for try := 1; ; try++ {
		caught, err := c.Flight(ctx, id)
		if err == nil && caught.WayOutUnknown {
			caught, err = call[Flight](ctx, c, Request{Method: http.MethodGet, Path: flightPath(id) + "?way_out=true"})
		}
		if err != nil {
			return nil, err
		}
		way := caught.WayOut
		if way == nil {
			if caught.WayOut = caught.Leaving; caught.Leaving == nil || slices.Contains(caught.Leaving.Breaks, BreaksClosure) {
				return nil, ErrNoWayOut
			}
			return caught, nil
		}
		leaving, err := c.Change(ctx, id, caught.Token, FlightRequest{Volumes: way.Volumes, Directions: way.Directions, Priority: caught.Priority})
		if err == nil {
			leaving.WayOut, way.Taken = way, true
			return leaving, nil
		}
		if status := StatusOf(err); try == tries || status != http.StatusConflict && status != http.StatusPreconditionFailed {
			return nil, err
		}
	}
}
