package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/providertest"
)

// moved is a change of a flight that was filed by request(0.01), with the same details.
func (w world) moved(f *provider.Flight, lng float64) *provider.Request {
	return replacing(f, &provider.Request{Plan: w.plan(0, time.Hour, lng), Details: w.request(0.01).Details})
}

func TestAChangeWhoseDraftIsLostKeepsItsDetails(t *testing.T) {
	for _, closesAtOnce := range []bool{false, true} {
		inPool(t, twoNodes, func(w world) {
			a, b := w.Node("alpha-1"), w.Node("alpha-2")
			w.file(w.Node("bravo-1"), operator, "blocker", w.request(0.08))
			f := w.file(a, operator, "f", w.request(0.01))
			for i := range 8 { // These leave drafts with other details.
				w.refused(409, a, operator, "f", replacing(f, w.request(0.08+float64(i)/1e5)))
			}
			b.BookLog.Intercept(always[[]byte](providertest.GiveUp))
			for _, lng := range []float64{0.02, 0.03} {
				w.refused(504, b, operator, "f", w.moved(f, lng))
				f = w.read(a, "f")
				require.Equal(w, w.plan(0, time.Hour, lng).Volume(0), f.Entry.Plan.Volume(0))
				require.Equal(w, w.request(0.01).Details, f.Details)
			}
			w.refused(503, b, operator, "f", replacing(f, w.request(0.04)))
			b.Kill()
			if !closesAtOnce {
				w.wait(time.Minute)
				require.Equal(w, 1, w.records(a, drafts))
			}
			w.cancel(a, operator, "f")
			w.wait(time.Minute)
			listed, _, err := a.Flights(w.ctx(), operator, provider.Listing{})
			require.NoError(w, err)
			require.Len(w, listed, 1)
			require.Equal(w, w.request(0.01).Details, listed[0].Details)
			require.Zero(w, w.records(a, drafts))
		})
	}
}

func TestALateSweepSparesTheDetailsOfAChangeWhoseDraftIsLost(t *testing.T) {
	inPool(t, twoNodes, func(w world) {
		sweeper, b, rival := w.Node("alpha-1"), w.Node("alpha-2"), w.Node("bravo-1")
		w.file(rival, operator, "blocker", w.request(0.02))
		f := w.file(b, operator, "f", w.request(0.01))
		w.refused(409, b, operator, "f", w.moved(f, 0.02))
		sweeper.BookLog.Intercept(always[[]byte](providertest.Hold))
		w.wait(25 * time.Second)
		sweeper.BookLog.Intercept(nil)
		w.cancel(rival, operator, "blocker")
		b.BookLog.Intercept(always[[]byte](providertest.GiveUp))
		w.refused(504, b, operator, "f", w.moved(f, 0.02))
		w.wait(time.Minute)
		sweeper.BookLog.Release()
		require.Equal(w, w.request(0.01).Details, w.read(sweeper, "f").Details)
	})
}
