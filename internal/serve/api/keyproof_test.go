package api

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/providertest"
)

func TestANodeWithoutItsBookTakesTheProvidersKeyAndNoCredential(t *testing.T) {
	t.Parallel()
	h, ctx := newHolder(t), t.Context()
	require.NoError(t, h.far.owner.Do(ctx, client.Request{Method: "GET", Path: "/v1/charter"}, nil))
	h.far.BookLog.Cut(true)
	_, r := rotation("provider", "alpha")
	require.NoError(t, h.near.owner.Rotate(ctx, r))

	read := func(path string, at time.Time, signers ...string) error {
		var keys []ed25519.PrivateKey
		for _, signer := range signers {
			keys = append(keys, providertest.Key(signer))
		}
		return h.far.owner.Do(ctx, client.Request{Method: "GET", Path: path, KeyProof: access.NewKeyProof("test", "alpha", at, keys...)}, nil)
	}
	failure(t, 503, read("/v1/charter", time.Now()))
	failure(t, 503, read("/v1/evidence", time.Now()))
	failure(t, 503, read("/v1/charter", time.Now(), "bravo"))
	failure(t, 503, read("/v1/charter", time.Now().Add(-2*time.Hour), "alpha"))
	failure(t, 503, read("/v1/flights", time.Now(), "alpha"))
	require.NoError(t, read("/v1/charter", time.Now(), "bravo", "alpha"))
}
