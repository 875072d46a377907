package chaos

// This file flies a drone out of its plan and back, and then reads its flown track. A crash may lose reports,
// so the track need not be whole. It must invent nothing, and own up to each long silence.

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
)

// longestSilence is the longest time between two reports of a track that is no gap.
const longestSilence = 5 * time.Second

// flownTrack returns how many reports were answered and how many the track showed, or zeros if it could not be read.
func (s *street) flownTrack(ctx context.Context, round int) (taken, shown int, wrong error) {
	// Each round has ground of its own for its hazard, west of the exits.
	e := escape{geo.LngLat{Lng: s.centre[0] - 1 - 0.1*float64(round%100), Lat: s.centre[1] - exitDegrees}.Facing(90), time.Now().Truncate(time.Second)}
	home, id := s.providers[round%len(s.providers)].unrecorded, uuid.NewString()
	if _, err := home.File(ctx, id, planOf(e.circle(0, 50, 5*time.Minute))); err != nil {
		return 0, 0, nil //nolint:nilerr // Only a track that was read is judged.
	}
	var sent []client.FlownPoint
	_, err := home.Activate(ctx, id)
	for _, eastM := range []float64{0, 20, 150, 160, 10} {
		if err != nil || !pause(ctx, lookEvery) {
			break
		}
		p := client.FlownPoint{Time: time.Now().Truncate(time.Millisecond), Point: e.spot(eastM, 0), AltitudeM: 300, Conforming: eastM < 50}
		sent = append(sent, p)
		if _, err = home.ReportPosition(ctx, id, client.Position{Time: p.Time, Point: p.Point, AltitudeM: p.AltitudeM}); err == nil {
			taken++
		}
	}
	_, _ = home.End(ctx, id) // A track can be read during its flight too.
	track, err := home.FlownTrack(ctx, id, time.Time{}, time.Time{})
	if err != nil {
		return 0, 0, nil //nolint:nilerr // Only a track that was read is judged.
	}
	if fault := faultOfTrack(track, sent); fault != "" {
		wrong = fmt.Errorf("the track %s: it is %+v, after the reports %+v", fault, track, sent)
	}
	return taken, len(track.Points), wrong
}

// faultOfTrack returns "" for a track that some reports explain.
func faultOfTrack(track *client.FlownTrack, sent []client.FlownPoint) string {
	want := client.FlownConformance{Reports: len(track.Points), OutsideS: track.Conformance.OutsideS}
	before := client.FlownPoint{Conforming: true}
	for i, p := range track.Points {
		at := slices.IndexFunc(sent, func(report client.FlownPoint) bool { return report.Time.Equal(p.Time) })
		listed := slices.ContainsFunc(track.Gaps, func(g client.Gap) bool { return g.From.Equal(before.Time) && g.Until.Equal(p.Time) })
		switch {
		case at < 0:
			return "repeats, reorders or invents a report"
		case math.Hypot(p.Point[0]-sent[at].Point[0], p.Point[1]-sent[at].Point[1]) > 1e-6, p.AltitudeM != sent[at].AltitudeM:
			return "moves a report"
		case p.Conforming != sent[at].Conforming:
			return "misjudges a report"
		case i > 0 && listed != (p.Time.Sub(before.Time) > longestSilence):
			return "has the wrong gaps"
		}
		if !p.Conforming {
			want.Outside++
		}
		if !p.Conforming && before.Conforming {
			want.Excursions++
		}
		before, sent = p, sent[at+1:]
	}
	if track.Conformance != want {
		return "miscounts its reports"
	}
	return ""
}
