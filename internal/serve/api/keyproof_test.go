package api

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider"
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
		return h.far.owner.Do(ctx, client.Request{Method: "GET", Path: path, KeyProof: provider.NewKeyProof("test", "alpha", at, keys...)}, nil)
	}
	failure(t, 503, read("/v1/charter", time.Now()))
	failure(t, 503, read("/v1/evidence", time.Now()))
	failure(t, 503, read("/v1/charter", time.Now(), "bravo"))
	failure(t, 503, read("/v1/charter", time.Now().Add(-2*time.Hour), "alpha"))
	failure(t, 503, read("/v1/flights", time.Now(), "alpha"))
	require.NoError(t, read("/v1/charter", time.Now(), "bravo", "alpha"))
}

func TestTheProvidersKeyFinishesARestoreThatRetiredItsCredential(t *testing.T) {
	t.Parallel()
	for _, rotates := range []bool{false, true} {
		pool := providertest.New(t, providertest.Options{})
		n, ctx := serve(t, pool, "alpha-1"), t.Context()
		filed := file(t, n.operator, "later-flight", plan(pad(0)))
		token, r := rotation("provider", "alpha")
		require.NoError(t, n.owner.Rotate(ctx, r))
		var backup bytes.Buffer
		require.NoError(t, n.owner.WithToken(token).Backup(ctx, &backup))
		n.Close()
		n.forget(t, "")
		n.Reconfigure(t, func(*provider.Config) {}) // Its folder is from before the rotation.
		n = serve(t, pool, "alpha-1")
		restore := func(signer string) error {
			proof := provider.NewKeyProof("test", "alpha", time.Now(), providertest.Key(signer))
			return errOf(n.owner.RestoreWithKey(ctx, bytes.NewReader(backup.Bytes()), proof))
		}
		n.BookLog.Intercept(func(command []byte) (fate providertest.Fate) {
			if bytes.Contains(command, []byte("later-flight")) {
				fate = providertest.Shed
			}
			return fate
		})
		failure(t, 504, restore("alpha"))
		n.BookLog.Intercept(nil)

		failure(t, 401, errOf(n.owner.Restore(ctx, bytes.NewReader(backup.Bytes()))))
		failure(t, 401, restore("bravo"))
		proof := provider.NewKeyProof("test", "alpha", time.Now(), providertest.Key("alpha"))
		for _, path := range []string{"/v1/backup", "/v1/credentials", "/v1/charter"} {
			failure(t, 401, n.owner.Do(ctx, client.Request{Method: "GET", Path: path, KeyProof: proof}, nil))
		}
		if rotates {
			_, r = rotation("provider", "alpha")
			require.NoError(t, n.owner.Rotate(ctx, r))
		} else {
			require.NoError(t, restore("alpha"))
			got, err := n.operator.Flight(ctx, "later-flight")
			require.NoError(t, err)
			require.Equal(t, filed.EndSecret, got.EndSecret)
		}
		failure(t, 401, restore("alpha"))
	}
}
