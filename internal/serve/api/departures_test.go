package api

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
)

var readCharter = client.Request{Method: http.MethodGet, Path: "/v1/charter"}

// newKeyOf returns the update that replaces alpha's key by "next".
func newKeyOf(pact *charter.Charter) *charter.Update {
	u := pact.ProposeUpdate(pact.Provider("alpha"))
	u.Key = providertest.Key("next").Public().(ed25519.PublicKey)
	u.Sign(providertest.Key("alpha"))
	return u
}

func TestOnlyThePresentKeyActsAtALaggingNodeWithoutItsBook(t *testing.T) {
	t.Parallel()
	for signer, status := range map[string]int{"alpha": http.StatusServiceUnavailable, "next": http.StatusOK} {
		for _, relays := range []bool{false, true} {
			pool := providertest.New(t, providertest.Options{Nodes: 2})
			ahead, lagging := pool.Node("alpha-1"), serve(t, pool, "alpha-2")
			lagging.IndexLog.Lag(true)
			lagging.BookLog.Cut(true)
			pact := ahead.Index.Charter()
			require.NoError(t, ahead.ChangeCharter(attempts.AsDuty(t.Context()), charter.Change{Update: newKeyOf(pact)}, pact.Version))
			pact = ahead.Index.Charter()
			u := pact.ProposeUpdate(pact.Provider("bravo"))
			u.Sign(providertest.Key("bravo"))
			body, err := json.Marshal(u)
			require.NoError(t, err)
			// The Go client would first ask for a basis, and so have the node catch up.
			method, path := http.MethodPost, "/v1/charter/updates"
			if !relays {
				method, path, body = http.MethodGet, "/v1/charter", nil
			}
			request, err := http.NewRequestWithContext(t.Context(), method, lagging.web.URL+path, bytes.NewReader(body))
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+lagging.Credentials.Provider)
			request.Header.Set(client.KeyProofHeader, access.NewKeyProof(pact.Pool, "alpha", time.Now(), providertest.Key(signer)))
			answer, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, answer.Body.Close())
			require.Equal(t, status, answer.StatusCode, signer)
			require.NoError(t, ahead.Fresh(t.Context()))
			require.Equal(t, relays && signer == "next", ahead.Index.Charter().Version > pact.Version)
		}
	}
}
