package timeline_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/timeline"
	"github.com/airpact/airpact/internal/rules/index"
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

// eventsAfterAnOutage returns the events of a flight whose provider's only node was away while something happened.
func (w world) eventsAfterAnOutage(meanwhile ...func()) []string {
	a := w.Node("alpha-1")
	a.Kill()
	for _, step := range meanwhile {
		step()
		w.wait(10 * time.Second)
	}
	a.Restart(w.T)
	w.wait(5 * time.Second)
	_, events := w.timeline(a)
	return events
}

func TestAFlagThatCameAndWentDuringAnOutageIsShown(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, rival := w.Node("alpha-1"), w.Node("charlie-1")
		w.launch(a, w.plan(0, time.Hour, inAlpha))
		w.file(rival, emergency, "seen", w.outranking(0, inAlpha))
		w.wait(10 * time.Second)
		w.cancel(rival, emergency, "seen")
		w.wait(10 * time.Second)
		raised, want := time.Now(), []string{"filed", "activated", "flagged", "flagged"}
		require.Equal(w, want, w.eventsAfterAnOutage(
			func() { w.file(rival, emergency, "e", w.outranking(0, inAlpha)) },
			func() { w.file(rival, emergency, "elsewhere", w.outranking(0, inBravo)) },
			func() { w.cancel(rival, emergency, "e") }))

		w.Weaken()
		w.Undo() // Every node replays the whole log.
		w.wait(5 * time.Second)
		steps, events := w.timeline(a)
		require.Equal(w, want, events)
		require.WithinDuration(w, raised, steps[3].At, time.Second)
	})
}

// eventsAfterABriefLag returns the events of a flight whose provider's only node applies an emergency and its end at once.
func (w world) eventsAfterABriefLag(emergenciesElsewhere int) []string {
	a, rival := w.Node("alpha-1"), w.Node("charlie-1")
	w.launch(a, w.plan(0, time.Hour, inAlpha))
	w.wait(10 * time.Second)
	a.Kill()
	for i := range emergenciesElsewhere {
		id := fmt.Sprint("elsewhere", i)
		w.file(rival, emergency, id, w.outranking(0, inBravo))
		w.cancel(rival, emergency, id)
	}
	w.file(rival, emergency, "e", w.outranking(0, inAlpha))
	w.wait(300 * time.Millisecond)
	w.cancel(rival, emergency, "e")
	a.Restart(w.T)
	w.wait(5 * time.Second)
	_, events := w.timeline(a)
	return events
}

func TestAFlagThatCameAndWentDuringABriefLagIsShown(t *testing.T) {
	inPool(t, options{}, func(w world) {
		require.Equal(w, []string{"filed", "activated", "flagged"}, w.eventsAfterABriefLag(0))
	})
}

func TestABriefFlagInABurstIsShown(t *testing.T) {
	inPool(t, options{}, func(w world) {
		require.Equal(w, []string{"filed", "activated", "flagged"}, w.eventsAfterABriefLag(25))
	})
}

// briefly returns the events of a flight whose provider's only node applies some changes at once.
func (w world) briefly(changes func(rival *node)) []string {
	a := w.Node("alpha-1")
	a.Kill()
	changes(w.Node("charlie-1"))
	a.Restart(w.T)
	w.wait(5 * time.Second)
	_, events := w.timeline(a)
	return events
}

func TestABriefHazardIsShown(t *testing.T) {
	inPool(t, options{}, func(w world) {
		w.launch(w.Node("alpha-1"), w.plan(0, time.Hour, inAlpha))
		w.launch(w.Node("charlie-1"), w.plan(0, time.Hour, inAlpha+0.005))
		w.wait(10 * time.Second)
		require.Equal(w, []string{"filed", "activated", "flagged"}, w.briefly(func(rival *node) {
			require.NoError(w, errorOf(rival.Declare(w.ctx(), operator, "f", index.Contingent, w.plan(0, 5*time.Minute, inAlpha))))
			w.wait(300 * time.Millisecond)
			require.NoError(w, errorOf(rival.End(w.ctx(), operator, "f", "")))
		}))
	})
}

func TestABriefFlagOfAFlightThatHasMovedSinceIsShown(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		a, sibling, rival := w.Node("alpha-1"), w.Node("alpha-2"), w.Node("charlie-1")
		idle := w.Node("bravo-2")
		idle.Kill()
		sibling.Reconfigure(t, func(c *provider.Config) { c.Steps = timeline.NoteSteps(idle.Index, "nobody") })
		f := w.file(a, operator, "f", w.request(inAlpha))
		w.wait(10 * time.Second)
		a.IndexLog.Lag(true)
		w.file(rival, emergency, "e", w.outranking(0, inAlpha))
		w.file(sibling, operator, "f", replacing(f, w.request(inBravo)))
		sibling.Kill() // It has had no time to save the flag.
		a.IndexLog.Lag(false)
		sibling.Restart(t)
		w.wait(10 * time.Second)
		_, events := w.timeline(a)
		require.Equal(w, []string{"filed", "flagged", "changed"}, events)
	})
}

func TestEachMoveOfACauseOverAFlightDuringAnOutageIsShown(t *testing.T) {
	inPool(t, options{}, func(w world) {
		rival := w.Node("charlie-1")
		w.launch(w.Node("alpha-1"), w.plan(0, time.Hour, inAlpha))
		e := w.file(rival, emergency, "e", w.outranking(0, inAlpha))
		w.wait(10 * time.Second)
		to := func(lng float64) func() {
			return func() { e = w.file(rival, emergency, "e", replacing(e, w.outranking(0, lng))) }
		}
		want := []string{"filed", "activated", "flagged", "flagged", "flagged"}
		require.Equal(w, want, w.eventsAfterAnOutage(to(inAlpha), to(inBravo), to(inAlpha), to(inAlpha), to(inBravo), to(inAlpha), to(inBravo)))

		w.Weaken()
		w.Undo() // Every node replays the whole log.
		w.wait(5 * time.Second)
		_, events := w.timeline(w.Node("alpha-1"))
		require.Equal(w, want, events)
	})
}

// The index shows a change a moment before it tells its observers. Steps that follow a lagging copy stand for that moment.
func TestATimelineWaitsForAStepThatIsBeingNoted(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		a, lagging := w.Node("alpha-1"), w.Node("bravo-2")
		w.Node("alpha-2").Kill()
		a.Reconfigure(t, func(c *provider.Config) { c.Steps = timeline.NoteSteps(lagging.Index, "alpha") })
		w.wait(5 * time.Second)
		lagging.IndexLog.Lag(true)
		w.launch(a, w.plan(0, time.Hour, inAlpha))
		time.AfterFunc(10*time.Millisecond, func() { lagging.IndexLog.Lag(false) })
		_, events := w.timeline(a)
		require.Equal(w, []string{"filed", "activated"}, events)
	})
}
