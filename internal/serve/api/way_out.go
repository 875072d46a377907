package api

// This file writes a flight's ways out, and reads the directions of the one that a change takes.

import (
	"github.com/go-json-experiment/json"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/detour"
)

// appendWaysOut appends members to an open object.
func appendWaysOut(dst []byte, ways provider.WaysOut) []byte {
	if ways.Leaving != nil {
		text, _ := json.Marshal(ways.Leaving) // It has been read from JSON.
		dst = append(append(dst, `,"leaving":`...), text...)
	}
	if ways.Unknown != nil {
		dst = append(dst, `,"way_out_unknown":true`...)
	}
	if way := ways.Offer; way != nil {
		text, _ := json.Marshal(&way.WayOut) // Its numbers are finite.
		dst = append(append(dst, `,"way_out":`...), text[:len(text)-1]...)
		dst = append(appendVolumes(append(dst, ','), way.Plan, nil), '}')
	}
	return dst
}

// readDirections follows readOffers.
func readDirections(request *provider.Request, directions string) error {
	if directions == "" {
		return nil
	}
	isOnePlan := request.Routes == nil && request.Alternatives == nil && request.WindowUS == 0
	if request.WayOut = detour.WayOf(directions, request.Plan); request.WayOut == nil || !isOnePlan {
		return invalid("directions", "must be those of a way out, with its volumes and no other plan or delay")
	}
	return nil
}
