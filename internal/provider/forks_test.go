package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestAFlightThatThePoolKeptLosesItsFlag(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.Weaken()
		w.file(a, operator, "f", w.request(inAlpha))
		back := w.Branch()
		require.Equal(t, []string{"f"}, w.undoneNews(a))
		back()
		require.Empty(t, w.undoneNews(a))
		require.False(t, w.read(a, "f").Undone)
		require.NoError(t, errorOf(a.Activate(w.ctx(), operator, "f", "")))
		_, err := a.End(w.ctx(), operator, "f", "")
		require.NoError(t, err)
		w.wait(5 * time.Minute)
		require.Equal(t, index.Ended, w.read(a, "f").Entry.State)
	})
}

func TestAnEndAtARivalThatWasReadIsFlaggedIfItIsUndone(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		f := w.launch(a, w.plan(0, time.Hour, inAlpha))
		w.Weaken()
		require.NoError(t, errorOf(w.Node("bravo-1").EndWithSecret(w.ctx(), f.Entry.ID, f.Pass, f.EndSecret)))
		require.Equal(t, index.Ended, w.read(a, "f").Entry.State)
		w.Undo()
		require.Equal(t, []string{"f"}, w.undoneNews(a))
	})
}

func TestAnUndoneEndBySecretOrGivingBackIsFlagged(t *testing.T) {
	for name, write := range map[string]func(world, *node, *provider.Flight) error{
		"end": func(w world, a *node, f *provider.Flight) error {
			return errorOf(a.EndWithSecret(w.ctx(), f.Entry.ID, f.Pass, f.EndSecret))
		},
		"giving back": func(w world, a *node, _ *provider.Flight) error {
			return errorOf(a.Reports.GiveBack(w.ctx(), operator, "f", at(0.02), 0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			inPool(t, options{}, func(w world) {
				a := w.Node("alpha-1")
				volumes := w.plan(0, time.Minute, 0.01, 0.02).Volumes()
				volumes[1].Start = volumes[0].Start + 1
				plan, err := geo.NewPlan(volumes)
				require.NoError(t, err)
				f := w.launch(a, plan)
				w.wait(time.Second)
				w.Weaken()
				require.NoError(t, write(w, a, f))
				w.Undo()
				require.Equal(t, []string{"f"}, w.undoneNews(a))
			})
		})
	}
}

func TestABusierBranchDoesNotPassForWhatFollowedAnUndoneChange(t *testing.T) {
	for _, changes := range []int{2, 20} {
		inPool(t, options{}, func(w world) {
			a := w.Node("alpha-1")
			change := func(i int) {
				w.file(a, operator, "f", &provider.Request{Plan: w.plan(time.Duration(i)*time.Minute, time.Hour, inAlpha), IfMatch: "*"})
			}
			w.file(a, operator, "f", w.request(inAlpha))
			w.Weaken()
			for i := range changes {
				change(i + 1)
			}
			back := w.Branch()
			require.True(t, w.read(a, "f").Undone)
			w.Weaken()
			change(100)
			require.False(t, w.read(a, "f").Undone)
			back()
			require.Equal(t, []string{"f"}, w.undoneNews(a))
		})
	}
}

func TestManyChangesThatWereNeverRecordedAreNoLoss(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.Weaken()
		w.file(a, operator, "f", w.request(inAlpha))
		w.Certify()
		for i := range 20 {
			f := w.file(a, operator, "f", &provider.Request{Plan: w.plan(time.Duration(i+1)*time.Minute, time.Hour, inAlpha), IfMatch: "*"})
			require.False(t, f.Undone)
		}
		require.Empty(t, w.undoneNews(a))
	})
}

// lateChangeFromAnUndoneBranch returns the outcome of a change that bears an undone branch's basis, and arrives so long after a newer one.
func lateChangeFromAnUndoneBranch(t *testing.T, after time.Duration) (err error) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.file(a, operator, "f", w.request(0.01))
		w.Weaken()
		w.wait(5 * time.Second)
		basis := attempts.Newest(w.Context(), a.Index, a.IndexLog)
		w.Undo()
		w.file(a, operator, "f", &provider.Request{Plan: w.request(0.02).Plan, IfMatch: "*"})
		w.wait(after)
		var origin attempts.Origin
		origin.State(basis, a.Index, a.IndexLog)
		_, _, err = a.File(attempts.WithOrigin(w.Context(), origin), operator, "f", &provider.Request{Plan: w.request(0.03).Plan, IfMatch: "*"})
		if err != nil {
			w.fails(425, err)
		}
	})
	return err
}

func TestABasisThatTheLogHasNotReachedIsRefused(t *testing.T) {
	require.Error(t, lateChangeFromAnUndoneBranch(t, 0))
}

func TestABasisFromAnUndoneBranchIsRefusedOnceTheLogHasReachedIt(t *testing.T) {
	require.Error(t, lateChangeFromAnUndoneBranch(t, 7*time.Second))
}

func TestAWriteWithNoOneEntryHasTheTierOfTheWholeLog(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		for _, want := range []bool{true, false} {
			lineage := a.Undone.Lineage()
			require.NoError(t, a.PutTerms(w.ctx(), admin, []index.Closure{}))
			certified, err := lineage.AllCertified()
			require.NoError(t, err)
			require.Equal(t, want, certified)
			w.Weaken()
		}
		lineage := a.Undone.Lineage()
		w.Undo()
		w.fails(504, errorOf(lineage.AllCertified()))
	})
}
