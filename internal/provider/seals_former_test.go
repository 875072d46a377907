package provider_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestRepeatingARevocationOfV040ReplacesThePassesThatItLeft(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a, zenith := w.Node("alpha-1"), provider.Caller{Operator: "zenith"}
		unsealed := func(c provider.Caller, lng float64) (seal func() uint64) {
			e := w.file(a, c, "f", w.request(lng)).Entry
			w.order(a, &index.Reseal{Flights: []index.Resealed{{ID: e.ID, PlannedOn: e.PlannedOn, Was: e.Seal, EndHash: e.EndHash}}})
			return func() uint64 { return a.Index.Get(e.ID).Seal }
		}
		acmes, zeniths := unsealed(ofAcme, inAlpha), unsealed(zenith, inBravo)
		require.NoError(w, a.Book.Do(w.ctx(), book.Txn{Puts: []book.Put{
			{Key: "c1REVOKED"}, {Key: "v1oacme", Value: make([]byte, 16)}, {Key: "c1LIVE", Value: []byte(`{"id": "LIVE", "operator": "third"}`)},
		}}))
		for range 2 {
			require.NoError(w, a.Revoke(w.ctx(), admin, "LIVE"))
		}
		require.Zero(w, acmes(), "this release knew whose that one was")

		a.IndexLog.Cut(true)
		w.passesPending(a.Revoke(w.ctx(), admin, "REVOKED"))
		a.IndexLog.Cut(false)
		require.NoError(w, a.Revoke(w.ctx(), admin, "REVOKED"))
		replaced := acmes()
		require.NotZero(w, replaced)
		require.NoError(w, a.Revoke(w.ctx(), admin, "REVOKED"))
		require.Equal(w, []uint64{replaced, 0}, []uint64{acmes(), zeniths()})
	})
}

func TestRepeatingARestoredRevocationReplacesThePassesOfACredentialOfV040(t *testing.T) {
	inPool(t, options{}, func(w world) {
		a := w.Node("alpha-1")
		w.leak(a)
		others := w.file(a, operator, "named", w.request(inCharlie))
		require.NoError(w, a.Book.Do(w.ctx(), book.Txn{Puts: []book.Put{{Key: "c1FORMER", Value: []byte(`{"id": "FORMER", "operator": "acme"}`)}}}))
		older := w.backUp(a)
		require.NoError(w, a.Revoke(w.ctx(), admin, "FORMER"))
		newer := w.backUp(a)
		w.loseBook(a, "")
		w.restore(a, older)
		require.NoError(w, a.Confirm(w.ctx(), admin, "FORMER"))
		stolen, err := a.Flight(w.ctx(), ofAcme, "f")
		require.NoError(w, err)
		w.loseBook(a, "")
		w.restore(a, newer)
		require.NoError(w, a.Revoke(w.ctx(), admin, "FORMER"))
		w.fails(401, w.endAtRival(stolen))
		require.Equal(w, others.EndSecret, w.read(a, "named").EndSecret)

		drones, err := a.Flight(w.ctx(), ofAcme, "f")
		require.NoError(w, err)
		require.NoError(w, a.Revoke(w.ctx(), admin, "FORMER"))
		require.NoError(w, w.endAtRival(drones))
	})
}
