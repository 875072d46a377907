package chaos

// This file catches drones under restrictions, crewed aircraft and higher priorities, and gets them out.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/check"
	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	// Exits are this far south of the street, and each round has ground of its own.
	exitDegrees = 5
	// A round is judged only if it is over within exitRound. After that its tracks are stale, and its drone's place may be.
	exitRound = 10 * time.Second
	// cancelledLane is that of flyOnCancelled, whose rounds are no exits.
	cancelledLane = 3
)

// escape is one round: a drone hovers 260 m inside a circle of 800 m, which is then closed.
type escape struct {
	middle geo.Heading
	began  time.Time
}

func (s *street) newEscape(lane, round int) escape {
	middle := geo.LngLat{Lng: s.centre[0] + 0.1*float64(round%100), Lat: s.centre[1] - exitDegrees - 0.1*float64(lane+4*(round/100%15))}
	return escape{middle.Facing(90), time.Now().Truncate(time.Second)}
}

func (e escape) spot(eastM, southM float64) client.LngLat {
	at := e.middle.At(eastM, southM)
	return client.LngLat{at.Lng, at.Lat}
}

func (e escape) circle(eastM, radiusM float64, lasts time.Duration) client.Volume {
	return client.Volume{
		Circle: &client.Circle{Center: e.spot(eastM, 0), RadiusM: radiusM}, FloorM: 280, CeilingM: 320, Start: e.began.Add(-time.Minute), End: e.began.Add(lasts),
	}
}

// launch files and activates the drone's flight.
func (e escape) launch(ctx context.Context, c *client.Client, id string) (*client.Flight, error) {
	if _, err := c.File(ctx, id, planOf(e.circle(-540, 20, 15*time.Minute))); err != nil {
		return nil, err
	}
	return c.Activate(ctx, id)
}

// hover puts the drone in the air.
func (e escape) hover(ctx context.Context, c *client.Client, id string) (*client.Flight, error) {
	flight, err := e.launch(ctx, c, id)
	if err == nil {
		_, err = c.ReportPosition(ctx, id, client.Position{Point: e.spot(-540, 0), AltitudeM: 300})
	}
	return flight, err
}

// leave runs rounds of each kind until stop is closed.
func (s *street) leave(ctx context.Context, stop <-chan struct{}, j *journal) {
	var lanes sync.WaitGroup
	defer lanes.Wait()
	for lane, run := range []func(context.Context, escape, *provider) error{s.leaveARestriction, s.leaveAHelicopter, s.leaveAnEmergency, s.flyOnCancelled} {
		lanes.Go(func() {
			for round := 0; ; round++ {
				select {
				case <-stop:
					return
				case <-time.After(time.Second):
				}
				e := s.newEscape(lane, round)
				switch err := run(ctx, e, s.providers[round%len(s.providers)]); {
				case err == nil && lane == cancelledLane:
				case err == nil:
					j.locked(func() { j.exits++ })
				case time.Since(e.began) > exitRound:
				case answered(err), errors.As(err, new(wrongAnswer)):
					j.fail("way out", "in lane %d, by %s: %v", lane, time.Now().UTC().Format(timeLayout), err)
				}
			}
		})
	}
}

// takeExit demands that a caught drone is granted an exit of at most some length, and that a second call changes nothing.
func takeExit(ctx context.Context, c *client.Client, id string, mostM float64) error {
	first, err := c.Exit(ctx, id, client.ExitRequest{})
	if err != nil {
		return err
	} else if way := first.WayOut; way == nil || way.Kind != client.WayExit || way.DistanceM > mostM {
		return wrongAnswer{fmt.Errorf("its way out was %+v", way)}
	}
	second, err := c.Exit(ctx, id, client.ExitRequest{})
	if err == nil && second.Token != first.Token {
		return wrongAnswer{errors.New("a repeat changed its plan")}
	}
	return err
}

