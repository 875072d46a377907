package pool

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPickedRangesNeverOverlapThoughNothingListens(t *testing.T) {
	const count = 30
	taken := map[int]bool{}
	for range 100 {
		first, err := FreeRange(0, count)
		require.NoError(t, err)
		for port := first; port < first+count; port++ {
			require.False(t, taken[port], "port %d", port)
			taken[port] = true
		}
	}
}
