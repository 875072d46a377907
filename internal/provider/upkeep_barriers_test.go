package provider_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/providertest"
)

func TestASweepDeletesNothingByAnIndexThatCannotProveItselfFresh(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		sweeper := w.Node("alpha-1")
		w.file(w.Node("bravo-1"), operator, "blocker", w.request(0.01))
		w.until(5 * time.Second)
		w.refused(409, sweeper, operator, "f", w.request(0.01))
		w.until(19 * time.Second) // The sweep at 20 s is the first to find that draft dead.
		require.Equal(w, 1, w.records(sweeper, drafts))
		sweeper.IndexLog.Depose(true)
		w.until(25 * time.Second)
		require.Equal(w, 1, w.records(sweeper, drafts))
		sweeper.IndexLog.Depose(false)
		w.until(35 * time.Second)
		require.Zero(w, w.records(sweeper, drafts))
	})
}

func TestABookThatIsOnlyBehindIsNotTakenForOneThatLostRecords(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a, old := w.Node("alpha-1"), w.Node("alpha-2")
		w.file(a, operator, "f", w.request(0.01))
		old.BookLog.Depose(true)
		w.cancel(a, operator, "f")
		w.until(5 * time.Second)
		require.Positive(w, old.Index.Forgotten("alpha"))
		var proposed atomic.Int32
		old.BookLog.Intercept(func(txn []byte) providertest.Fate {
			if bytes.Contains(txn, []byte("f1m")) {
				proposed.Add(1)
			}
			return providertest.Hold
		})
		w.until(9 * time.Second)
		require.Zero(w, proposed.Load(), "it tried to move the archive's watermark")
	})
}
