package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/backup"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestARestoreKnowsHowEachFlightClosed(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, brief := w.Node("alpha-1"), w.request(inBravo)
		brief.Plan = w.plan(0, time.Minute, inBravo)
		w.file(a, operator, "ended", w.request(inAlpha))
		w.file(a, operator, "cancelled", brief)
		saved := w.backUp(a)
		require.NoError(w, errorOf(a.Activate(w.ctx(), operator, "ended", "")))
		require.NoError(w, errorOf(a.End(w.ctx(), operator, "ended", "")))
		w.cancel(a, operator, "cancelled")
		w.wait(2 * time.Minute)
		w.loseBook(a, "")
		w.restore(a, saved)
		require.Equal(w, index.Ended, w.read(a, "ended").Entry.State)
		require.Equal(w, index.Cancelled, w.read(a, "cancelled").Entry.State)
	})
}

// An open book that has lost records stands for one that --accept-loss has cut, or that was opened with no backup.
func TestABookInUseTakesOnlyItsLostDetailsFromABackup(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, other := w.Node("alpha-1"), w.request(0.03)
		other.Details = []byte(`{"cargo":"other"}`)
		w.file(a, operator, "live", w.request(0.01))
		w.file(a, operator, "closed", w.request(0.02))
		changed := w.file(a, operator, "changed", w.request(0.03))
		saved := w.backUp(a)
		w.file(a, operator, "changed", replacing(changed, other))
		w.cutBook(a)
		require.NoError(w, a.Backups.Use(w.ctx()))
		w.file(a, operator, "since", w.request(0.04))
		w.cancel(a, operator, "closed")
		w.wait(time.Minute)

		_, err := w.tryRestore(a, saved)
		require.ErrorIs(w, err, backup.ErrInUse)
		for range 2 { // The second time is after a sweep.
			for name, lng := range map[string]float64{"live": 0.01, "closed": 0.02, "since": 0.04} {
				require.Equal(w, w.request(lng).Details, w.read(a, name).Details, name)
			}
			require.True(w, w.read(a, "changed").DetailsMissing, "the backup's are out of date")
			w.wait(time.Minute)
		}
		require.ErrorContains(w, err, "details it took from the backup: 2")
		require.Equal(w, backup.ErrInUse, errorOf(w.tryRestore(a, saved)))
	})
}

func TestABackupHasTheStepsThatItsBookHasYetToGet(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.file(a, operator, "f", w.request(inAlpha))
		saved := w.backUp(a)
		w.loseBook(a, "")
		w.restore(a, saved)
		timeline, err := a.Timeline(w.ctx(), operator, "f", "")
		require.NoError(w, err)
		require.Equal(w, "filed", timeline.Steps[0].Event)
		require.NotEmpty(w, timeline.Steps[0].Volumes)
	})
}
