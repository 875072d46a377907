package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
)

func TestACallWithAnotherBodyIsNotTheSameCall(t *testing.T) {
	t.Parallel()
	n, link := serveOne(t), &deaf{meanwhile: func() {}}
	caller, err := client.New(client.Config{URLs: []string{n.web.URL}, Token: n.Credentials.Provider, Transport: link, NoRetry: true})
	require.NoError(t, err)
	limit := client.OperatorChange{Limits: client.LimitsChange{Flights: new(7)}}
	_, err = caller.ChangeOperator(t.Context(), "acme", limit)
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	ctx := client.SameCall(t.Context(), err)
	require.NoError(t, errOf(caller.ChangeOperator(ctx, "acme", limit)))
	now, err := caller.ChangeOperator(ctx, "acme", client.OperatorChange{Suspended: new(true)})
	require.NoError(t, err)
	require.True(t, now.Suspended)
}
