package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestAFlightWhoseRecordWasLostIsGoneToADryRunAndAnEnd(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		f := w.launch(a, w.plan(0, time.Hour, 0.01))
		require.NoError(w, errorOf(a.Report(w.ctx(), operator, "f", at(0.01))))
		w.cancel(a, operator, "f")
		w.loseBook(a, "")
		w.refused(410, a, operator, "f", w.request(inBravo))
		w.fails(410, errorOf(a.Check(w.ctx(), operator, "f", w.request(inBravo))))
		w.fails(410, errorOf(a.Activate(w.ctx(), operator, "f", "")))
		require.True(w, w.hazardHolds(a, f, 0.01))
		w.fails(410, errorOf(a.End(w.ctx(), operator, "f", "")))
		require.Empty(w, a.Index.Hazards(f.Entry.ID))
		w.fails(404, errorOf(a.End(w.ctx(), operator, "never-filed", "")))
	})
}

// A copy of a provider's only node has a whole book of its own. It archives the closing there, and then sends this command.
func TestKnownIssueALiveCopyOfALoneNodeTakesAwayClosedFlights(t *testing.T) {
	inPool(t, options{Nodes: 1}, func(w world) {
		a := w.Node("alpha-1")
		w.file(a, operator, "f", w.request(inAlpha))
		closed := w.cancel(a, operator, "f")
		forgetting, err := a.IndexLog.Submit(index.Encode(&index.Forget{Through: closed.Entry.Cursor}), replica.Ordinary)
		require.NoError(w, err)
		require.NoError(w, errorOf(forgetting.Wait(w.ctx())))
		w.wait(5 * time.Second)
		w.refused(410, a, operator, "f", w.request(inAlpha))
		_, err = a.Flight(w.ctx(), operator, "f")
		if err != nil {
			w.fails(404, err)
			require.ErrorContains(w, err, "has lost its record")
		}
		known.Issue(w, err == nil, "a flight whose cancellation was confirmed cannot be read: %v", err)
	})
}
