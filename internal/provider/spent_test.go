package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
