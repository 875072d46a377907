package timeline_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
)

func (w world) outranking(from time.Duration, lng float64) *provider.Request {
	return &provider.Request{Plan: w.plan(from, time.Hour, lng), Priority: 5}
}

func TestATimelineShowsEachTimeThatOneCauseFlagsAFlight(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, rival := w.Node("alpha-1"), w.Node("charlie-1")
		w.launch(a, w.plan(0, time.Hour, inAlpha))
		over := w.file(rival, emergency, "e", w.outranking(0, inAlpha))
		change := func(from time.Duration, lng float64, want ...string) {
			w.wait(time.Second)
			over = w.file(rival, emergency, "e", replacing(over, w.outranking(from, lng)))
			w.wait(time.Second)
			a.Kill()
			a.Restart(t)
			w.wait(time.Second)
			_, events := w.timeline(a)
			require.Equal(w, want, events[2:])
		}
		change(time.Minute, inAlpha, "flagged")
		change(time.Minute, inBravo, "flagged")
		change(time.Minute, inAlpha, "flagged", "flagged")
	})
}

func TestAFlagThatIsFoundLateIsNotDatedLate(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.launch(a, w.plan(0, time.Hour, inAlpha))
		w.wait(10 * time.Second)
		a.Kill()
		w.file(w.Node("charlie-1"), emergency, "e", w.outranking(0, inAlpha))
		raised := time.Now()
		w.wait(15 * time.Second)
		a.Restart(t)
		w.wait(2 * time.Second)
		steps, events := w.timeline(a)
		require.Equal(w, []string{"filed", "activated", "flagged"}, events)
		require.WithinDuration(w, raised, steps[2].At, time.Second)
	})
}
