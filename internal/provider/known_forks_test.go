package provider_test

// These tests show bugs that are still open. Each has a row in the manual.

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/rules/index"
)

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

func TestKnownIssueAForkHidesATakeOffAfterALandingOnItsOtherSide(t *testing.T) {
	var flagged []string
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.launch(a, w.plan(0, time.Minute, inAlpha))
		w.report(a, at(inAlpha))
		w.Weaken()
		w.wait(10 * time.Second)
		landed := at(inAlpha)
		landed.OnGround, landed.Parked = true, true
		w.report(a, landed)
		back := w.Branch()
		w.Weaken()
		w.wait(10 * time.Second)
		w.report(a, at(inAlpha))
		back()
		flagged = w.undoneNews(a)
		w.wait(3 * time.Minute)
		require.Equal(t, index.Ended, w.read(a, "f").Entry.State)
		require.Zero(t, w.read(a, "f").Entry.LastAlarm(), "the branch that won has the drone on the ground")
	})
	known.Issue(t, len(flagged) > 0, "a report from the air was undone, and its flight was not flagged")
}
