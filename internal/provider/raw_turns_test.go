package provider_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/index"
)

// A raw reservation needs tokens only for what it outranks, so its claim is its turn.
func TestARefusedRawReservationFindsTheSameTokensNextTime(t *testing.T) {
	inPool(t, options{}, func(w world) {
		alpha, bravo := w.Node("alpha-1"), w.Node("bravo-1")
		under, _, err := alpha.Commit(w.ctx(), admin, index.ID{1}, w.here(0))
		require.NoError(t, err)
		over := w.here(0)
		over.Key = []string{under.Token.String()}
		_, _, err = bravo.Commit(w.ctx(), admin, index.ID{2}, over)
		require.Contains(t, w.fails(http.StatusConflict, err).Message, "conflicts", "no key helps an equal priority")

		over.Priority, over.Key = 1, nil
		_, _, err = bravo.Commit(w.ctx(), admin, index.ID{2}, over)
		require.Contains(t, w.fails(http.StatusConflict, err).Message, "the key lacks")
		rewritten, ctx := make(chan error), w.ctx()
		go func() {
			_, _, err := alpha.Commit(ctx, admin, index.ID{1}, &provider.Request{Plan: w.plan(0, time.Minute, 0), IfMatch: under.Token.String()})
			rewritten <- err
		}()
		w.wait(500 * time.Millisecond)
		over.Key = []string{under.Token.String()}
		_, _, err = bravo.Commit(w.ctx(), admin, index.ID{2}, over)
		w.fails(http.StatusConflict, <-rewritten)
		require.NoError(t, err)
	})
}
