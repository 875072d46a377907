package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStallingNodeRunsForHalfOfTheTime(t *testing.T) {
	var still, all time.Duration
	for stopped, running := range stalls(7) {
		require.GreaterOrEqual(t, stopped, 50*time.Millisecond)
		require.LessOrEqual(t, stopped, 500*time.Millisecond)
		if still, all = still+stopped, all+stopped+running; all > time.Hour {
			break
		}
	}
	require.InDelta(t, 0.5, still.Seconds()/all.Seconds(), 0.01)
}
