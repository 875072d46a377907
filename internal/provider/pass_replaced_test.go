package provider_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/backup"
	"github.com/airpact/airpact/internal/provider/providertest"
)

func TestADroneKeepsItsPlaceWhereverARestoreIsCut(t *testing.T) {
	replaced := false
	const astray = inBravo + 0.009
	for writes, cut := 0, true; cut; writes++ {
		inPool(t, options{}, func(w world) {
			a := w.Node("alpha-1")
			_, f := w.leak(a)
			saved := w.backUp(a)
			w.foundBook(a)
			w.wait(time.Second)
			report := func(lng float64) error {
				return errorOf(w.Node("bravo-1").Reports.ReportWithPass(w.ctx(), f.Entry.ID, f.Pass, at(lng)))
			}
			require.NoError(w, report(inBravo))

			left := writes
			a.BookLog.Intercept(func([]byte) providertest.Fate {
				if left--; left < 0 {
					return providertest.Shed
				}
				return providertest.Deliver
			})
			_, err := w.tryRestore(a, saved)
			a.BookLog.Intercept(nil)
			if cut = err != nil; !cut {
				return
			}
			require.ErrorIs(w, err, backup.ErrCutShort)
			w.wait(time.Second)
			if err := report(astray); err != nil {
				w.fails(http.StatusUnauthorized, err)
				require.False(w, a.Backups.Closed(), "the old pass is refused, and nobody could read the new one")
				replaced = true
			}
			w.refused(http.StatusConflict, w.Node("charlie-1"), operator, "rival", w.request(astray))
		})
	}
	require.True(t, replaced, "no restore was cut after its passes")
}
