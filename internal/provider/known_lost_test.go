package provider_test

// These tests show open bugs that take a book that is down or lost. Each has an entry under "Known issues" in the README.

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
