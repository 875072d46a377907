package console

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestGroundedFlightsNeverCrowdOutOnesInTheAir(t *testing.T) {
	news := func(id string, state index.State, flags ...*index.Entry) provider.News {
		return provider.News{Flight: id, Entry: &index.Entry{State: state}, Flags: flags}
	}
	var all []provider.News
	for i := range maxTroubles {
		all = append(all, news(fmt.Sprint("grounded-", i), index.Accepted, &index.Entry{}))
	}
	undone := news("undone", index.Cancelled)
	undone.Undone = true
	found := mostUrgent(append(all, news("well", index.Activated), news("flagged", index.Activated, &index.Entry{}), news("strayed", index.Contingent), undone))
	require.Equal(t, maxTroubles+3, found.Count)
	require.Len(t, found.First, maxTroubles)
	for i, want := range []string{"strayed", "undone", "flagged", "grounded-0"} {
		require.Equal(t, want, found.First[i].ID)
	}
}
