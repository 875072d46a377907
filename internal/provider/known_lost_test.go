package provider_test

// These tests show open bugs that take a fork, or a book that is down or lost. Each has an entry under "Known issues" in the README.

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestKnownIssueAnEarlierRemovalAnswersForAnIDThatWasReusedWhileTheBookWasDown(t *testing.T) {
	var answer *index.Entry
	inPool(t, options{}, func(w world) {
		a, id := w.Node("alpha-1"), index.ID{1}
		commit := func(lng float64) {
			_, _, err := a.Commit(w.ctx(), admin, id, &provider.Request{Plan: w.plan(0, time.Minute, lng)})
			require.NoError(w, err)
		}
		commit(0.01)
		require.NoError(w, errorOf(a.Remove(w.ctx(), admin, id, "")))
		a.BookLog.Cut(true)
		commit(0.02)
		a.BookLog.Cut(false)
		w.wait(3 * time.Minute)
		var err error
		if answer, err = a.Remove(w.ctx(), admin, id, ""); err != nil {
			w.fails(404, err)
		}
	})
	known.Issue(t, answer == nil, "the removal of a reservation that had expired was answered with an earlier one that had its id")
}

func TestKnownIssueACustodiansUndoneDeclarationHasNoFlag(t *testing.T) {
	flagged := false
	inPool(t, options{}, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("bravo-1")
		f := w.launch(a, w.plan(0, time.Hour, inBravo))
		w.wait(time.Second)
		w.Weaken()
		require.NoError(w, errorOf(b.DeclareInCustody(w.ctx(), provider.Caller{Custody: true}, f.Entry.ID, index.Nonconforming, w.plan(0, time.Minute, inBravo+0.005))))
		w.wait(time.Second)
		require.Equal(w, index.Nonconforming, a.Index.Get(f.Entry.ID).State) // If its operator read the flight now, it would get its flag.
		w.Undo()
		w.wait(5 * time.Second)
		f = w.read(a, "f")
		require.Equal(w, index.Activated, f.Entry.State)
		flagged = f.Undone
	})
	known.Issue(t, flagged, "a declaration that was answered `majority` is gone, and the flight is not flagged `undone`")
}
