package provider_test

import (
	"bytes"
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestANodeThatDoesNotRememberACallDoesNotGuess(t *testing.T) {
	for name, forget := range map[string]func(world, *node){
		"it caught up from a snapshot": func(w world, n *node) {
			var saved bytes.Buffer
			write, release := n.Index.Snapshot()
			defer release()
			require.NoError(w, write(&saved))
			require.NoError(w, n.Index.Restore(&saved, n.Index.Hash()))
		},
		"minutes of other calls have passed": func(w world, n *node) {
			for range 2 {
				w.wait(61 * time.Second)
				require.NoError(w, n.PutTerms(w.try(n, "another", 0), admin, []index.Closure{{End: 1, BelowPriority: 50}}))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inPool(t, options{}, func(w world) {
				n := w.Node("alpha-1")
				first := n.Index.Seq()
				require.NoError(t, n.PutTerms(w.try(n, "open", 0), admin, nil))
				require.NoError(t, n.PutTerms(w.ctx(), admin, []index.Closure{{End: 1, BelowPriority: 50}}))
				require.NoError(t, n.PutTerms(w.try(n, "open", first), admin, nil))
				forget(w, n)
				w.fails(http.StatusGatewayTimeout, n.PutTerms(w.try(n, "open", first), admin, nil))
				require.Len(t, n.Index.Terms("alpha"), 1)
			})
		})
	}
}

func TestARepeatThatFoundItsRestrictionPublishedUndoesNoLift(t *testing.T) {
	inPool(t, options{}, func(w world) {
		n, id, plan := w.Node("alpha-1"), index.ID{7}, w.plan(0, time.Hour, 0.01)
		publish := func(ctx context.Context) (created bool) {
			_, created, err := n.Restrict(ctx, admin, id, "", plan, index.Notice{})
			require.NoError(w, err)
			return created
		}
		require.True(w, publish(w.ctx()))
		require.NoError(w, errorOf(n.Admit(w.ctx(), admin, id, index.ID{8}, "", true)))
		first := n.Index.Seq()
		require.False(w, publish(w.try(n, "rerun", 0)))
		require.NoError(w, errorOf(n.Lift(w.ctx(), admin, id, "")))
		require.False(w, publish(w.try(n, "rerun", first)))
		require.Nil(w, n.Index.Get(id))
	})
}

// try is the context of a try of a named call, which states the newest basis.
func (w world) try(n *node, call string, repeats uint64) context.Context {
	return attempts.WithOrigin(w.ctx(), attempts.Origin{Basis: n.Index.Seq(), Stated: true, Call: call, Repeats: repeats})
}

func TestAnEndBySecretCanBeRepeatedAtARival(t *testing.T) {
	inPool(t, options{}, func(w world) {
		f, b := w.launch(w.Node("alpha-1"), w.plan(0, time.Hour, inBravo)), w.Node("bravo-1")
		w.wait(time.Second)
		first, err := b.EndWithSecret(w.ctx(), f.Entry.ID, f.Pass, f.EndSecret)
		require.NoError(w, err)
		w.wait(time.Minute)
		require.Nil(w, b.Index.Get(f.Entry.ID))
		again, err := b.EndWithSecret(w.ctx(), f.Entry.ID, f.Pass, f.EndSecret)
		require.NoError(w, err)
		require.Equal(w, first, again)
		w.fails(403, errorOf(b.EndWithSecret(w.ctx(), f.Entry.ID, f.Pass, strings.Repeat("1", len(f.EndSecret)))))
	})
}

func TestAnActivationFromBeforeTheGateIsJudgedByThePlanInForce(t *testing.T) {
	inPool(t, options{Charter: func(c *charter.Charter) { c.SetInForce(4) }}, func(w world) {
		n := w.Node("alpha-1")
		token := w.file(n, operator, "f", w.request(0.01)).Entry.Token.String()
		activate := func(repeats uint64) (*provider.Flight, error) {
			return n.Activate(w.try(n, "take off", repeats), operator, "f", token)
		}
		basis := n.Index.Seq()
		f, err := activate(0)
		require.NoError(w, err)
		changed := w.file(n, operator, "f", replacing(f, w.request(0.02)))
		w.amend(func(c *charter.Charter) { c.SetInForce(5) })
		w.wait(time.Second)
		w.fails(http.StatusPreconditionFailed, errorOf(activate(basis)))
		w.fails(http.StatusPreconditionFailed, errorOf(activate(n.Index.Seq())))
		require.Equal(w, changed.Entry.Token, w.read(n, "f").Entry.Token)
	})
}
