package timeline_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/book"
)

func TestABackupKeepsTheFirstDateOfAFlagThatIsFoundAgain(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.launch(a, w.plan(0, time.Hour, inAlpha))
		w.wait(10 * time.Second)
		w.file(w.Node("charlie-1"), emergency, "e", w.outranking(0, inAlpha))
		w.wait(30 * time.Second)
		before, events := w.timeline(a)
		require.Equal(w, []string{"filed", "activated", "flagged"}, events)

		var snapshot, saved bytes.Buffer
		write, release := a.Index.Snapshot()
		defer release()
		require.NoError(w, write(&snapshot))
		a.Kill()
		require.NoError(w, a.Index.Restore(&snapshot, a.Index.Hash()))
		a.Restart(t)
		w.timeline(a) // The node finds the flag again, and a snapshot does not say since when.
		require.NoError(w, a.Backups.Save(w.ctx(), "test", &saved))
		w.wait(5 * time.Second)
		require.NoError(w, a.Book.Do(w.ctx(), book.Txn{DeleteRanges: []book.Range{{}}}))
		require.NoError(w, a.CheckSettings(w.ctx()))
		require.NoError(w, errorOf(a.Backups.RestoreFile(w.ctx(), "test", &saved)))
		after, _ := w.timeline(a)
		require.Equal(w, before[2], after[2])
	})
}
