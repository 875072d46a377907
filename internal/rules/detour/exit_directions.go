package detour

// This file carries a way out from its offer to the change that takes it, which may come to another node.
// Directions are shown only to the operator that sent them, and decide no verdict, so they need no signature.

import (
	"encoding/base64"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
)

const maxDirectionsBytes = 2048

// Encode returns a way's Directions.
func (w *WayOut) Encode() string {
	text, _ := json.Marshal(&w.WayOut) // Its numbers are finite.
	return base64.RawURLEncoding.EncodeToString(text)
}

// WayOf returns the way that Encode was given, or nil unless the directions go with the plan.
func WayOf(directions string, plan *geo.Plan) *client.WayOut {
	if len(directions) > maxDirectionsBytes {
		return nil
	}
	var way client.WayOut
	text, err := base64.RawURLEncoding.DecodeString(directions)
	if err != nil || json.Unmarshal(text, &way) != nil || !way.Until.Equal(untilOf(plan)) {
		return nil
	}
	isStray := func(at []float64) bool { return len(at) != 3 || !everHolds(plan, at) }
	if len(way.Waypoints) == 0 || len(way.Waypoints) > 2 || slices.ContainsFunc(way.Waypoints, isStray) {
		return nil
	}
	way.Volumes, way.Directions = nil, ""
	return &way
}

// EndsClearOf reports whether a way that WayOf has returned ends on the ground, or outside a closure.
func EndsClearOf(way *client.WayOut, closure *geo.Plan) bool {
	return way.Kind == client.WayLanding || !everHolds(closure, way.Waypoints[len(way.Waypoints)-1])
}

// everHolds reports whether a plan holds a waypoint at any time.
func everHolds(plan *geo.Plan, at []float64) bool {
	place := geo.Volume{Center: geo.LngLat{Lng: at[0], Lat: at[1]}, RadiusM: 1, FloorM: at[2] - 1, CeilingM: at[2] + 1, Start: geo.Always, End: geo.Forever}
	around, err := geo.NewArea(place)
	for i := 0; i < plan.Len() && err == nil; i++ {
		if geo.Overlap(around, 0, plan, i) {
			return true
		}
	}
	return false
}

// untilOf returns the Until of the way out that a plan takes, whose own volumes come last.
func untilOf(plan *geo.Plan) time.Time { return time.UnixMicro(plan.Extent(plan.Len() - 1).End).UTC() }
