package timeline_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/timeline"
)

// skipAFlag has alpha-1 miss a flag. Steps that begin after its cause has gone stand for a node that has caught up from a snapshot.
func (w world) skipAFlag() *node {
	a, rival := w.Node("alpha-1"), w.Node("charlie-1")
	require.NoError(w, a.Book.PassGate(w.ctx(), 5))
	w.launch(a, w.plan(0, time.Hour, inAlpha))
	w.wait(10 * time.Second)
	a.Kill()
	w.file(rival, emergency, "e", w.outranking(0, inAlpha))
	w.wait(10 * time.Second)
	w.cancel(rival, emergency, "e")
	a.Reconfigure(w.T, func(c *provider.Config) { c.Steps = timeline.NoteSteps(rival.Index, "alpha") })
	w.wait(15 * time.Second)
	return a
}

func TestAFlagThatEveryNodeSkipsByASnapshotIsUnrecorded(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.skipAFlag()
		_, events := w.timeline(a)
		require.Equal(w, []string{"filed", "activated", "unrecorded"}, events)

		require.NoError(w, errorOf(a.End(w.ctx(), operator, "f", "")))
		_, events = w.timeline(a)
		require.Equal(w, []string{"filed", "activated", "unrecorded", "ended"}, events)

		w.file(a, operator, "later", w.request(inAlpha))
		later, err := a.Timelines.Timeline(w.ctx(), operator, "later", "")
		require.NoError(w, err)
		require.Len(w, later.Steps, 1)
	})
}

func TestWhatASiblingHasSeenIsNotUnrecorded(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		_, events := w.timeline(w.skipAFlag())
		require.Equal(w, []string{"filed", "activated", "flagged"}, events)
	})
}

func TestARestartThatSkipsNothingLeavesNothingUnrecorded(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		require.NoError(w, a.Book.PassGate(w.ctx(), 5))
		w.launch(a, w.plan(0, time.Hour, inAlpha))
		w.file(w.Node("bravo-1"), operator, "elsewhere", w.request(inBravo))
		w.wait(2 * time.Second)
		a.Reconfigure(t, func(c *provider.Config) { c.Steps = timeline.NoteSteps(a.Index, "alpha") })
		_, events := w.timeline(a)
		require.Equal(w, []string{"filed", "activated"}, events)
	})
}

func TestKnownIssueOneNodesSnapshotSaysUnrecordedForAWhile(t *testing.T) {
	var events []string
	inPool(t, twoNodes, func(w world) {
		a := w.Node("alpha-1")
		require.NoError(w, a.Book.PassGate(w.ctx(), 5))
		w.launch(a, w.plan(0, time.Hour, inAlpha))
		w.wait(10 * time.Second)
		w.Weaken()
		w.file(w.Node("bravo-1"), operator, "elsewhere", w.request(inBravo))
		a.Kill()
		a.Reconfigure(t, func(c *provider.Config) { c.Steps = timeline.NoteSteps(a.Index, "alpha") })
		w.wait(15 * time.Second)
		_, events = w.timeline(a)

		w.Certify()
		w.wait(15 * time.Second)
		_, later := w.timeline(a)
		require.Equal(w, []string{"filed", "activated"}, later)
	})
	known.Issue(t, !slices.Contains(events, "unrecorded"), "the timeline has %v, although a sibling saw every change", events)
}
