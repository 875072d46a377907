package chaos

// This file shifts, revokes and cancels under drones that go on flying. The checker does not follow
// passes that are replaced, so these calls stay outside the history.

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

const shutOutEvery, shutOutsAtOnce = time.Second, 3

// shutOut runs rounds until stop is closed.
func (s *street) shutOut(ctx context.Context, stop <-chan struct{}, j *journal) {
	var rounds atomic.Int64
	often(stop, shutOutEvery, shutOutsAtOnce, func() {
		round := int(rounds.Add(1))
		if wrong, is := errors.AsType[wrongAnswer](s.shutOutRound(ctx, round, j)); is {
			j.fail("drone lost its sky", "round %d, by %s: %v", round, time.Now().UTC().Format(timeLayout), wrong)
		}
	})
}

// shutOutRound has a drone that is free to take off, and then strays with a pass that has been replaced.
func (s *street) shutOutRound(ctx context.Context, round int, j *journal) error {
	const slots, apartDegrees, degreeM, altitudeM, strayM = 400, 0.1, 111_000, 500, 700
	home, rival := s.providers[rand.N(len(s.providers))], s.providers[rand.N(len(s.providers))].unrecorded
	if status, err := home.unrecorded.Status(ctx); err != nil || status.Upgrade == nil || status.Upgrade.PoolVersion < 7 {
		return err
	}
	pad := client.LngLat{math.Remainder(s.centre[0]+apartDegrees*float64(round%slots), 360), s.centre[1] - 4*awayDegrees}
	around := func(at client.LngLat) client.FlightRequest {
		now := time.Now().Truncate(time.Second)
		return planOf(client.Volume{
			Circle: &client.Circle{Center: at, RadiusM: 30}, FloorM: altitudeM - 20, CeilingM: altitudeM + 20, Start: now.Add(-time.Hour), End: now.Add(time.Hour),
		})
	}
	id := uuid.NewString()
	if _, err := home.witness.File(ctx, id, around(pad)); err != nil {
		return err
	}
	defer func() { _, _ = home.witness.End(ctx, id) }()
	f, err := home.witness.Activate(ctx, id)
	if err != nil {
		return err
	}
	if err := shiftOnItsPad(ctx, home.witness, id, client.Position{Point: pad, AltitudeM: altitudeM}); err != nil {
		return err
	}
	if err := home.replacePasses(ctx, id); err != nil {
		return err
	}
	astray := client.Position{Point: client.LngLat{pad[0], pad[1] + strayM/float64(degreeM)}, AltitudeM: altitudeM, Time: time.Now(), Source: 2}
	_, err = rival.ReportPositionWithPass(ctx, f.Reservation, f.Pass, astray)
	if refusal, _ := errors.AsType[*client.Error](err); refusal == nil || !refusal.PlaceHeld { // A fault of a clock can make it seem misdated.
		return err
	}
	intruder := uuid.NewString()
	defer func() { _, _ = rival.Cancel(ctx, intruder) }()
	if _, err = rival.File(ctx, intruder, around(astray.Point)); err == nil && time.Since(astray.Time) < 4*time.Minute {
		return wrongAnswer{fmt.Errorf("%s was cleared onto the drone of %s, whose report had kept its place", intruder, id)}
	} else if client.Refusal(err) != nil {
		j.locked(func() { j.shutOuts++ })
	}
	return err
}

// shiftOnItsPad says `ground`, and tries a shift, which cannot know that the drone has not left since.
func shiftOnItsPad(ctx context.Context, operator *client.Client, id string, at client.Position) error {
	at.Time, at.Status, at.Source = time.Now(), client.StatusGround, 1
	if _, err := operator.ReportPosition(ctx, id, at); err != nil {
		return err
	}
	shift, err := operator.Shift(ctx, uuid.NewString(), client.ShiftRequest{Flights: []string{id}, ByS: 2 * time.Hour.Seconds()})
	if err == nil && len(shift.Done) > 0 {
		return wrongAnswer{fmt.Errorf("a shift moved %s, whose drone was free to take off", id)}
	}
	return err
}

// replacePasses revokes a credential of the tenant's. Two times in three it cancels one of the tenant's flights, before that or after.
func (p *provider) replacePasses(ctx context.Context, flight string) error {
	issued, err := p.unrecorded.IssueCredential(ctx, client.CredentialRequest{Operator: tenantOperator})
	if err != nil {
		return err
	}
	steps := []func() error{
		func() error { return p.unrecorded.RevokeCredential(ctx, issued.ID) },
		func() error { return errOf(p.witness.Cancel(ctx, flight)) },
	}
	for _, step := range [][]int{{0}, {0, 1}, {1, 0}}[rand.N(3)] {
		err = errors.Join(err, steps[step]())
	}
	return err
}
