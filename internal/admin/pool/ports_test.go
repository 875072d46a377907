package pool

import (
	"context"
	"os/exec"
	"sync"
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

func TestAPortIsFreeAfterItsCheckThoughChildrenAreStarting(t *testing.T) {
	first, err := FreeRange(0, 1)
	require.NoError(t, err)
	starting, done := context.WithCancel(t.Context())
	var children sync.WaitGroup
	defer children.Wait()
	children.Go(func() {
		defer done()
		for range 200 {
			if err := exec.Command("true").Run(); err != nil {
				t.Error(err)
			}
		}
	})
	for starting.Err() == nil {
		require.NoError(t, checkRange(first, 1))
	}
}

func TestNoPickedPortIsOneThatBrowsersRefuse(t *testing.T) {
	require.Greater(t, lowestPicked, 10080)
}
