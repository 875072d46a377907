package sim

// This file feeds in the tracks of crewed aircraft, and times how soon a drone beneath one is flagged.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/check"
	"github.com/airpact/airpact/internal/rig/sim/meter"
	"github.com/airpact/airpact/internal/rig/sim/traffic"
)

const (
	crewedAircraft = 100
	tracksTiming   = "crewed: a receiver's tracks"
	flagTiming     = "crewed: a track falling due to a rival's drone being flagged"
)

func setUpCity(ctx context.Context, l *Load) error {
	l.addReceivers()
	if err := l.addEncounters(); err != nil {
		return err
	}
	if err := setUpRemoteID(ctx, l); err != nil {
		return err
	}
	return setUpMoves(ctx, l) // So it differs from the scenario peak in nothing else.
}

// fire is for a scenario's own calls. Like a stream's, they are due from the start of the warm-up.
func (l *Load) fire(due []time.Duration, call func(ctx context.Context, i int, due time.Time)) {
	l.tasks = append(l.tasks, func(ctx context.Context, timed time.Time) {
		start := timed.Add(-l.config.WarmUp)
		meter.Fire(ctx, start, due, func(i int) { call(ctx, i, start.Add(due[i])) })
	})
}

// timeFired notes the wait of such a call, unless it was due in the warm-up and succeeded.
func (l *Load) timeFired(name string, due time.Time, provider int, err error) {
	if err != nil || l.ends.Sub(due) <= l.config.Duration {
		l.notes.time(name, due, l.operators[provider].ID, err)
	}
}

// addReceivers gives each provider a share of the aircraft, whose tracks it sends together once a second.
func (l *Load) addReceivers() {
	length, providers := l.config.WarmUp+l.config.Duration, len(l.operators)
	var published, all atomic.Int64
	for p, o := range l.operators {
		due := everySecond([]time.Duration{time.Second * time.Duration(p) / time.Duration(providers)}, length)
		heard, feed := make([][]client.Track, len(due)), o.writes.WithToken(o.Credentials.Provider)
		for n := p; n < int(crewedAircraft*max(0.1, l.config.Scale)); n += providers {
			for i, track := range l.metro.Aircraft(traffic.Rand(l.config.Seed, "aircraft", n), len(due)) {
				track.ID = fmt.Sprint(l.terms.RunID, "-", n)
				heard[i] = append(heard[i], track)
			}
		}
		l.fire(due, func(ctx context.Context, i int, due time.Time) {
			for k := range heard[i] {
				heard[i][k].Time = due
			}
			results, err := l.feed(ctx, feed, heard[i])
			l.timeFired(tracksTiming, due, p, err)
			for _, r := range results {
				if all.Add(1); r.Outcome == client.TrackPublished {
					published.Add(1)
				}
			}
		})
	}
	l.findings = append(l.findings, func(m *measurement) {
		m.addCount("crewed: tracks", int(all.Load()))
		m.addCount("crewed: tracks that got a new envelope", int(published.Load()))
	})
}

// feed sends tracks, each of which must get an envelope unless its aircraft's next track may have overtaken it.
func (l *Load) feed(ctx context.Context, feed *client.Client, tracks []client.Track) ([]client.TrackResult, error) {
	results, err := feed.FeedTracks(ctx, tracks)
	for i, r := range results {
		if r.Error != nil {
			return nil, fmt.Errorf("a track failed: %s", r.Error.Message)
		} else if r.Outcome == client.TrackIgnored && time.Since(tracks[i].Time) < time.Second {
			l.recorder.Notice(check.Visible, "a fresh track of %s was ignored", tracks[i].ID)
		}
	}
	return results, err
}

// encounters are drones over each of which a helicopter suddenly appears. They hover above all other traffic.
type encounters struct {
	*Load
	flagged sync.Map // a flight's id to a channel, which is closed when its operator hears of a flag
}

func (l *Load) addEncounters() error {
	e := &encounters{Load: l}
	for _, o := range l.operators {
		if err := l.listeners.follow(o.second, client.EventOptions{Flights: true}, e.hear); err != nil {
			return err
		}
	}
	l.fire(everySecond([]time.Duration{0}, l.config.WarmUp+l.config.Duration), func(ctx context.Context, i int, due time.Time) {
		if err := e.stage(ctx, i); err != nil {
			l.timeFired(flagTiming, due, i%len(l.operators), err)
		}
	})
	return nil
}

func (e *encounters) hear(event client.Event) {
	if event.Flight == nil || len(event.Flight.Flags) == 0 {
		return
	}
	if told, waits := e.flagged.LoadAndDelete(event.Flight.ID); waits {
		close(told.(chan struct{}))
	}
}

// stage notes the ith encounter's wait, unless it returns an error.
func (e *encounters) stage(ctx context.Context, i int) (err error) {
	home, rng := i%len(e.operators), traffic.Rand(e.config.Seed, "encounter", i)
	pilot, rival, id := e.operators[home].second, e.operators[(i+1)%len(e.operators)], e.name(new(flight), home, "c", i).id
	centre, _ := e.metro.Circle()
	// An envelope has lapsed long before its place is used again.
	track := client.Track{ID: fmt.Sprint(e.terms.RunID, "-sudden-", i), Point: client.LngLat{centre.Lng, centre.Lat + float64(i%100-50)*0.003}, AltitudeM: 2500, SpeedMS: new(0.0)}
	hover := client.Volume{
		Circle: &client.Circle{Center: track.Point, RadiusM: 30}, FloorM: track.AltitudeM - 20, CeilingM: track.AltitudeM,
		Start: time.Now().Truncate(time.Second), End: time.Now().Add(2 * time.Minute).Truncate(time.Second),
	}
	if _, err := pilot.File(ctx, id, client.FlightRequest{Volumes: []client.Volume{hover}}); err != nil {
		return err
	}
	if _, err := pilot.Activate(ctx, id); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, closeFlight(ctx, pilot, id, true)) }()
	told := make(chan struct{})
	e.flagged.Store(id, told)
	pause(ctx, time.Duration(rng.Int64N(int64(time.Second)))) // So it keeps no step with a node's timers.
	track.Time = time.Now()
	if _, err := e.feed(ctx, rival.writes.WithToken(rival.Credentials.Provider), []client.Track{track}); err != nil {
		return err
	}
	select {
	case <-told:
		e.timeFired(flagTiming, track.Time, home, nil)
		return nil
	case <-time.After(time.Minute): // The envelope has lapsed.
		return errors.New("a drone beneath a crewed aircraft was never flagged")
	case <-ctx.Done():
		return ctx.Err()
	}
}
