package mavlink

// The escort of a closed flight stays, in case its drone takes off unawares. But the drone may also take off on its next
// flight, and a router gives that telemetry to both escorts. This file tells the two apart by the next flight's own reports.

import (
	"context"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
)

const (
	// Two reports are of one drone if they are within sameTime, and within sameSpotM beyond what it flies in between.
	sameTime, sameSpotM = 3 * time.Second, 5
	// lookFor is the longest that the search holds up a report. If it fails, the drone is reported.
	lookFor = 2 * time.Second
)

// lookForNextFlight notes whether a closed flight's drone is armed for another flight, until it is reported from the air.
func (e *escort) lookForNextFlight(ctx context.Context) {
	e.mu.Lock()
	at := e.drone.report
	wanted := isClosed(e.flight) && e.next == "" && !e.sentAloft && e.drone.mayBeLeaving(time.Now())
	e.mu.Unlock()
	if !wanted {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, lookFor)
	defer cancel()
	next := e.flightThatReports(ctx, at)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.next, e.lookedAt = next, time.Now()
}

// flightThatReports returns the id of a live flight whose own latest report is of this drone, or nothing.
func (e *escort) flightThatReports(ctx context.Context, at client.Position) string {
	if !timely(at.Time, time.Now()) {
		return ""
	}
	for flight, err := range e.provider.LiveFlights(ctx) {
		if err != nil {
			break
		}
		isThere := slices.ContainsFunc(flight.Volumes, func(v client.Volume) bool { return covers(v, at.Point) })
		if flight.State == client.StateAccepted || !isThere {
			continue
		}
		if other, err := e.provider.Position(ctx, flight.ID); err == nil {
			between := at.Time.Sub(other.Time).Abs()
			if between <= sameTime && distanceM(at.Point, other.Point) <= sameSpotM+*at.SpeedMS*between.Seconds() {
				return flight.ID
			}
		}
	}
	return ""
}

func (d *drone) mayBeLeaving(now time.Time) bool { return d.saysArmed || d.mayBeAloft(now) }

func isClosed(flight *client.Flight) bool {
	return flight.State == client.StateEnded || flight.State == client.StateCancelled
}
