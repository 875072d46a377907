package provider_test

// These tests show bugs that are still open. Each has an entry under "Known issues" in the README.

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestKnownIssueARefusedFilingThatAForkPutsInForceLacksItsDetails(t *testing.T) {
	var details []byte
	inPool(t, options{}, func(w world) {
		a, filing := w.Node("alpha-1"), w.request(0.02)
		w.wait(time.Second)
		a.IndexLog.Intercept(on(always[*index.Commit](providertest.Hold)))
		ctx, giveUp := context.WithTimeout(w.ctx(), 100*time.Millisecond)
		defer giveUp()
		w.fails(504, errorOf2(a.File(ctx, operator, "f", filing)))
		w.Weaken()
		a.IndexLog.Intercept(nil)
		a.IndexLog.Lag(true) // It never sees the branch on which the filing lands.
		a.Kill()
		a.IndexLog.Release()

		back := w.Branch()
		w.Weaken()
		a.IndexLog.Lag(false)
		a.Restart(w.T)
		w.file(w.Node("bravo-1"), operator, "first-come", w.request(0.02))
		w.refused(409, a, operator, "f", filing)
		w.wait(time.Minute)
		back()
		w.wait(time.Minute)
		f := w.read(a, "f")
		require.False(w, f.Entry.State.Closed())
		details = f.Details
	})
	known.Issue(t, len(details) > 0, "a flight is in force without the details that it was filed with")
}

// lookalike is another branch of a log, whose hashes differ from the log's in all but their last 16 bits.
type lookalike struct{ attempts.Branches }

func (l lookalike) Branch(seq uint64) (uint64, bool) {
	hash, isKnown := l.Branches.Branch(seq)
	return hash ^ 0xffff_ffff_ffff_0000, isKnown
}

func TestKnownIssueABasisFromAnotherBranchCanPassByChance(t *testing.T) {
	var err error
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.file(a, operator, "f", w.request(0.01))
		w.wait(time.Second)
		var origin attempts.Origin
		origin.State(attempts.BasisAt(lookalike{a.IndexLog}, a.Index.Seq()), a.Index, a.IndexLog)
		_, _, err = a.File(attempts.WithOrigin(w.Context(), origin), operator, "f", &provider.Request{Plan: w.request(0.03).Plan, IfMatch: "*"})
	})
	known.Issue(t, err != nil, "a change with another branch's basis replaced a flight")
}

func TestKnownIssueADeclarationThatStandsIsFlaggedAfterASnapshot(t *testing.T) {
	flagged := false
	inPool(t, options{}, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("bravo-1")
		id := w.launch(a, w.plan(0, time.Hour, inBravo)).Entry.ID
		w.wait(time.Second)
		w.Weaken()
		require.NoError(w, errorOf(a.Declare(w.ctx(), operator, "f", index.Nonconforming, nil)))
		a.Kill()
		w.declareAsCustodian(b, id, inBravo)
		w.ForgetBranches()
		a.Restart(w.T)
		w.wait(3 * time.Second)
		flagged = w.read(a, "f").Undone
	})
	known.Issue(t, !flagged, "a flight is flagged undone, although nothing was undone")
}
