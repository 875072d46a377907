package provider_test

// These tests show bugs that are still open. Each has an entry under "Known issues" in the README.

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestKnownIssueAForgottenAlarmIsRaisedAgain(t *testing.T) {
	var state index.State
	inPool(t, options{}, func(w world) {
		n := w.Node("alpha-1")
		id := w.launch(n, w.plan(0, time.Hour, inAlpha)).Entry.ID
		declare := func(call string, repeats uint64, state index.State) error {
			return errorOf(n.Declare(w.try(n, call, repeats), operator, "f", state, nil))
		}
		first := n.Index.Seq()
		require.NoError(w, declare("alarm", 0, index.Contingent))
		require.NoError(w, declare("a colleague's recovery", 0, index.Activated))
		require.NoError(w, declare("alarm", first, index.Contingent))
		require.Equal(w, index.Activated, n.Index.Get(id).State, "the node still remembers the call")

		for range 2 {
			w.wait(61 * time.Second)
			require.NoError(w, n.PutTerms(w.try(n, "another", 0), admin, nil))
		}
		require.Equal(w, index.Activated, n.Index.Get(id).State)
		_ = declare("alarm", first, index.Contingent)
		state = n.Index.Get(id).State
	})
	known.Issue(t, state == index.Activated, "the repeat of a named alarm made a flight that had recovered %v", state)
}
