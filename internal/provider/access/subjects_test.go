package access_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/providertest"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestANodeThatLagsKnowsOfASubjectsSuspension(t *testing.T) {
	pool := providertest.New(t, options{Nodes: 2})
	near, far, ctx := pool.Node("alpha-1"), pool.Node("alpha-2"), attempts.AsDuty(t.Context())
	far.BookLog.Lag(true)
	_, err := near.SetOperator(ctx, admin, "f3548:uss", client.OperatorSettings{Suspended: true})
	require.NoError(t, err)
	_, err = far.CountIntent(ctx, "uss", index.ID{1}, index.Accepted, 0, nil)
	require.ErrorContains(t, err, "suspended")
}
