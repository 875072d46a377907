package provider

// This file offers a caught drone a way out. Taking it is an ordinary change of plan.

import (
	"context"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/detour"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/route"
)

// wayOutWork bounds the search for the closures' edges, at about a nanosecond a unit.
const wayOutWork = 20_000_000

// WaysOut is what a read of a flight says of the closures that have come over its drone.
type WaysOut struct {
	// Offer is the best way out that a dry run clears. It is nil if the drone is not caught, is leaving already, or has none.
	Offer *detour.WayOut
	// Unknown, unless it is nil, is why this node cannot say whether there is one. The read serves all the same.
	Unknown error
	// Leaving is the way out that the flight has taken, until that ends.
	Leaving *client.WayOut
}

// WaysOutOf is for a flight that has just been read.
func WaysOutOf(ctx context.Context, p *Provider, f *Flight, terrain *heights.Terrain) (ways WaysOut) {
	e := f.Entry
	closures := slices.DeleteFunc(slices.Clone(f.Flags), func(flag *index.Entry) bool { return flag.Kind == index.Reservation })
	if !e.State.Flying() || len(closures) == 0 && !e.WasChangedInAir() {
		return ways
	}
	ctx, cancel := context.WithTimeout(ctx, adviceTime)
	defer cancel()
	origin, err := p.originOf(ctx, e)
	if err != nil {
		if len(closures) > 0 {
			ways.Unknown = err
		}
		return ways
	}
	if way := origin.WayOut; way != nil && way.Until.UnixMicro() > p.index.Present() {
		ways.Leaving, way.Taken = way, true
		if slices.ContainsFunc(closures, func(closure *index.Entry) bool { return closure.Granted > e.Granted }) {
			way.Breaks = append(way.Breaks, client.BreaksClosure)
		}
	}
	// A way that lies within the old plan is granted as a plain change, so the index does not know it for a way out.
	isLeft := func(closure *index.Entry) bool {
		return e.IsLeaving(closure) || ways.Leaving != nil && closure.Granted < e.Granted && detour.EndsClearOf(ways.Leaving, closure.Plan)
	}
	if slices.ContainsFunc(closures, func(closure *index.Entry) bool { return !isLeft(closure) }) {
		ways.Offer, ways.Unknown = p.offerWayOut(ctx, e, closures, origin, terrain)
	}
	return ways
}

func (p *Provider) offerWayOut(ctx context.Context, e *index.Entry, closures []*index.Entry, origin records.Origin, terrain *heights.Terrain) (*detour.WayOut, error) {
	at, drone, err := p.Reports.Caught(ctx, e, closures)
	if drone == nil {
		return nil, err
	}
	caught := detour.Caught{
		At: at.Point, AltitudeM: at.AltitudeM, Now: time.UnixMicro(p.index.Present()), Plan: e.Plan,
		Route: origin.Route, LeftItsGround: origin.LeftItsGround, Terrain: terrain,
	}
	for _, closure := range closures {
		caught.Closures = append(caught.Closures, closure.Plan)
	}
	reader, change := p.index.Reader(admission.Computing(ctx)), index.Commit{ID: e.ID, Priority: e.Priority, Drone: drone}
	for way := range caught.WaysOut(geo.NewMeter(wayOutWork)) {
		change.Plan = way.Plan
		if v, err := reader.Check(p.id, &change); err != nil {
			return nil, fail.New(http.StatusServiceUnavailable, "unavailable", "this node could not look for a way out in time: try again")
		} else if v.Outcome == index.Done {
			if p.keepsDirections() {
				way.Directions = way.Encode()
			}
			return way, nil
		}
	}
	return nil, nil
}

// locate says in a change where its drone is, if that needs a way out, and how much room it needs to turn.
// The route that it was last granted says what the aircraft is, so a copter cannot claim wings as it asks for the room.
func (p *Provider) locate(ctx context.Context, reader *index.Reader, change *index.Commit) error {
	if err := p.Reports.Locate(reader, change); err != nil || change.Drone == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, adviceTime)
	defer cancel()
	if e := p.index.Get(change.ID); e != nil {
		if origin, _ := p.originOf(ctx, e); origin.Route != nil { // A book that is down must not keep a copter from leaving.
			change.TurnM = uint32(min(route.TurnM((*route.Request)(origin.Route)), math.MaxUint16))
		}
	}
	return nil
}

// keepsDirections reports whether every node takes the directions of a way out. Delete it once the oldest live version is 7.
func (p *Provider) keepsDirections() bool { return p.index.PoolVersion() >= 7 }
