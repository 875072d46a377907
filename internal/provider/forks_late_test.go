package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestACommandFromTheLosingSideOfAForkReplacesNothingThatWasGrantedSince(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		change := func(lng float64) *provider.Request {
			return &provider.Request{Plan: w.request(lng).Plan, IfMatch: "*"}
		}
		w.file(a, operator, "f", w.request(0.01))
		w.Weaken()
		w.wait(5 * time.Second)
		b.IndexLog.Intercept(on(always[*index.Commit](providertest.GiveUp)))
		w.refused(504, b, operator, "f", change(0.03))
		reached := b.Index.Seq()
		w.Undo()
		later := w.file(a, operator, "f", change(0.02))
		for a.Index.Seq() <= reached {
			w.wait(time.Second)
		}
		b.IndexLog.Release()
		require.Equal(w, later.Entry.Token, w.read(a, "f").Entry.Token)
	})
}

// The request has reached its node before the fork heals, and is judged after. Its basis is still from the losing side.
func TestARequestThatOutlastsItsBranchGetsNoBasisFromIt(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.file(a, operator, "f", w.request(0.01))
		w.Weaken()
		w.wait(5 * time.Second)
		late := attempts.WithOrigin(t.Context(), attempts.Origin{Arrived: time.Now()})
		w.wait(2 * time.Second)
		w.Undo()
		w.wait(4 * time.Second)
		later := w.file(a, operator, "f", &provider.Request{Plan: w.request(0.02).Plan, IfMatch: "*"})
		w.wait(time.Second)
		_, _, err := a.File(late, operator, "f", &provider.Request{Plan: w.request(0.03).Plan, IfMatch: "*"})
		require.Error(w, err)
		require.Equal(w, later.Entry.Token, w.read(a, "f").Entry.Token)
	})
}

func TestACommandIsNotProposedIfItsBranchIsUndoneAfterItIsBuilt(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		first := w.file(a, operator, "f", w.request(0.01))
		w.Weaken()
		w.wait(5 * time.Second)
		a.IndexLog.Intercept(on(func(*index.Commit) providertest.Fate {
			w.Undo()
			return providertest.Deliver
		}))
		w.refused(503, a, operator, "f", &provider.Request{Plan: w.request(0.03).Plan, IfMatch: "*"})
		require.Equal(w, first.Entry.Token, w.read(a, "f").Entry.Token)
	})
}