func (s *street) leaveARestriction(ctx context.Context, e escape, home *provider) error {
	authority, id := s.providers[0].unrecorded, uuid.NewString()
	defer func() { _, _ = home.unrecorded.End(ctx, id); _ = authority.DeleteRestriction(ctx, id) }()
	flight, err := e.hover(ctx, home.unrecorded, id)
	if err != nil {
		return err
	}
	seenAs := func(status string) error {
		inside, err := authority.Inside(ctx, id)
		if err == nil && !slices.ContainsFunc(inside, func(in client.Inside) bool { return in.Reservation == flight.Reservation && in.Status == status }) {
			return wrongAnswer{fmt.Errorf("it was %s, and the authority saw %+v", status, inside)}
		}
		return err
	}
	if _, err := authority.PutRestriction(ctx, id, "", client.RestrictionRequest{Volumes: []client.Volume{e.circle(0, 800, 15*time.Minute)}}); err != nil {
		return err
	}
	if err := seenAs(client.InsideCaught); err != nil {
		return err
	}
	if err := takeExit(ctx, home.unrecorded, id, 330); err != nil {
		return err
	}
	return seenAs(client.InsideLeaving)
}

func (s *street) leaveAHelicopter(ctx context.Context, e escape, home *provider) error {
	feed, id := s.providers[len(s.providers)-1].unrecorded, uuid.NewString()
	defer func() { _, _ = home.unrecorded.End(ctx, id) }()
	if _, err := e.hover(ctx, home.unrecorded, id); err != nil {
		return err
	}
	waiting := uuid.NewString()
	defer func() { _, _ = home.unrecorded.Cancel(ctx, waiting) }()
	if _, err := home.unrecorded.File(ctx, waiting, planOf(e.circle(-400, 20, 15*time.Minute))); err != nil {
		return err
	}
	track := client.Track{ID: id, Point: e.spot(-540, 1000), AltitudeM: 300, Time: time.Now(), SpeedMS: new(60.0), TrackDeg: new(0.0)}
	for _, right := range [][]string{{client.TrackPublished, client.TrackCovered}, {client.TrackCovered}} { // A first try's answer may be lost.
		results, err := feed.FeedTracks(ctx, []client.Track{track})
		if err != nil {
			return err
		} else if r := results[0]; r.Error != nil && r.Error.Code != "invalid" && r.Error.Code != "over_quota" {
			return errors.New(r.Error.Message) // It has had no verdict.
		} else if !slices.Contains(right, r.Outcome) {
			return wrongAnswer{fmt.Errorf("a track was %s, and not %v: %+v", r.Outcome, right, r.Error)}
		}
	}
	if _, err := home.unrecorded.Activate(ctx, waiting); err == nil {
		return wrongAnswer{errors.New("a flight was activated ahead of a crewed aircraft")}
	} else if client.StatusOf(err) != http.StatusConflict {
		return err
	}
	return takeExit(ctx, home.unrecorded, id, 330)
}

// leaveAnEmergency files its own exits, in the history, so the checker judges each plan that is granted.
func (s *street) leaveAnEmergency(ctx context.Context, e escape, home *provider) error {
	rival := s.providers[0]
	id, urgentID := check.Marker(home.ID)+uuid.NewString(), check.Marker(rival.ID)+uuid.NewString()
	defer func() { _, _ = home.patient.End(ctx, id); _, _ = rival.street.Cancel(ctx, urgentID) }()
	flight, err := e.hover(ctx, home.patient, id)
	if err != nil {
		return err
	}
	urgent := planOf(e.circle(0, 800, 15*time.Minute))
	urgent.Priority = 50
	if _, err := rival.street.File(ctx, urgentID, urgent); err != nil {
		return err
	}
	for name, v := range map[string]client.Volume{"cross": e.circle(700, 40, 2*time.Minute), "stay": e.circle(-540, 40, 14*time.Minute)} {
		if _, err := home.patient.Change(ctx, id, flight.Token, planOf(v)); err == nil {
			return wrongAnswer{fmt.Errorf("it was cleared to %s", name)}
		} else if client.StatusOf(err) != http.StatusConflict {
			return err
		}
	}
	_, err = home.patient.Change(ctx, id, flight.Token, client.FlightRequest{Volumes: []client.Volume{
		e.circle(-580, 60, time.Minute), e.circle(-680, 60, time.Minute), e.circle(-780, 60, 2*time.Minute),
	}})
	return err
}
