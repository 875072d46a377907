package shipping_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/admin/drill"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestADrillCountsWhatABackupHoldsAndRefusesOneThatWouldNotRestore(t *testing.T) {
	inWorld(t, func(w *world) {
		w.ship(w.a)
		w.file()
		require.NoError(w, w.a.Book.Do(w.ctx(), book.Txn{DeleteRanges: []book.Range{book.Prefix("f1d")}}))
		w.work(5 * time.Second)
		w.reserve(index.ID{1})
		for _, revoke := range []bool{false, true} {
			issued, err := w.a.Issue(w.ctx(), admin, access.Credential{Operator: "acme"})
			if require.NoError(w, err); revoke {
				require.NoError(w, w.a.Revoke(w.ctx(), admin, issued.ID))
			}
		}
		g, owner, key := w.requireCurrent(), w.a.Backups.Owner(), []byte(nil)
		w.b.Reconfigure(w, func(c *provider.Config) { key = c.Secret })
		c, err := drill.Prove(bytes.NewReader(g.file), owner, key)
		require.NoError(w, err)
		open, unnamed := c.Open()
		require.Equal(w, []int{3, 1, 3, 1, 1}, []int{open, unnamed, c.Closed, c.Raws(), c.Credentials})
		require.WithinDuration(w, g.Reach(), c.Reach(), time.Millisecond)

		_, err = drill.Prove(bytes.NewReader(g.file[:len(g.file)-1]), owner, key)
		require.ErrorIs(w, err, book.ErrBadBackup)
		_, err = drill.Prove(bytes.NewReader(g.file), "test/bravo", key)
		require.ErrorIs(w, err, book.ErrOtherOwner)
		_, err = drill.Prove(bytes.NewReader(g.file), owner, make([]byte, 32))
		require.ErrorContains(w, err, "another secret")
	})
}
