package api

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/charter"
)

func TestADryRunIsNotClearIfItsOperatorMayNotFileIt(t *testing.T) {
	t.Parallel()
	n, ctx := serveOne(t), t.Context()
	acme, _ := n.official(t, "acme")
	require.NoError(t, errOf(n.owner.SetOperator(ctx, "acme", client.OperatorSettings{Limits: client.Limits{Flights: 1}})))
	require.NoError(t, errOf(acme.Check(ctx, plan(pad(0)))))
	file(t, acme, "f", plan(pad(0)))
	require.Equal(t, "over_quota", failure(t, http.StatusForbidden, errOf(acme.Check(ctx, plan(pad(1))))).Code)
	change := send("POST", "/v1/check?flight=f", plan(pad(1)))
	require.NoError(t, change(ctx, acme))

	require.NoError(t, errOf(n.owner.SetOperator(ctx, "acme", client.OperatorSettings{Suspended: true})))
	require.Equal(t, "suspended", failure(t, http.StatusForbidden, change(ctx, acme)).Code)
	found, err := acme.Check(ctx, plan(pad(0)))
	require.NoError(t, err)
	require.Len(t, found.Conflicts, 1)
}

func TestADryRunIsNotClearPastItsProvidersQuota(t *testing.T) {
	t.Parallel()
	n := serve(t, providertest.New(t, providertest.Options{Charter: func(c *charter.Charter) {
		q := c.Quotas
		q.HeldKm2Hours = 1
		c.Providers[0].Quotas = &q
	}}), "alpha-1")
	wide := pad(0)
	wide.Circle.RadiusM = 20_000
	refusal := failure(t, http.StatusForbidden, errOf(n.owner.File(t.Context(), "f", plan(wide))))
	require.Equal(t, refusal.Problem, failure(t, http.StatusForbidden, errOf(n.owner.Check(t.Context(), plan(wide)))).Problem)
}

func TestADryRunAtANodeThatLagsKnowsOfASuspensionAndOfItsEnd(t *testing.T) {
	t.Parallel()
	pool, ctx := providertest.New(t, providertest.Options{Nodes: 2}), t.Context()
	near, far := serve(t, pool, "alpha-1"), serve(t, pool, "alpha-2")
	acme, _ := far.official(t, "acme")
	require.NoError(t, errOf(acme.Check(ctx, plan(pad(0)))))
	far.BookLog.Lag(true)
	require.NoError(t, errOf(near.owner.SetOperator(ctx, "acme", client.OperatorSettings{Suspended: true})))
	failure(t, http.StatusForbidden, errOf(acme.Check(ctx, plan(pad(0)))))
	require.NoError(t, errOf(near.owner.SetOperator(ctx, "acme", client.OperatorSettings{})))
	require.NoError(t, errOf(acme.Check(ctx, plan(pad(0)))))
}
