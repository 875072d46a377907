package provider_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider"
)

// flagsAfterABackupWithNoPool reports whether a restore into a successor flags a certified flight that the successor lacks.
// The backup's node has lost the pool, before or after it applied that flight.
func flagsAfterABackupWithNoPool(t *testing.T, applied bool) (flagged bool) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, away := w.Node("alpha-1"), w.Node("alpha-2")
		w.file(a, operator, "first", w.request(0.01))
		w.wait(time.Second)
		w.Weaken()
		w.Certify()
		away.IndexLog.Cut(!applied)
		last := w.file(a, operator, "last", w.request(0.02)).Entry
		w.wait(time.Second)
		away.IndexLog.Cut(true)
		saved := w.backUp(away)
		w.Undo()
		away.Kill()
		require.NoError(w, a.Index.Succeed(a.Index.Charter()))
		w.foundBook(a)
		away.Reconfigure(w, func(c *provider.Config) { c.ReplacesABook = true })
		w.restore(a, saved)
		require.Nil(w, a.Index.Get(last.ID))
		flagged = slices.Contains(w.undoneListed(a, false), "last")
	})
	return flagged
}

func TestKnownIssueABackupWithNoPoolLacksTheLastClearances(t *testing.T) {
	require.True(t, flagsAfterABackupWithNoPool(t, true))
	known.Issue(t, flagsAfterABackupWithNoPool(t, false), "a certified flight is gone, and is not flagged")
}
