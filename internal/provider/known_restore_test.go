package provider_test

// This test shows a bug that is still open. It has an entry under "Known issues" in the README.

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider/backup"
	"github.com/airpact/airpact/internal/provider/providertest"
)

func TestKnownIssueARestoreThatIsCutAtItsEndLeavesADroneNoPass(t *testing.T) {
	silenced := false
	for writes, cut := 0, true; cut; writes++ {
		inPool(t, options{}, func(w world) {
			a := w.Node("alpha-1")
			_, f := w.leak(a)
			saved := w.backUp(a)
			w.foundBook(a)
			w.wait(time.Second)
			report := func() error {
				return errorOf(w.Node("bravo-1").ReportWithPass(w.ctx(), f.Entry.ID, f.Pass, at(inBravo)))
			}
			require.NoError(w, report())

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
			require.True(w, a.Backups.Closed())
			if err := report(); err != nil {
				w.fails(http.StatusUnauthorized, err)
				silenced = true
			}
		})
	}
	known.Issue(t, !silenced, "a drone's pass is refused, and the book that has its new one is closed")
}
