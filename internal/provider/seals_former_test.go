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
