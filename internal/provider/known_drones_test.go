package provider_test

// These tests show bugs that are still open. Each has an entry under "Known issues" in the README.

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestKnownIssueAnUndoneEndAtARivalIsNotFlagged(t *testing.T) {
	var flagged bool
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		f := w.launch(a, w.plan(0, time.Hour, inAlpha))
		w.Weaken()
		require.NoError(w, w.endAtRival(f))
		w.Undo()
		w.wait(time.Second)
		f = w.read(a, "f")
		require.Equal(w, index.Activated, f.Entry.State)
		flagged = f.Undone
	})
	known.Issue(t, flagged, "a flight that was answered as ended is activated again, with no flag")
}
