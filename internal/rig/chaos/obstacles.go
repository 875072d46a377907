package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/google/uuid"

	"github.com/airpact/airpact/client"
)

const (
	looksPerObstacle = 4
	lookEvery        = 250 * time.Millisecond
	// Restrictions and hazards are this far south of the street, where no recorded request looks.
	awayDegrees = 3
	// Closures are this far ahead, later than any recorded flight.
	closureAhead = 29 * 24 * time.Hour
)

// obstacle is a restriction, a hazard, a region's closure, a pad or a standard intent. The
// checker does not follow these, so each kind is raised and lifted in a sequence of its own,
// outside the history. Between the two verdicts every answer is known.
type obstacle struct {
	kind        string
	raise, lift func(context.Context) error
	// barred is a volume that only this obstacle blocks.
	barred client.Volume
	// region is set for a closure or a pad, which no query shows and which flags nothing.
	region string
	// id is set for an intent, which is a reservation among others and flags nothing.
	id string
	// reads and filings are further ways to see it.
	reads, filings []view
}

// wrongAnswer is what raise or lift returns if the pool has broken a promise.
type wrongAnswer struct{ error }

// obstruct raises and lifts obstacles until stop is closed. It replaces the
// first provider's terms, so it is only for a pool that the run owns.
func (s *street) obstruct(ctx context.Context, stop <-chan struct{}, j *journal) {
	var lanes sync.WaitGroup
	defer lanes.Wait()
	draws := []func(int) obstacle{s.restriction, s.hazard, s.closure, s.intent, s.groundedIntent, s.strayIntent}
	if s.guardsAgainstRivals() {
		draws = append(draws, s.pads())
	}
	for _, draw := range draws {
		lanes.Go(func() {
			for n := 0; ; n++ {
				select {
				case <-stop:
					return
				case <-time.After(lookEvery):
				}
				o := draw(n)
				judged, err := o.try(ctx, s.providers[1+rand.IntN(len(s.providers)-1)].unrecorded)
				if err != nil {
					j.fail(o.kind, "by %s: %v", time.Now().UTC().Format(timeLayout), err)
				}
				j.locked(func() { j.obstacleAnswers += judged })
			}
		})
	}
}

// away is a volume that begins now, in a lane, at an altitude that no recent round has used.
func (s *street) away(lane float64, round int) client.Volume {
	polygon, floor, now := s.box(lane, lane+0.5), 10*float64(round%500), time.Now().Truncate(time.Second)
	for i := range polygon {
		polygon[i][1] -= awayDegrees
	}
	return client.Volume{Polygon: polygon, FloorM: floor, CeilingM: floor + 10, Start: now, End: now.Add(5 * time.Minute)}
}

func (s *street) restriction(round int) obstacle {
	authority, id, barred := s.providers[0].unrecorded, uuid.NewString(), s.away(0, round)
	admission := view{"a flight that was barred, admitted and barred again", func(ctx context.Context) (bool, error) {
		guest, flight := s.providers[len(s.providers)-1].unrecorded, uuid.NewString()
		for step := 0; ; step++ {
			var found client.Obstacles
			err := guest.Do(ctx, client.Request{Method: http.MethodPost, Path: "/v1/check?flight=" + flight, Body: planOf(barred)}, &found)
			if err != nil {
				return false, err
			}
			blocked := slices.ContainsFunc(found.Conflicts, func(r client.Reservation) bool { return r.ID == id })
			if right := blocked == (step != 1); !right || step == 2 {
				return right, nil
			}
			if _, err := authority.Admit(ctx, id, found.Reservation, blocked); err != nil {
				return false, err
			}
		}
	}}
	return obstacle{
		kind: "restriction", barred: barred, filings: []view{admission},
		raise: func(ctx context.Context) error {
			_, err := authority.PutRestriction(ctx, id, "", client.RestrictionRequest{Volumes: []client.Volume{barred}})
			return err
		},
		lift: func(ctx context.Context) error { return authority.DeleteRestriction(ctx, id) },
	}
}

func (s *street) hazard(round int) obstacle {
	home, id, barred := s.providers[round%len(s.providers)].unrecorded, uuid.NewString(), s.away(1, round)
	return obstacle{
		kind: "hazard", barred: barred,
		raise: func(ctx context.Context) error {
			if _, err := home.File(ctx, id, planOf(s.away(2, round))); err != nil {
				return err
			}
			if _, err := home.Activate(ctx, id); err != nil {
				return err
			}
			_, err := home.Declare(ctx, id, client.Declaration{State: "nonconforming", Volumes: []client.Volume{barred}})
			return err
		},
		lift: func(ctx context.Context) error { _, err := home.End(ctx, id); return err },
	}
}

