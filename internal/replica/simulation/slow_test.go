package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStatusNamesTheProvidersWithSlowDisksOrLinks(t *testing.T) {
	w := newPool(t, 1, five)
	w.run(time.Second)
	require.Empty(t, w.byName["a0"].status().Slow)

	for _, n := range w.pick("b c") {
		n.syncTakes = 200 * time.Millisecond
	}
	w.byName["d0"].slowBy = 150 * time.Millisecond
	w.run(8 * time.Second)
	for _, n := range w.pick("a") {
		require.Equal(t, []string{"b", "c", "d"}, n.status().Slow, w.describe())
	}
	seats := w.byName["a0"].status().Peers
	require.Greater(t, seats[1].Sync, 100*time.Millisecond)
	require.Greater(t, seats[3].RoundTrip, 150*time.Millisecond)
	require.InDelta(t, 40, seats[4].RoundTrip.Milliseconds(), 15)
}
