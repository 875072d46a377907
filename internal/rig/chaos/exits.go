package chaos

// This file closes the sky over drones, and has them take the way out that they are offered. The checker does not follow
// restrictions, so these calls stay outside the history. A fault may delay a call until the report is too old for an offer.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"github.com/airpact/airpact/client"
)

const exitEvery, exitsAtOnce = time.Second, 3

// leave runs rounds until stop is closed.
func (s *street) leave(ctx context.Context, stop <-chan struct{}, j *journal) {
	var rounds atomic.Int64
	often(stop, exitEvery, exitsAtOnce, func() {
		round := int(rounds.Add(1))
		if wrong, is := errors.AsType[wrongAnswer](s.exitRound(ctx, round, j)); is {
			j.fail("exit", "round %d, by %s: %v", round, time.Now().UTC().Format(timeLayout), wrong)
		}
	})
}

// exitRound closes 500 m round a point that is 300 m north of a hovering drone, whose shortest exit is then about 250 m south.
// In odd rounds it files plain volumes, which say nothing of the ground, so it must land.
func (s *street) exitRound(ctx context.Context, round int, j *journal) error {
	const slots, apartDegrees, degreeM, altitudeM = 400, 0.1, 111_000, 500
	authority, home := s.providers[0].unrecorded, s.providers[rand.N(len(s.providers))].unrecorded
	flight, closure, now := uuid.NewString(), uuid.NewString(), time.Now().Truncate(time.Second)
	drone := client.LngLat{math.Remainder(s.centre[0]+apartDegrees*float64(round%slots), 360), s.centre[1] - 2*awayDegrees}
	here := []float64{drone[0], drone[1], altitudeM}
	hover := &client.Route{
		Waypoints: [][]float64{here, here}, Stops: []client.Stop{{HoverS: 600}}, Above: client.AboveEllipsoid, GroundM: []float64{400, 410},
		TakesOff: new(false), Lands: new(false), SpeedMS: new(10.0), Depart: now,
	}
	request, mustLand := client.FlightRequest{Route: hover}, false
	if round%2 == 1 {
		status, err := home.Status(ctx)
		if err != nil {
			return err
		}
		mustLand = status.Upgrade != nil && status.Upgrade.PoolVersion >= 7 // Until then, no node is told that a plan is a way out.
	}
	if mustLand {
		request = planOf(client.Volume{
			Circle: &client.Circle{Center: drone, RadiusM: 30}, FloorM: altitudeM - 20, CeilingM: altitudeM + 20, Start: now, End: now.Add(10 * time.Minute),
		})
	}
	if _, err := home.File(ctx, flight, request); err != nil {
		return err
	}
	defer func() { _, _ = home.End(ctx, flight) }()
	if _, err := home.Activate(ctx, flight); err != nil {
		return err
	}
	closed := client.Volume{
		Circle: &client.Circle{Center: client.LngLat{drone[0], drone[1] + 300.0/degreeM}, RadiusM: 500},
		FloorM: altitudeM - 20, CeilingM: altitudeM + 20, Start: now, End: now.Add(10 * time.Minute),
	}
	defer func() { _ = authority.DeleteRestriction(ctx, closure) }()
	if _, err := authority.PutRestriction(ctx, closure, "", client.RestrictionRequest{Volumes: []client.Volume{closed}}); err != nil {
		return err
	}
	if _, err := home.ReportPosition(ctx, flight, client.Position{Point: drone, AltitudeM: altitudeM, Time: time.Now()}); err != nil {
		return err
	}
	leaving, err := home.Exit(ctx, flight)
	if err != nil {
		return err
	}
	way := leaving.WayOut
	if mustLand && way.Kind != client.WayLanding {
		return wrongAnswer{fmt.Errorf("%s was given an exit over unknown ground: %+v", flight, way.Waypoints)}
	}
	if southM := degreeM * (drone[1] - way.Waypoints[len(way.Waypoints)-1][1]); way.Kind == client.WayExit && (southM < 230 || way.DistanceM > 300) {
		return wrongAnswer{fmt.Errorf("%s was given an exit that is not the shortest, or not out: %+v", flight, way.Waypoints)}
	}
	read, err := home.Flight(ctx, flight)
	if err != nil {
		return err
	}
	if read.WayOut != nil || !read.Volumes[len(read.Volumes)-1].End.Equal(way.Volumes[len(way.Volumes)-1].End) {
		return wrongAnswer{fmt.Errorf("%s has taken a way out, but is read as %+v", flight, read)}
	}
	j.locked(func() { j.exits++ })
	return nil
}
