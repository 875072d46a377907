package provider_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/book"
)

func TestRestoredFlightsOutlastTheSweepAndExpireWithTheRest(t *testing.T) {
	inPool(t, options{Retention: 5 * time.Minute}, func(w world) {
		a := w.Node("alpha-1")
		w.file(a, operator, "cancelled", w.request(inAlpha))
		changed := w.file(a, operator, "changed", w.request(inBravo))
		var backup bytes.Buffer
		require.NoError(w, a.Backups.Save(w.ctx(), "test", &backup))
		w.cancel(a, operator, "cancelled")
		w.file(a, operator, "changed", replacing(changed, w.request(inCharlie)))
		w.wait(5 * time.Second)
		require.NoError(w, a.Book.Do(w.ctx(), book.Txn{DeleteRanges: []book.Range{{}}}))
		require.NoError(w, a.CheckSettings(w.ctx()))
		w.restore(a, backup.Bytes())

		w.wait(time.Minute)
		require.Equal(w, w.request(inAlpha).Details, w.read(a, "cancelled").Details)
		live, _, err := a.Flights(w.ctx(), operator, provider.Listing{Live: true})
		require.NoError(w, err)
		require.Len(w, live, 1)
		require.Equal(w, []any{"changed", true}, []any{live[0].ID, live[0].DetailsMissing})

		w.cancel(a, operator, "changed")
		w.wait(6 * time.Minute)
		require.Equal(w, 1, w.records(a, "f1"), "only the archive's mark is left")
	})
}

func TestOneNodesShortRetentionDeletesNothing(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		a := w.Node("alpha-1")
		a.Reconfigure(w, func(c *provider.Config) { c.Retention = time.Second })
		w.file(a, operator, "f", w.request(inAlpha))
		w.cancel(a, operator, "f")
		w.wait(time.Minute)
		w.read(a, "f")
	})
}

func TestARestoreSaysHowManyFlightsItLeavesOutForTheirAge(t *testing.T) {
	inPool(t, options{Retention: 5 * time.Minute}, func(w world) {
		a := w.Node("alpha-1")
		w.file(a, operator, "f", w.request(inAlpha))
		w.cancel(a, operator, "f")
		w.wait(time.Minute)
		backup := w.backUp(a)
		require.Zero(w, w.restore(a, backup).Expired)
		w.wait(6 * time.Minute)
		w.foundBook(a)
		require.Equal(w, 1, w.restore(a, backup).Expired)
	})
}
