package timeline_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

func (w world) timeline(n *node) (steps []client.Step, events []string) {
	w.Helper()
	for page := (&client.Timeline{}); page.Steps == nil || page.Next != ""; {
		var err error
		page, err = n.Timeline(w.ctx(), operator, "f", page.Next)
		require.NoError(w, err)
		steps = append(steps, page.Steps...)
	}
	for _, s := range steps {
		events = append(events, s.Event)
	}
	return steps, events
}

func TestATimelineHasEveryStepAndOutlivesItsNodes(t *testing.T) {
	inPool(t, options{Nodes: 2, Retention: time.Minute}, func(w world) {
		a, sibling := w.Node("alpha-1"), w.Node("alpha-2")
		f := w.file(a, operator, "f", &provider.Request{Plan: w.plan(time.Hour, leg, inAlpha)})
		w.file(sibling, operator, "f", replacing(f, &provider.Request{Plan: w.plan(0, leg, inAlpha, inBravo, inBravo)}))
		_, err := a.Activate(w.ctx(), operator, "f", "")
		require.NoError(t, err)
		_, events := w.timeline(sibling)
		require.Equal(t, []string{"filed", "changed", "activated"}, events, "before the book has them")

		w.until(leg + time.Second)
		over := w.file(w.Node("charlie-1"), emergency, "e", &provider.Request{Plan: w.plan(2*leg, leg, inBravo), Priority: 5})
		w.wait(time.Second)
		a.Kill()
		a.Restart(t)
		w.wait(time.Second)
		_, err = a.End(w.ctx(), operator, "f", "")
		require.NoError(t, err)
		w.wait(5 * time.Second)

		require.Equal(t, 6, w.records(sibling, "f1s"))
		steps, events := w.timeline(sibling)
		require.Equal(t, []string{"filed", "changed", "activated", "handoff", "flagged", "ended"}, events)
		require.Equal(t, f.Entry.Token.String(), steps[0].Token)
		require.Len(t, steps[0].Volumes, 1)
		require.Len(t, steps[1].Volumes, 3)
		require.Equal(t, "bravo", steps[3].Custodian)
		require.WithinDuration(t, w.start.Add(leg), steps[3].At, time.Second)
		require.Equal(t, over.Entry.ID.String(), steps[4].Flag.Reservation)

		w.fails(404, errorOf(a.Timeline(w.ctx(), emergency, "f", "")))
		w.fails(404, errorOf(w.Node("bravo-1").ReservationTimeline(w.ctx(), f.Entry.ID, "")))
		w.wait(2 * time.Minute)
		require.Zero(t, w.records(sibling, "f1s"))
	})
}

func TestALongTimelineComesInPagesAndShowsItsGaps(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		f := w.file(a, operator, "f", w.request(inAlpha))
		change := func(i int) {
			f = w.file(a, operator, "f", replacing(f, &provider.Request{Plan: w.plan(time.Duration(i)*time.Second, time.Hour, inAlpha)}))
		}
		for i := range records.PageSize + 10 {
			change(i + 1)
		}
		w.wait(time.Second)
		change(-1)
		a.Steps.Reset(index.Position{}) // As when a snapshot passes over that change.
		change(-2)
		_, events := w.timeline(a)
		require.Len(t, events, records.PageSize+13)
		require.Equal(t, []string{"changed", "unrecorded", "changed"}, events[len(events)-3:])
		require.NotContains(t, events[:len(events)-2], "unrecorded")
	})
}

func TestATimelineShowsThatStepsWereUndoneAndLeavesThemOut(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.file(a, operator, "f", w.request(inAlpha))
		w.Weaken()
		undone, err := a.Activate(w.ctx(), operator, "f", "")
		require.NoError(t, err)
		w.wait(2 * time.Minute)
		w.Undo()
		w.wait(time.Second)
		steps, events := w.timeline(a)
		require.Equal(t, []string{"filed", "flagged"}, events)
		require.Equal(t, "undone", steps[1].Flag.Reason)

		w.Weaken()
		require.Equal(t, undone.Entry.Cursor, w.cancel(a, operator, "f").Entry.Cursor)
		w.wait(5 * time.Second)
		_, events = w.timeline(a)
		require.Equal(t, []string{"filed", "flagged", "cancelled"}, events)
	})
}

func TestATimelineKeepsTheStepsOfALongBareMajority(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.Weaken()
		w.file(a, operator, "f", w.request(inAlpha))
		_, err := a.Activate(w.ctx(), operator, "f", "")
		require.NoError(t, err)
		w.wait(5 * time.Second)
		a.Steps.Reset(index.Position{}) // As when every node restarts from a snapshot.
		_, events := w.timeline(a)
		require.Equal(t, []string{"filed", "activated"}, events)

		w.Certify()
		_, err = a.End(w.ctx(), operator, "f", "")
		require.NoError(t, err)
		w.wait(5 * time.Second)
		_, events = w.timeline(a)
		require.Equal(t, []string{"filed", "activated", "ended"}, events)
	})
}

// An administrator's repair of a fork can undo even a certified step.
func TestATimelineLeavesOutStepsThatWereUndone(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		e := w.file(a, operator, "f", w.request(inAlpha)).Entry
		w.wait(time.Second)
		undone := records.Step{Step: client.Step{Event: "cancelled"}, Flight: e.ID, After: e.Cursor, Cursor: e.Cursor + 1}
		require.NoError(t, a.Book.Do(w.ctx(), book.Txn{Puts: []book.Put{undone.Put()}}))
		_, events := w.timeline(a)
		require.Equal(t, []string{"filed"}, events)

		// The flight's real next step has the same cursor.
		activated, err := a.Activate(w.ctx(), operator, "f", "")
		require.NoError(t, err)
		require.Equal(t, undone.Cursor, activated.Entry.Cursor)
		for range 2 {
			_, events = w.timeline(a)
			require.Equal(t, []string{"filed", "activated"}, events)
			w.wait(time.Second)
		}
	})
}

func TestStepsThatTheBooksLeaderMissedOutliveItsSiblings(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		leader, sibling := w.Node("alpha-1"), w.Node("alpha-2")
		require.True(t, leader.Book.IsLeader())
		w.file(sibling, operator, "f", w.request(inAlpha))
		leader.Steps.Reset(index.Position{}) // As when a snapshot passes over that change.
		w.wait(10 * time.Second)
		sibling.Kill()
		_, events := w.timeline(leader)
		require.Equal(t, []string{"filed"}, events)
	})
}
