package provider_test

// These tests show bugs that are still open. Each has a row in the manual.

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/undone"
	"github.com/airpact/airpact/internal/rules/charter"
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

func TestKnownIssueARestoreGuessesHowAForgottenFlightClosed(t *testing.T) {
	var state index.State
	inPool(t, options{Charter: func(c *charter.Charter) { c.SetInForce(4) }}, func(w world) {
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

// A log that drops what it had certified stands for a successor.
func TestKnownIssueASuccessorFromBeforeTheGateLosesARawEntryUnflagged(t *testing.T) {
	var flagged bool
	inPool(t, options{Charter: func(c *charter.Charter) { c.SetInForce(4) }}, func(w world) {
		a, id := w.Node("alpha-1"), index.ID{1}
		w.Weaken()
		w.Certify()
		_, _, err := a.Commit(w.ctx(), admin, id, w.here(0.01))
		require.NoError(w, err)
		saved := w.backUp(a)
		w.Undo()
		require.NoError(w, a.Index.Succeed(a.Index.Charter()))
		w.foundBook(a)
		w.restore(a, saved)
		require.Nil(w, a.Index.Get(id))
		flagged, err = a.Undone.Lineage().RawAnswers().Undone(w.ctx(), undone.Subject{Entry: id})
		require.NoError(w, err)
	})
	known.Issue(t, flagged, "a certified reservation is gone, and does not read as undone")
}

func TestKnownIssueASecondRestoreFlagsARawEntryAgain(t *testing.T) {
	var flagged bool
	inPool(t, options{}, func(w world) {
		a, entry := w.Node("alpha-1"), undone.Subject{Entry: index.ID{1}}
		put := func() {
			_, _, err := a.Commit(w.ctx(), admin, entry.Entry, w.here(0.01))
			require.NoError(w, err)
		}
		w.Weaken()
		w.Certify()
		put()
		saved := w.restoreIntoASuccessor(a)
		require.True(w, w.readsUndone(a, entry))
		require.NoError(w, a.Book.PassGate(w.ctx(), 5))
		put()
		removed, err := a.Remove(w.ctx(), admin, entry.Entry, "")
		require.NoError(w, err)
		require.NoError(w, a.Undone.Lineage().RawAnswers().Tell(w.ctx(), undone.AnswerOf(removed), true))
		require.False(w, w.readsUndone(a, entry))
		w.foundBook(a)
		w.restore(a, saved)
		flagged = w.readsUndone(a, entry)
	})
	known.Issue(t, !flagged, "a reservation that was put again and then removed reads as undone")
}

func TestKnownIssueARestoreGuessesWhetherACustodianDeclaredAgain(t *testing.T) {
	var flagged bool
	inPool(t, options{}, func(w world) {
		b := w.Node("bravo-1")
		id := w.launch(w.Node("alpha-1"), w.plan(0, time.Hour, inBravo)).Entry.ID
		w.wait(time.Second)
		w.Weaken()
		w.declareAsCustodian(b, id, inBravo)
		w.Undo()
		require.True(w, w.listedUndone(b))
		saved := w.backUp(b)
		w.declareAsCustodian(b, id, inBravo)
		require.False(w, w.listedUndone(b))
		w.loseBook(b, "")
		w.restore(b, saved)
		flagged = w.listedUndone(b)
	})
	known.Issue(t, !flagged, "a declaration that was made again, at the cursor of the lost one, reads as undone")
}
