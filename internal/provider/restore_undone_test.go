package provider_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/index"
)

// A log that drops what it had certified stands for a successor, whose founders never heard of those changes.
func TestARestoreIntoASuccessorFlagsTheFlightsWhoseChangesItLacks(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.file(a, operator, "same", w.request(0.01))
		changed := w.file(a, operator, "changed", w.request(0.02))
		w.file(a, operator, "archived", w.request(0.03))
		w.file(a, operator, "cancelled", w.request(0.04))
		later := w.file(a, operator, "later", w.request(0.05))
		w.Weaken()
		w.Certify()
		w.cancel(a, operator, "archived")
		w.wait(5 * time.Second)
		require.True(w, w.file(a, operator, "changed", replacing(changed, w.request(0.06))).Certified)
		require.True(w, w.file(a, operator, "filed", w.request(0.07)).Certified)
		w.cancel(a, operator, "cancelled")
		saved := w.backUp(a)
		w.Undo()
		w.file(a, operator, "later", replacing(later, w.request(0.08)))
		w.foundBook(a)
		w.restore(a, saved)

		undone := []string{"archived", "cancelled", "changed", "filed"}
		require.Equal(w, undone, w.undoneListed(a, false))
		require.ElementsMatch(w, undone, w.undoneNews(a))
		w.wait(time.Minute)
		require.Equal(w, undone, w.undoneListed(a, true))
		require.Equal(w, "undone", w.fails(http.StatusConflict, errorOf(a.Activate(w.ctx(), operator, "changed", ""))).Code)
		lost := w.read(a, "filed")
		require.Equal(w, []any{index.Cancelled, w.request(0.07).Details}, []any{lost.Entry.State, lost.Details})
	})
}

func TestARestoreIntoASuccessorFlagsAChangedFlightThatIsForgottenThere(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		changed := w.file(a, operator, "changed", &provider.Request{Plan: w.plan(0, time.Minute, 0.01)})
		w.file(a, operator, "same", &provider.Request{Plan: w.plan(0, time.Minute, 0.02)})
		w.Weaken()
		w.Certify()
		require.True(w, w.file(a, operator, "changed", replacing(changed, w.request(0.03))).Certified)
		saved := w.backUp(a)
		w.Undo()
		require.NoError(w, a.Index.Succeed(a.Index.Charter()))
		w.wait(2 * time.Minute)
		require.Nil(w, a.Index.Get(changed.Entry.ID))
		w.foundBook(a)
		w.restore(a, saved)
		for range 2 {
			require.Equal(w, []string{"changed"}, w.undoneListed(a, false))
			require.Equal(w, []string{"changed"}, w.undoneNews(a))
			read := w.read(a, "changed")
			require.Equal(w, []any{index.Ended, true}, []any{read.Entry.State, read.Undone})
			w.wait(time.Minute)
		}
	})
}
