package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestARevocationSucceedsOnlyOnceARunningPoolHasTheNewSeals(t *testing.T) {
	for _, rotates := range []bool{false, true} {
		inPool(t, options{}, func(w world) {
			a, rival := w.Node("alpha-1"), w.Node("bravo-1")
			holder := operator
			var revoke func() error
			if rotates {
				_, rotation := provider.NewRotation(a.Index.Charter().Pool, "alpha", "operator", []byte("secret"), providertest.Key("alpha"))
				revoke = func() error { return a.Rotate(w.ctx(), rotation, "test") }
			} else {
				issued, err := a.Issue(w.ctx(), admin, provider.Credential{Operator: "acme"})
				require.NoError(w, err)
				holder, revoke = provider.Caller{Operator: "acme"}, func() error { return a.Revoke(w.ctx(), admin, issued.ID) }
			}
			stolen := w.file(a, holder, "f", w.request(inBravo))
			a.IndexLog.Intercept(on(always[*index.Reseal](providertest.Hold)))
			w.fails(504, revoke())
			w.fails(504, revoke())
			a.IndexLog.Intercept(nil)
			require.NoError(w, revoke())
			w.fails(401, errorOf(rival.EndWithSecret(w.ctx(), stolen.Entry.ID, stolen.Pass, stolen.EndSecret)))

			f, err := a.Flight(w.ctx(), holder, "f")
			require.NoError(w, err)
			require.NoError(w, revoke())
			a.IndexLog.Release()
			w.wait(time.Second)
			require.NoError(w, errorOf(rival.EndWithSecret(w.ctx(), f.Entry.ID, f.Pass, f.EndSecret)), "a repeat replaces nothing")
		})
	}
}
