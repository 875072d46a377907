package provider_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestARefusedChangeThatAForkPutsInForceIsFlaggedAndHasItsDetails(t *testing.T) {
	for _, knowsBranches := range []bool{true, false} {
		inPool(t, options{}, func(w world) {
			a := w.Node("alpha-1")
			change := replacing(w.file(a, operator, "f", w.request(0.01)), w.request(0.02))
			w.wait(time.Second)
			a.IndexLog.Intercept(on(always[*index.Commit](providertest.Hold)))
			ctx, giveUp := context.WithTimeout(w.ctx(), 100*time.Millisecond)
			defer giveUp()
			w.fails(504, errorOf2(a.File(ctx, operator, "f", change)))
			w.Weaken()
			a.IndexLog.Intercept(nil)
			a.IndexLog.Release()

			back := w.Branch()
			w.Weaken()
			w.file(w.Node("bravo-1"), operator, "first-come", w.request(0.02))
			w.refused(409, a, operator, "f", change)
			w.wait(time.Minute)
			require.False(w, w.read(a, "f").Undone)
			back()
			if !knowsBranches {
				w.ForgetBranches()
			}
			w.wait(time.Minute)
			f := w.read(a, "f")
			require.Equal(w, change.Plan.Volume(0), f.Entry.Plan.Volume(0))
			assert.True(w, f.Undone)
			assert.Equal(w, change.Details, f.Details)
		})
	}
}

func TestAChangeAfterARefusalOnABareMajorityIsNotFlagged(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		f := w.file(a, operator, "f", w.request(0.01))
		w.file(w.Node("bravo-1"), operator, "blocker", w.request(0.02))
		w.Weaken()
		w.refused(409, a, operator, "f", replacing(f, w.request(0.02)))
		w.ForgetBranches()
		a.Kill()
		a.Restart(w.T)
		w.wait(5 * time.Second)
		require.False(w, w.file(a, operator, "f", replacing(f, w.request(0.03))).Undone)
		w.Certify()
		w.wait(time.Minute)
		require.False(w, w.read(a, "f").Undone)
		require.Equal(w, 1, w.records(a, drafts))
		require.Zero(w, w.records(a, "f1t"))
	})
}

func TestRefusedDetailsThatMustBeKeptCountAsFiled(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, acme := w.Node("alpha-1"), provider.Caller{Operator: "acme", Limits: client.Limits{FiledMiBPerDay: 1}}
		w.file(w.Node("bravo-1"), operator, "blocker", w.request(0.02))
		r := &provider.Request{Plan: w.request(0.02).Plan, Details: fmt.Appendf(nil, `{"manifest":"%060000d"}`, 0)}
		r = replacing(w.file(a, acme, "f", w.request(0.01)), r)
		for range 30 {
			w.refused(409, a, acme, "f", r)
		}
		w.Weaken()
		for range 18 {
			w.refused(409, a, acme, "f", r)
		}
		w.refused(403, a, acme, "f", r)
	})
}

func TestAFirstDeclarationAfterARefusalOnABareMajorityIsNotFlagged(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.file(a, operator, "f", w.request(0.01))
		f, err := a.Activate(w.ctx(), operator, "f", "")
		require.NoError(w, err)
		w.file(w.Node("bravo-1"), operator, "blocker", w.request(0.02))
		w.Weaken()
		w.refused(409, a, operator, "f", replacing(f, w.request(0.02)))
		w.ForgetBranches()
		a.Kill()
		a.Restart(w.T)
		w.wait(5 * time.Second)
		require.NoError(w, errorOf(a.Declare(w.ctx(), operator, "f", index.Contingent, nil)))
		w.wait(5 * time.Second)
		require.False(w, w.read(a, "f").Undone)
	})
}

func TestARefusedFilingThatAForkPutsInForceHasItsDetails(t *testing.T) {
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
	require.NotEmpty(t, details)
}