func (s *street) closure(round int) obstacle {
	p, start := s.providers[0], time.Now().Add(closureAhead+time.Duration(round)*time.Second).Truncate(time.Second)
	barred := client.Volume{Polygon: s.box(0, streetCells), FloorM: streetFloorM, CeilingM: probeFloorM, Start: start, End: start.Add(time.Second)}
	set := func(closures ...client.Closure) func(context.Context) error {
		return func(ctx context.Context) error {
			_, err := p.unrecorded.PutTerms(ctx, append([]client.Closure{}, closures...))
			return err
		}
	}
	o := obstacle{
		kind: "closure", barred: barred, region: p.ID,
		raise: set(client.Closure{Start: barred.Start, End: barred.End, BelowPriority: 1 + round%2*100}), lift: set(),
	}
	if s.guardsAgainstRivals() {
		o.filings = []view{s.passesEmergency(barred)}
	}
	return o
}

func planOf(v client.Volume) client.FlightRequest {
	return client.FlightRequest{Volumes: []client.Volume{v}}
}

// try raises the obstacle, looks for it at a rival, lifts it and looks again.
// It returns how many answers it judged, and the first that was wrong.
func (o obstacle) try(ctx context.Context, rival *client.Client) (judged int, wrong error) {
	look := func(standing bool, views ...view) {
		for _, v := range views {
			shown, err := v.shows(ctx)
			if !answered(err) || wrong != nil {
				continue
			}
			if judged++; err != nil {
				wrong = fmt.Errorf("%s was rejected: %w", v.name, err)
			} else if shown != standing {
				wrong = fmt.Errorf("%s showed it: %t; it stood: %t", v.name, shown, standing)
			}
		}
	}
	views, filing, leave := o.views(ctx, rival)
	defer leave()
	if err := o.raise(ctx); err == nil {
		for range looksPerObstacle {
			look(true, slices.Concat(views, o.filings, []view{filing})...)
			pause(ctx, lookEvery)
		}
	} else if answered(err) || errors.As(err, new(wrongAnswer)) {
		wrong = fmt.Errorf("it could not be raised: %w", err)
	} else if o.id != "" {
		return 0, nil // Its OVN is unknown, so it is left to expire.
	}
	if err := o.lift(ctx); err == nil {
		look(false, views...)
	} else if wrong == nil && errors.As(err, new(wrongAnswer)) {
		wrong = fmt.Errorf("it could not be lifted: %w", err)
	}
	return judged, wrong
}

// view is a request whose answer shows whether an obstacle stands.
type view struct {
	name  string
	shows func(context.Context) (bool, error)
}

// views returns the reads that must show the obstacle, and the filing that it must refuse.
// For the flags, it files a flight in the upper half of the barred volume, which leave cancels.
func (o obstacle) views(ctx context.Context, c *client.Client) (reads []view, filing view, leave func()) {
	lower, upper := o.barred, o.barred
	lower.CeilingM = (lower.FloorM + lower.CeilingM) / 2
	upper.FloorM = lower.CeilingM
	among := func(list []client.Reservation) bool {
		return slices.ContainsFunc(list, func(r client.Reservation) bool { return r.Kind == o.kind || r.ID == o.id })
	}
	blocks := func(found *client.Obstacles) bool {
		return found != nil && (among(found.Conflicts) || slices.Contains(found.ClosedRegions, o.region))
	}
	filing = view{"a filing", func(ctx context.Context) (bool, error) {
		_, err := c.File(ctx, uuid.NewString(), planOf(lower))
		if refusal := client.Refusal(err); refusal != nil {
			return blocks(refusal), nil
		}
		return false, err
	}}
	reads = []view{{"a dry run", func(ctx context.Context) (bool, error) {
		found, err := c.Check(ctx, planOf(lower))
		return blocks(found), err
	}}}
	if o.region != "" {
		return reads, filing, func() {}
	}
	reads = append(reads, view{"a query", func(ctx context.Context) (bool, error) {
		// It asks in JSON, as a plain client does. The rest of the load uses the compact encoding.
		var found struct{ Reservations []client.Reservation }
		area := client.Area{Polygon: lower.Polygon, FloorM: &lower.FloorM, CeilingM: &lower.CeilingM}
		err := c.Do(ctx, client.Request{Method: http.MethodPost, Path: "/v1/query", Body: client.QueryRequest{Area: area}}, &found)
		return err == nil && among(found.Reservations), err
	}})
	if o.id != "" {
		return append(reads, o.reads...), filing, func() {}
	}
	id := uuid.NewString()
	if _, err := c.File(ctx, id, planOf(upper)); err == nil {
		reads = append(reads, view{"a flight's flags", func(ctx context.Context) (bool, error) {
			f, err := c.Flight(ctx, id)
			return err == nil && slices.ContainsFunc(f.Flags, func(flag client.Flag) bool { return flag.Reason == o.kind }), err
		}})
	}
	return reads, filing, func() { _, _ = c.Cancel(ctx, id) }
}
