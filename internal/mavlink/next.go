package mavlink

// The escort of a closed flight stays, in case its drone takes off unawares. But the drone may also take off on its next
// flight, and a router gives that telemetry to both escorts. This file tells the two apart by the next flight's own reports.

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
)

const (
	// heardLately is how old another flight's report may be, and still stand for the drone.
	heardLately = 3 * time.Second
	// Two escorts give one frame the very same point. They date it within sameDate, and the node's height is within sameHeightM.
	samePointM, sameDate, sameHeightM = 0.05, 2 * clockJitter, 3
	// togetherM is how far another flight's reports must follow the drone, before they are trusted to go on doing so.
	togetherM = 20
	// nextReportsWithin is how long another escort may take to report the same take-off.
	nextReportsWithin = 3 * reportEvery / 2
	// risenM is more than a height drifts between two heartbeats.
	risenM = 1
	// lookFor is the longest that the search holds up a report. If it fails, the drone is reported.
	lookFor = 2 * time.Second
)

// handover is what is known of another flight that reports the drone. The zero value is none.
type handover struct {
	flight string
	// from is where that flight was first seen to, and isSure is whether it has since followed the drone away from there.
	from   client.Position
	isSure bool
	// at is where it did so last, with the status that it gave.
	at client.Position
}

// lookForNextFlight finds out whether a drone that leaves after its plan is being reported to another flight.
func (e *escort) lookForNextFlight(ctx context.Context) {
	e.mu.Lock()
	now, lately := time.Now(), slices.Clone(e.drone.lately)
	wanted := e.mayGoOn(now) && e.drone.mayBeLeaving(now)
	if !wanted {
		e.next, e.aloneSince = handover{}, time.Time{}
	}
	e.mu.Unlock()
	if !wanted {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, lookFor)
	defer cancel()
	flight, at := e.flightThatReports(ctx, lately)
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.next.isSure && isClosed(e.flight) { // The escort is leaving.
		return
	}
	if e.lookedAt = time.Now(); flight == "" || flight != e.next.flight {
		e.next = handover{flight: flight, from: at}
	}
	e.next.at = at
	e.next.isSure = e.next.isSure || flight != "" && apartM(e.next.from, at) >= togetherM
	if flight != "" || !e.drone.hasLeft(now) {
		e.aloneSince = time.Time{}
	} else if e.aloneSince.IsZero() {
		e.aloneSince = now
	}
}

// mayGoOn reports whether a take-off may be another flight's. One that has been reported is followed to its landing.
// A plan that is over may have closed its flight since that was read.
func (e *escort) mayGoOn(now time.Time) bool {
	return !e.sentAloft && (isClosed(e.flight) || now.After(endOf(e.flight.Volumes)))
}

// holdsBack reports whether a position from the air must wait, since it would raise a hazard that may be needless.
func (e *escort) holdsBack(now time.Time) bool {
	// No better word may come. And a flight whose last report is `ground` raises no alarm by its silence.
	heardAt := e.drone.identity.takenAt
	mayBeArmed := e.drone.saysArmed || heardAt.Sub(e.drone.disarmedAt) > maxGap
	isLastChance := now.Sub(heardAt) >= maxGap || now.Sub(e.drone.report.Time) >= maxAge-maxGap-reportEvery
	isLost := mayBeArmed && isLastChance && e.next.at.Status != client.StatusAirborne
	return e.mayGoOn(now) && !isLost && (e.aloneSince.IsZero() || now.Sub(e.aloneSince) < nextReportsWithin)
}

// flightThatReports returns another live flight whose latest report is one of some positions, and that position.
func (e *escort) flightThatReports(ctx context.Context, lately []client.Position) (string, client.Position) {
	if len(lately) == 0 {
		return "", client.Position{}
	}
	here := lately[len(lately)-1]
	for flight, err := range e.provider.LiveFlights(ctx) {
		if err != nil {
			break
		}
		// At a hub many flights have the pad, but few have it now.
		isThere := slices.ContainsFunc(flight.Volumes, func(v client.Volume) bool {
			return v.Start.Sub(here.Time) <= heardLately && here.Time.Sub(v.End) <= heardLately && covers(v, here.Point)
		})
		if flight.ID == e.id || flight.State == client.StateAccepted || !isThere {
			continue
		}
		other, err := e.provider.Position(ctx, flight.ID)
		if err != nil || time.Since(other.Time) > maxAge {
			continue
		}
		if i := slices.IndexFunc(lately, func(at client.Position) bool { return isAnswerFor(*other, at) }); i >= 0 {
			lately[i].Status = cmp.Or(other.Status, client.StatusAirborne)
			return flight.ID, lately[i]
		}
	}
	return "", client.Position{}
}

// isAnswerFor reports whether a position that a node gives, above the ellipsoid, is one that was heard, above the sea.
func isAnswerFor(answer, heard client.Position) bool {
	if answer.Time.Sub(heard.Time).Abs() > sameDate || distanceM(answer.Point, heard.Point) > samePointM {
		return false
	}
	sea, _ := new(heights.Site).Level(client.AboveSeaLevel, &geo.Volume{Center: lngLat(heard.Point), RadiusM: 1})
	return math.Abs(answer.AltitudeM-sea.LowM-heard.AltitudeM) <= sameHeightM
}

// remember keeps the positions that another escort may have reported last.
func (d *drone) remember(at client.Position) {
	d.lately = append(slices.DeleteFunc(d.lately, func(old client.Position) bool { return at.Time.Sub(old.Time).Abs() > heardLately }), at)
}

// hasLeft reports whether anything but doubt puts the drone in the air.
func (d *drone) hasLeft(now time.Time) bool {
	return d.stage == flying || d.saysFlying(now) || d.hasRisen()
}

// hasRisen reports whether the drone has climbed since any word last put it on the ground, as when only positions get through.
func (d *drone) hasRisen() bool {
	return !d.saidGroundAt.Time.IsZero() && d.identity.last.AltitudeM-d.saidGroundAt.AltitudeM > risenM
}

// mayBeLeaving is false for a drone that has landed and is disarmed, even while a reboot leaves its ground unproved.
func (d *drone) mayBeLeaving(now time.Time) bool {
	rests := d.stage >= touchedDown && !d.hasLeft(now) && now.Sub(d.armedAt) > patience
	return d.saysArmed || d.mayBeAloft(now) && !rests
}

func isClosed(flight *client.Flight) bool {
	return flight.State == client.StateEnded || flight.State == client.StateCancelled
}
