package chaos

// This file flies drones along a zigzag, and reads their tracks. A track must invent nothing, and never
// call a drone silent. Each report that was answered must be within its error, or else in a gap.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"github.com/airpact/airpact/client"
)

const (
	trackEvery, tracksAtOnce = 2 * time.Second, 2
	trackReports             = 8
	trackDegreeM             = 111_000
)

// retrace runs rounds until stop is closed.
func (s *street) retrace(ctx context.Context, stop <-chan struct{}, j *journal) {
	var rounds atomic.Int64
	often(stop, trackEvery, tracksAtOnce, func() {
		round := int(rounds.Add(1))
		if wrong, is := errors.AsType[wrongAnswer](s.trackRound(ctx, round, j)); is {
			j.fail("track", "round %d, by %s: %v", round, time.Now().UTC().Format(timeLayout), wrong)
		}
	})
}

// trackRound reports and reads at one node, since a sibling may be a minute behind it.
func (s *street) trackRound(ctx context.Context, round int, j *journal) error {
	const slots, apartDegrees, altitudeM = 400, 0.1, 500
	p := s.providers[rand.N(len(s.providers))]
	home, node := p.unrecorded, p.once.WithToken(p.Credentials.Provider).At(rand.N(len(p.Nodes)))
	flight, now := uuid.NewString(), time.Now().Truncate(time.Second)
	centre := client.LngLat{math.Remainder(s.centre[0]+apartDegrees*float64(round%slots), 360), s.centre[1] - 3*awayDegrees}
	plan := client.Volume{Circle: &client.Circle{Center: centre, RadiusM: 100}, FloorM: altitudeM - 20, CeilingM: altitudeM + 20, Start: now, End: now.Add(10 * time.Minute)}
	if _, err := home.File(ctx, flight, planOf(plan)); err != nil {
		return err
	}
	defer func() { _, _ = home.End(ctx, flight) }()
	if _, err := home.Activate(ctx, flight); err != nil {
		return err
	}
	var sent, answered []client.Position
	for i := 0; i < trackReports && pause(ctx, 200*time.Millisecond); i++ {
		northM := 4 * math.Abs(float64(i-trackReports/2))
		at := client.Position{Point: client.LngLat{centre[0], centre[1] + northM/trackDegreeM}, AltitudeM: altitudeM, Time: time.Now().Truncate(time.Millisecond)}
		sent = append(sent, at)
		if _, err := node.ReportPosition(ctx, flight, at); err == nil {
			answered = append(answered, at)
		}
	}
	track, err := node.Track(ctx, flight)
	if err != nil {
		return err
	}
	if fault := faultOfTrack(track, sent, answered); fault != "" {
		return wrongAnswer{fmt.Errorf("the track %s: it is %+v, after the answered reports %+v", fault, track, answered)}
	}
	j.locked(func() { j.tracks++ })
	return nil
}

// faultOfTrack returns "" for a track that some reports along a meridian explain.
func faultOfTrack(track *client.Track, sent, answered []client.Position) string {
	for _, leg := range track.Legs {
		for _, p := range leg.Points {
			isIt := func(at client.Position) bool {
				return at.Time.Equal(p.Time) && math.Hypot(p.Point[0]-at.Point[0], p.Point[1]-at.Point[1]) < 1e-6 && p.AltitudeM == at.AltitudeM
			}
			if !slices.ContainsFunc(sent, isIt) {
				return "invents or moves a report"
			}
		}
	}
	if slices.ContainsFunc(track.Gaps, func(g client.TrackGap) bool { return !g.Lost }) {
		return "calls the drone silent"
	}
	for _, at := range answered {
		isMarked := slices.ContainsFunc(track.Gaps, func(g client.TrackGap) bool { return !at.Time.Before(g.From) && !at.Time.After(g.Until) })
		switch offM, isCovered := offTrackM(track, at); {
		case isCovered && offM > track.ErrorM:
			return "is further from a report than it says"
		case !isCovered && !isMarked:
			return "lacks a report, and marks no gap"
		}
	}
	return ""
}

// offTrackM returns the distance from the nearest leg that covers a report's time.
func offTrackM(track *client.Track, at client.Position) (offM float64, isCovered bool) {
	offM = math.Inf(1)
	for _, leg := range track.Legs {
		for i, b := range leg.Points {
			a := leg.Points[max(i-1, 0)]
			if !at.Time.Before(a.Time) && !at.Time.After(b.Time) {
				share := float64(at.Time.Sub(a.Time)) / float64(max(b.Time.Sub(a.Time), 1))
				offM, isCovered = min(offM, trackDegreeM*math.Abs(a.Point[1]+share*(b.Point[1]-a.Point[1])-at.Point[1])), true
			}
		}
	}
	return offM, isCovered
}
