package provider_test

// These tests show bugs that are still open. Each has an entry under "Known issues" in the README.

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/backup"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestKnownIssueARevocationIsLostWithTheBookAndEveryFolder(t *testing.T) {
	var refused bool
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.keepRevocations(a, w.TempDir())
		leaked, err := a.Issue(w.ctx(), admin, access.Credential{Operator: "acme"})
		require.NoError(w, err)
		saved := w.backUp(a)
		require.NoError(w, a.Revoke(w.ctx(), admin, leaked.ID))
		w.foundBook(a)
		w.keepRevocations(a, w.TempDir())
		w.restore(a, saved)
		refused = a.Confirm(w.ctx(), admin, leaked.ID) != nil
	})
	known.Issue(t, refused, "a credential that was revoked since the backup is confirmed")
}

func TestKnownIssueARestoreGuessesHowAFlightClosed(t *testing.T) {
	var state index.State
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.file(a, operator, "f", w.request(inAlpha))
		saved := w.backUp(a)
		require.NoError(w, errorOf(a.Activate(w.ctx(), operator, "f", "")))
		require.NoError(w, errorOf(a.End(w.ctx(), operator, "f", "")))
		w.loseBook(a, "")
		w.restore(a, saved)
		state = w.read(a, "f").Entry.State
	})
	known.Issue(t, state == index.Ended, "a flight that flew and ended reads as cancelled")
}

// An open book that has lost records stands for one that --accept-loss has cut, or that was opened with no backup.
func TestKnownIssueABookInUseCannotGetLostDetailsFromABackup(t *testing.T) {
	var mended bool
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.file(a, operator, "f", w.request(inAlpha))
		saved := w.backUp(a)
		w.cutBook(a)
		require.NoError(w, a.Backups.Use(w.ctx()))
		w.file(a, operator, "since", w.request(inCharlie))
		if _, err := w.tryRestore(a, saved); err != nil {
			require.ErrorIs(w, err, backup.ErrInUse)
		}
		mended = !w.read(a, "f").DetailsMissing
	})
	known.Issue(t, mended, "a flight's details stay lost, although a backup has them")
}
