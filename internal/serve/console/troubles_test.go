package console

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/provider/news"
	"github.com/airpact/airpact/internal/rules/index"
)

func TestGroundedFlightsNeverCrowdOutOnesInTheAir(t *testing.T) {
	of := func(id string, state index.State, flags ...*index.Entry) news.News {
		return news.News{Flight: id, Entry: &index.Entry{State: state}, Flags: flags}
	}
	var all []news.News
	for i := range maxTroubles {
		all = append(all, of(fmt.Sprint("grounded-", i), index.Accepted, &index.Entry{}))
	}
	undone := of("undone", index.Cancelled)
	undone.Undone = true
	found := mostUrgent(append(all, of("well", index.Activated), of("flagged", index.Activated, &index.Entry{}), of("strayed", index.Contingent), undone))
	require.Equal(t, maxTroubles+3, found.Count)
	require.Len(t, found.First, maxTroubles)
	for i, want := range []string{"strayed", "undone", "flagged", "grounded-0"} {
		require.Equal(t, want, found.First[i].ID)
	}
}
