package mavlink

// This file decides when a flight is ended, and when its escort may leave.

import (
	"context"
	"net/http"
	"reflect"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
)

// lostAfter is how long the drone of a closed flight may be silent before its escort gives up warning it.
const lostAfter = time.Minute

// trailLife is how long after its plan the pool still gives an expired flight's drone a hazard.
const trailLife = 10 * time.Minute

// lastLanding is the operator's word on which landing ends a flight.
//
// Volumes cannot say that: a round trip and a one-way trip may book the very same ones.
type lastLanding struct {
	number int             // Zero if the operator has not said.
	plan   []client.Volume // The plan of which it was said.
}

// landing is where a drone has been parked after a trip, and whether that trip led away from its pad.
type landing struct {
	at        client.Position
	travelled bool
}

// mayBePlanned is false for a landing beside a plan, and for a hop on the pad of a plan that leads elsewhere.
func (l landing) mayBePlanned(plan []client.Volume) bool {
	leadsAway := slices.ContainsFunc(plan, func(v client.Volume) bool { return !covers(v, l.at.Point) })
	if leadsAway && !l.travelled {
		return false
	}
	return slices.ContainsFunc(plan, func(v client.Volume) bool { return covers(v, l.at.Point) })
}

// reached reports whether a drone that is parked has finished a plan.
func (l lastLanding) reached(d *drone, plan []client.Volume) bool {
	if l.number == 0 || !reflect.DeepEqual(plan, l.plan) { // A new plan may have more stops.
		return false
	}
	if d.identity.mayBeSwapped {
		return false
	}
	counted := 0
	for _, made := range d.landings {
		if made.mayBePlanned(plan) {
			counted++
		}
	}
	// An unplanned landing at one of the plan's pads is counted. So the plan may still show that this one is not the last.
	at, end := d.report, endOf(plan)
	return counted >= l.number && slices.ContainsFunc(plan, func(v client.Volume) bool {
		return v.End.Equal(end) && !v.Start.After(at.Time) && covers(v, at.Point)
	})
}

func endOf(plan []client.Volume) (end time.Time) {
	for _, v := range plan {
		if v.End.After(end) {
			end = v.End
		}
	}
	return end
}

// isOver reports whether a flight needs no more reports. A cancelled flight's drone may fly the rest of its plan unawares.
func isOver(flight *client.Flight, now time.Time) bool {
	return flight.State == client.StateEnded || (flight.State == client.StateCancelled && now.After(endOf(flight.Volumes)))
}

// mayHaveExpired reports whether a flight is closed, and its plan has lately run out. Its drone may be late at a stop.
func mayHaveExpired(flight *client.Flight, now time.Time) bool {
	since := now.Sub(endOf(flight.Volumes))
	return isOver(flight, now) && since > -maxLead && since < trailLife
}

// follow reads the flight, ends it after its last landing, and reports whether nothing is left to do.
func (e *escort) follow(ctx context.Context) (over bool) {
	flight, err := e.provider.Flight(ctx, e.id)
	if err != nil {
		return false // The pilot is warned if this lasts.
	}
	now := time.Now()
	e.mu.Lock()
	e.flight, e.readAt = flight, now
	parked := e.drone.parked(now)
	finished := parked && e.last.reached(e.drone, flight.Volumes)
	landings := len(e.drone.landings)
	down := !e.heardAt.IsZero() && !e.drone.mayBeAloft(now)
	lost := min(now.Sub(e.heardAt), now.Sub(e.began)) > lostAfter
	hasGoneOn, next := e.next.isSure && isClosed(flight), e.next.flight
	e.mu.Unlock()
	switch {
	case hasGoneOn:
		e.say("the drone has gone on to flight " + next)
		return true
	case isOver(flight, now):
		if down {
			e.announceEnd()
		}
		if mayHaveExpired(flight, now) && !finished {
			return false
		}
		e.abandoned = lost && !down
		return down || lost
	case finished && e.end(ctx, flight.Token):
		e.announceEnd()
		return true
	case finished:
	case parked && landings > e.announced && flight.State != client.StateCancelled:
		e.announced = landings
		e.announce("landed, and the flight stays open")
	}
	return false
}

func (e *escort) announceEnd() {
	if !e.toldOver {
		e.toldOver = true
		e.announce("flight ended")
	}
}

// end ends the flight, unless its plan has changed since it was read with this token.
func (e *escort) end(ctx context.Context, token string) (ended bool) {
	e.mu.Lock()
	e.endSent = time.Now()
	e.mu.Unlock()
	_, err := e.provider.EndVersion(ctx, e.id, token)
	e.mu.Lock()
	defer e.mu.Unlock()
	switch status := client.StatusOf(err); {
	case err == nil, status == http.StatusGone: // Ending a cancelled flight withdraws its hazard, and gets 410.
		e.flight = &client.Flight{State: client.StateEnded}
		return true
	case status == http.StatusPreconditionFailed: // No end with that token can take effect any more.
		e.endSent = time.Time{}
	default:
		e.say("the end failed: " + err.Error())
	}
	return false
}

// covers reports whether a point is within a volume's outline.
func covers(v client.Volume, point client.LngLat) bool {
	outline := geo.Volume{CeilingM: 1, Start: v.Start.UnixMicro(), End: v.End.UnixMicro()}
	if v.Circle != nil {
		outline.Center, outline.RadiusM = lngLat(v.Circle.Center), v.Circle.RadiusM
	}
	for _, corner := range v.Polygon {
		outline.Polygon = append(outline.Polygon, lngLat(corner))
	}
	area, err := geo.NewArea(outline)
	return err == nil && area.OutlineHolds(0, lngLat(point))
}
