package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/providertest"
)

func TestAQueryAtALaggingNodeShowsWhatAnotherCleared(t *testing.T) {
	pool := providertest.New(t, providertest.Options{Nodes: 2})
	first, lagging := serve(t, pool, "alpha-1"), serve(t, pool, "alpha-2")
	lagging.IndexLog.Lag(true)
	file(t, first.operator, "f", plan(pad(0)))
	found, err := lagging.operator.Query(t.Context(), pad(0).Area())
	require.NoError(t, err)
	require.Len(t, found.Reservations, 1)
}
