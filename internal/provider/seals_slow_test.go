package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/access"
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
				_, rotation := access.NewRotation(a.Index.Charter().Pool, "alpha", "operator", []byte("secret"), providertest.Key("alpha"))
				revoke = func() error { return a.Rotate(w.ctx(), rotation, "test") }
			} else {
				issued, err := a.Issue(w.ctx(), admin, access.Credential{Operator: "acme"})
				require.NoError(w, err)
				holder, revoke = provider.Caller{Operator: "acme"}, func() error { return a.Revoke(w.ctx(), admin, issued.ID) }
			}
			stolen := w.file(a, holder, "f", w.request(inBravo))
			a.IndexLog.Intercept(on(always[*index.Reseal](providertest.Hold)))
			w.passesPending(revoke())
			w.passesPending(revoke())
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

func TestAFlightThatIsFiledDuringARevocationKeepsItsPass(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, rival, acme := w.Node("alpha-1"), w.Node("bravo-1"), provider.Caller{Operator: "acme"}
		issued, err := a.Issue(w.ctx(), admin, access.Credential{Operator: "acme"})
		require.NoError(w, err)
		w.file(a, acme, "earlier", w.request(inAlpha))
		a.IndexLog.Intercept(on(always[*index.Reseal](providertest.Hold)))
		w.fails(504, a.Revoke(w.ctx(), admin, issued.ID))
		later := w.file(a, acme, "later", w.request(inBravo))
		a.IndexLog.Intercept(nil)
		require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID))
		require.NoError(w, errorOf(rival.EndWithSecret(w.ctx(), later.Entry.ID, later.Pass, later.EndSecret)))
	})
}

func TestOneOperatorsUnfinishedRevocationHoldsUpNoOthers(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, rival := w.Node("alpha-1"), w.Node("bravo-1")
		stuck := w.file(a, provider.Caller{Operator: "acme"}, "f", w.request(inAlpha))
		stolen := w.file(a, provider.Caller{Operator: "zeta"}, "f", w.request(inBravo))
		a.IndexLog.Intercept(on(always[*index.Reseal](providertest.Hold)))
		for _, name := range []string{"acme", "zeta"} {
			issued, err := a.Issue(w.ctx(), admin, access.Credential{Operator: name})
			require.NoError(w, err)
			w.fails(504, a.Revoke(w.ctx(), admin, issued.ID))
		}
		a.IndexLog.Intercept(on(func(c *index.Reseal) providertest.Fate {
			if c.Flights[0].ID == stuck.Entry.ID {
				return providertest.Hold
			}
			return providertest.Deliver
		}))
		w.wait(time.Minute)
		w.fails(401, errorOf(rival.EndWithSecret(w.ctx(), stolen.Entry.ID, stolen.Pass, stolen.EndSecret)))
	})
}

func TestARevocationAtACutOffProviderSaysThatItsPassesStillWork(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		a, b, rival := w.Node("alpha-1"), w.Node("alpha-2"), w.Node("bravo-1")
		issued, err := a.Issue(w.ctx(), admin, access.Credential{Operator: "acme"})
		require.NoError(w, err)
		reader, err := a.Issue(w.ctx(), admin, access.Credential{Operator: "acme", ReadOnly: true})
		require.NoError(w, err)
		stolen := w.file(a, provider.Caller{Operator: "acme"}, "f", w.request(inBravo))
		a.IndexLog.Cut(true)
		b.IndexLog.Cut(true)
		for _, n := range []*node{a, a, b} {
			w.passesPending(n.Revoke(w.ctx(), admin, issued.ID))
			w.fails(401, errorOf(b.Authenticate(w.ctx(), issued.Token)))
		}
		require.NoError(w, a.Revoke(w.ctx(), admin, reader.ID), "it has seen no pass")

		b.IndexLog.Cut(false)
		require.NoError(w, b.Revoke(w.ctx(), admin, issued.ID))
		w.fails(401, errorOf(rival.EndWithSecret(w.ctx(), stolen.Entry.ID, stolen.Pass, stolen.EndSecret)))
		require.NoError(w, a.Revoke(w.ctx(), admin, issued.ID), "its sibling has done the work")
	})
}

func (w world) passesPending(err error) {
	w.Helper()
	require.Equal(w, client.CodePassesPending, w.fails(504, err).Code)
}
