package tracks_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

// lossIsMarked runs a case that loses a report, and reads the track once all of it is saved.
func lossIsMarked(t *testing.T, lose func(w *world)) {
	var story []string
	inWorld(t, func(w *world) {
		lose(w)
		w.end(w.b)
		w.wait(3 * time.Minute)
		story = w.story(w.b)
	})
	known.Issue(t, slices.ContainsFunc(story, func(s string) bool { return strings.HasPrefix(s, "lost") }), "the track is %v", story)
}

func (w *world) cutOffFromThePool(cut bool) {
	w.a.IndexLog.Cut(cut)
	w.b.IndexLog.Cut(cut)
}

func TestKnownIssueATrackHidesALossOfTwoSeconds(t *testing.T) {
	lossIsMarked(t, func(w *world) {
		w.flyAtRival(10 * time.Second)
		w.a.Tracks.Flush(w.ctx())
		w.flyAtRival(500 * time.Millisecond)
		w.a.Kill()
		w.b.Kill()
		w.a.Restart(w)
		w.b.Restart(w)
		w.flyAtRival(10 * time.Second)
	})
}

func TestKnownIssueATrackHidesAShortLossInsideAPiece(t *testing.T) {
	lossIsMarked(t, func(w *world) {
		w.flyAtRival(2 * time.Second)
		for w.records(w.a, "k1p") == 0 { // The next piece has then just begun.
			w.flyAtRival(time.Second)
		}
		w.cutOffFromThePool(true)
		w.flyAtRival(6 * time.Second)
		w.cutOffFromThePool(false)
		w.flyAtRival(10 * time.Second)
	})
}

func TestKnownIssueATrackHidesTheLossOfWhatOneNodeHeard(t *testing.T) {
	lossIsMarked(t, func(w *world) {
		w.fly(w.a, 5)
		for range 15 { // These are reports whose messages to the sibling are dropped.
			at := w.position()
			w.a.Tracks.Hear(w.flight.Entry.ID, index.Report{Point: at.Point, AltitudeM: at.AltitudeM, Time: at.Time})
			w.wait(time.Second)
		}
		w.a.Kill()
		w.fly(w.b, 5)
		w.a.Restart(w)
	})
}

func TestKnownIssueANodeIsReadyBeforeItsSiblingsHaveSavedTracks(t *testing.T) {
	var missing []float64
	inWorld(t, func(w *world) {
		sent := w.flyAtRival(5 * time.Second)
		w.a.Kill()
		w.b.BookLog.Intercept(func([]byte) providertest.Fate { return providertest.Hold })
		w.a.Restart(w)
		w.wait(100 * time.Millisecond)
		require.NoError(w, w.a.Ready())
		w.b.Kill()
		w.b.BookLog.Intercept(nil)
		w.b.Restart(w)
		missing = w.missing(w.a, sent)
	})
	known.Issue(t, len(missing) == 0, "the track lacks the reports at %v", missing)
}
