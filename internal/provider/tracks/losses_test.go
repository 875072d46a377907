package tracks_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/index"
)

// requireKeptOrMarked runs a case that may lose the reports whose times it returns, on nodes that have no disk for them.
// It reads the track once all of it is saved.
func requireKeptOrMarked(t *testing.T, lose func(w *world) []time.Time) {
	inWorld(t, func(w *world) {
		sent := lose(w)
		require.NotEmpty(w, sent)
		w.end(w.b)
		w.wait(3 * time.Minute)
		track, err := w.b.Tracks.Track(w.ctx(), acme, "f")
		require.NoError(w, err)
		var points []time.Time
		for _, leg := range track.Legs {
			for _, p := range leg.Points {
				points = append(points, p.Time)
			}
		}
		for _, at := range sent {
			isMarked := false
			for _, gap := range track.Gaps {
				isMarked = isMarked || gap.Lost && !at.Before(gap.From) && !at.After(gap.Until)
			}
			require.True(w, isMarked || slices.ContainsFunc(points, at.Equal), "the report at %v is not in %+v", at, track)
		}
	})
}

func TestATrackDoesNotHideTheLossOfALastReportAtARival(t *testing.T) {
	requireKeptOrMarked(t, func(w *world) []time.Time {
		w.flyAtRival(10 * time.Second)
		w.a.Tracks.Flush(w.ctx())
		sent := w.flyAtRival(500 * time.Millisecond)
		w.a.Kill()
		w.b.Kill()
		w.a.Restart(w)
		w.b.Restart(w)
		w.flyAtRival(10 * time.Second)
		return sent
	})
}

func TestATrackDoesNotHideAShortLossInsideAPiece(t *testing.T) {
	requireKeptOrMarked(t, func(w *world) []time.Time {
		w.flyAtRival(2 * time.Second)
		for w.records(w.a, "k1p") == 0 { // The next piece has then just begun.
			w.flyAtRival(time.Second)
		}
		w.a.IndexLog.Cut(true)
		w.b.IndexLog.Cut(true)
		var sent []time.Time
		for i := range 12 { // It swerves, since a straight leg looks the same with and without these reports.
			at := w.position()
			at.Point.Lat += 0.0002 * float64(1-i%2*2)
			sent = append(sent, time.Now())
			_, err := w.Node("bravo-1").Reports.ReportWithPass(w.ctx(), w.flight.Entry.ID, w.flight.Pass, at)
			require.NoError(w, err)
			w.wait(500 * time.Millisecond)
		}
		w.a.IndexLog.Cut(false)
		w.b.IndexLog.Cut(false)
		w.flyAtRival(10 * time.Second)
		return sent
	})
}

func TestATrackDoesNotHideTheLossOfWhatOneNodeHeard(t *testing.T) {
	requireKeptOrMarked(t, func(w *world) (sent []time.Time) {
		w.fly(w.a, 5)
		for range 15 { // These are reports whose messages to the sibling are dropped.
			at := w.position()
			w.a.Tracks.Hear(w.flight.Entry.ID, index.Report{Point: at.Point, AltitudeM: at.AltitudeM, Time: at.Time})
			sent = append(sent, time.Now())
			w.wait(time.Second)
		}
		w.a.Kill()
		w.fly(w.b, 5)
		w.a.Restart(w)
		return sent
	})
}
