package chaos

// This file races a flight's requests against its own provider's ground stops, pads and shifts, at different nodes.
// These calls are outside the history, and check.JudgeRace judges each race.

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/check"
)

const (
	raceEvery, racesAtOnce = 500 * time.Millisecond, 2
	raceLane               = 50
	// raceSpread is the most by which either side of a race starts late. It is about what a write takes.
	raceSpread = 40 * time.Millisecond
	// keptGroup is that of the pads here. No operator is in it.
	keptGroup = 7
)

// keptPad is in the first provider's far polygon, well away from farPad.
var keptPad = client.LngLat{-70.2, 30.2}

// racedPads has the id of each pad that a race has tried to register. A pad whose removal failed outlasts its run.
var racedPads sync.Map

func isRacedPad(p client.Pad) bool {
	_, is := racedPads.Load(p.ID)
	return is
}

// race is one flight, of an operator that is not its provider.
type race struct {
	home          *provider
	pilot, desk   *client.Client
	id            string
	first, second client.Volume
}

// runRaces does so until stop is closed.
func (s *street) runRaces(ctx context.Context, stop <-chan struct{}, j *journal) {
	kinds := []func(race, context.Context) (check.Race, error){race.againstStop, race.intoStop, race.acrossShift}
	if s.guardsAgainstRivals() {
		kinds = append(kinds, race.againstPad)
	}
	var rounds atomic.Int64
	often(stop, raceEvery, racesAtOnce, func() {
		n, home := int(rounds.Add(1)), s.providers[0]
		if status, err := home.unrecorded.Status(ctx); err != nil || status.Upgrade == nil || status.Upgrade.PoolVersion < 7 {
			return
		}
		r := race{home: home, pilot: home.unrecorded.WithToken(home.Credentials.Emergency), desk: home.unrecorded, id: uuid.NewString()}
		r.first, r.second = s.away(raceLane, n), s.away(raceLane, n)
		r.first.Start, r.first.End = r.first.Start.Add(time.Minute), r.first.Start.Add(2*time.Minute)
		r.second.Start, r.second.End = r.first.End, r.first.End.Add(time.Minute)
		seen, err := kinds[n%len(kinds)](r, ctx)
		_, _ = r.pilot.Cancel(ctx, r.id)
		if broken := check.JudgeRace(seen); broken != nil {
			j.fail("race", "flight %s, by %s: %s", r.id, time.Now().UTC().Format(timeLayout), broken.Message)
		} else if err == nil {
			j.locked(func() { j.races++ })
		}
	})
}

// anyNode makes the next call at a node of its own.
func (r race) anyNode(c *client.Client) *client.Client { return c.At(rand.N(len(r.home.Nodes))) }

// run starts a request and a change at about the same time, and notes the request's answer.
func (r race) run(ctx context.Context, seen *check.Race, request func(*client.Client) (*client.Flight, error), change func() error) (err error) {
	var changing sync.WaitGroup
	changing.Go(func() {
		pause(ctx, rand.N(raceSpread))
		err = change()
	})
	pause(ctx, rand.N(raceSpread))
	f, refusal := request(r.anyNode(r.pilot))
	changing.Wait()
	if seen.Granted = refusal == nil; seen.Granted {
		seen.Start = f.Volumes[0].Start
	} else if !answered(refusal) {
		return refusal
	}
	return err
}

func (r race) activate(ctx context.Context) func(*client.Client) (*client.Flight, error) {
	return func(c *client.Client) (*client.Flight, error) { return c.Activate(ctx, r.id) }
}

func (r race) stopOver(ctx context.Context, v client.Volume) error {
	return errOf(r.anyNode(r.desk).PutGroundStop(ctx, r.id, client.GroundStop{Area: new(v.Area()), End: v.End}))
}

// againstStop makes a stop while the activation is on its way.
func (r race) againstStop(ctx context.Context) (seen check.Race, err error) {
	if _, err := r.pilot.File(ctx, r.id, planOf(r.first)); err != nil {
		return seen, err
	}
	defer func() { _ = r.desk.LiftGroundStop(ctx, r.id) }()
	seen.Rule = "a ground stop"
	err = r.run(ctx, &seen, r.activate(ctx), func() error {
		if err := r.stopOver(ctx, r.first); err != nil {
			return err
		}
		f, err := r.anyNode(r.pilot).Flight(ctx, r.id)
		seen.Awaited = err == nil && f.State == client.StateAccepted
		return err
	})
	return seen, err
}

// intoStop moves the flight into a standing stop while the activation is on its way.
func (r race) intoStop(ctx context.Context) (seen check.Race, err error) {
	defer func() { _ = r.desk.LiftGroundStop(ctx, r.id) }()
	if err := errors.Join(errOf(r.pilot.File(ctx, r.id, planOf(r.first))), r.stopOver(ctx, r.second)); err != nil {
		return seen, err
	}
	seen.Rule, seen.Barred = "a ground stop", r.second.Start
	err = r.run(ctx, &seen, r.activate(ctx), func() error { return errOf(r.anyNode(r.pilot).Change(ctx, r.id, "*", planOf(r.second))) })
	return seen, err
}

// acrossShift loses an activation's answer, shifts the flight, and repeats the activation.
func (r race) acrossShift(ctx context.Context) (seen check.Race, err error) {
	filed, err := r.pilot.File(ctx, r.id, planOf(r.first))
	if err != nil {
		return seen, err
	}
	var unheard int
	_, lost := r.anyNode(r.home.once.WithToken(r.home.Credentials.Emergency)).ActivateVersion(deaf(ctx, &unheard), r.id, filed.Token)
	shift, err := r.pilot.Shift(ctx, r.id, client.ShiftRequest{Flights: []string{r.id}, ByS: 60})
	if err != nil || len(shift.Done) == 0 {
		return seen, err
	}
	seen.Rule, seen.Barred = "a shift", r.first.Start
	repeat := func(c *client.Client) (*client.Flight, error) {
		return c.ActivateVersion(client.SameCall(ctx, lost), r.id, filed.Token)
	}
	err = r.run(ctx, &seen, repeat, func() error { return nil })
	return seen, err
}

// againstPad registers a pad for a group while the filing is on its way.
func (r race) againstPad(ctx context.Context) (seen check.Race, err error) {
	racedPads.Store(r.id, true)
	defer func() { _ = r.desk.DeletePad(ctx, r.id) }()
	v := r.first
	v.Polygon, v.Circle = nil, &client.Circle{Center: keptPad, RadiusM: 30}
	seen.Rule = "a pad for another group"
	file := func(c *client.Client) (*client.Flight, error) { return c.File(ctx, r.id, planOf(v)) }
	err = r.run(ctx, &seen, file, func() error {
		pad := client.PadRequest{Circle: *v.Circle, FloorM: v.FloorM, CeilingM: v.CeilingM, Group: keptGroup}
		if _, err := r.anyNode(r.desk).PutPad(ctx, r.id, pad); err != nil {
			return err
		}
		_, err := r.anyNode(r.pilot).Flight(ctx, r.id)
		if seen.Awaited = client.StatusOf(err) == http.StatusNotFound; seen.Awaited {
			return nil
		}
		return err
	})
	return seen, err
}
