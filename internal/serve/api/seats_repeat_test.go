package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
)

// Between distant providers, a request has no time for both a barrier and a command.
func TestAChangeThatTheCharterHasMovedPastIsAnsweredWithNoCommand(t *testing.T) {
	t.Parallel()
	pool := providertest.New(t, providertest.Options{Charter: func(c *charter.Charter) { c.PoolVersion = 5 }})
	n, ctx := serve(t, pool, "alpha-1"), t.Context()
	amend := func(roundTripMS int) try {
		amendment := pool.Charter.Propose()
		amendment.Charter.RoundTripMS = roundTripMS
		amendment.Sign("alpha", providertest.Key("alpha"))
		amendment.Sign("bravo", providertest.Key("bravo"))
		return send("POST", "/v1/charter/amendments", amendment)
	}
	require.NoError(t, amend(71)(ctx, n.owner))
	pact := n.Index.Charter()
	signed := pact.ProposeUpdate(pact.Provider("alpha"))
	signed.Nodes[0].URL = "http://127.0.0.1:81"
	signed.Sign(providertest.Key("alpha"))
	update := send("POST", "/v1/charter/updates", signed)
	require.NoError(t, update(ctx, n.owner))

	n.IndexLog.Intercept(func([]byte) providertest.Fate { return providertest.Hold })
	require.NoError(t, amend(71)(ctx, n.owner))
	failure(t, 409, amend(72)(ctx, n.owner))
	failure(t, 409, update(ctx, n.owner))
	n.IndexLog.Cut(true)
	failure(t, 503, amend(71)(ctx, n.owner))
}
