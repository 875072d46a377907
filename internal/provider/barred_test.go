package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

var barred = provider.Caller{Operator: operator.Operator, Suspended: true}

func TestASuspendedOperatorsRepeatFindsItsFirstTry(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		a, b := w.Node("alpha-1"), w.Node("alpha-2")
		later := func(lng float64) *provider.Request {
			return &provider.Request{Plan: w.plan(time.Minute, time.Hour, lng)}
		}
		b.IndexLog.Lag(true)
		f := w.file(a, operator, "f", later(0.01))
		require.Equal(w, f.Entry.Token, w.file(b, barred, "f", later(0.01)).Entry.Token)
		changed := w.file(a, operator, "f", replacing(f, later(0.02)))
		require.Equal(w, changed.Entry.Token, w.file(b, barred, "f", replacing(f, later(0.02))).Entry.Token)
		w.refused(403, b, barred, "f", replacing(changed, later(0.03)))
		w.fails(403, errorOf(b.Activate(w.ctx(), barred, "f", "")))

		activated, err := a.Activate(w.ctx(), operator, "f", changed.Entry.Token.String())
		require.NoError(w, err)
		again, err := b.Activate(w.ctx(), barred, "f", changed.Entry.Token.String())
		require.NoError(w, err)
		require.Equal(w, activated.Entry.Token, again.Entry.Token)
		w.refused(403, b, barred, "f", replacing(activated, later(0.03)))
	})
}

func TestASuspendedAuthoritysRepeatFindsItsFirstTry(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, id, fire := w.Node("alpha-1"), index.ID{1}, provider.Caller{Operator: "fire", Authority: providertest.Authority}
		restrict := func(token string, lng float64) error {
			_, _, err := a.Restrict(w.ctx(), fire, id, token, w.request(lng).Plan, index.Notice{})
			return err
		}
		admitted, other := w.file(a, operator, "f", w.request(0.03)).Entry.ID, w.file(a, operator, "g", w.request(0.04)).Entry.ID
		require.NoError(w, restrict("", 0.01))
		e, err := a.Admit(w.ctx(), fire, id, admitted, "", true)
		require.NoError(w, err)

		fire.Suspended = true
		require.NoError(w, restrict("", 0.01))
		require.NoError(w, errorOf(a.Admit(w.ctx(), fire, id, admitted, "", true)))
		w.fails(403, restrict(e.Token.String(), 0.02))
		w.fails(403, errorOf(a.Admit(w.ctx(), fire, id, other, "", true)))
		require.Equal(w, e.Token, a.Index.Get(id).Token)
	})
}

func TestAClosedFlightIsGoneWhateverBarsItsOperator(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		f := w.file(a, operator, "f", w.request(0.01))
		w.cancel(a, operator, "f")
		full := provider.Caller{Operator: operator.Operator, Limits: client.Limits{Flights: 1}}
		w.file(a, full, "g", w.request(0.03))
		for range 2 { // In the index, and then in the archive.
			for _, c := range []provider.Caller{full, barred} {
				w.refused(410, a, c, "f", replacing(f, w.request(0.02)))
				w.refused(403, a, c, "new", w.request(0.02))
			}
			w.fails(410, errorOf(a.Activate(w.ctx(), barred, "f", "")))
			w.wait(time.Minute)
		}
	})
}
