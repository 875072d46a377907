package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
)

func TestWaitsInAPoolOfTwentyFive(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	w := newWorld(t, 1, shape{parties: 25, nodes: 3, roundTrip: 30 * ms})
	w.startAll()
	w.requireSeated(30 * time.Second)
	w.startLoad(600 * time.Microsecond)
	w.run(200 * ms)
	since := w.now
	w.run(500 * ms)
	writes, reads := w.waitsSince(since)
	require.Less(t, writes.p99, 75*ms)
	require.Less(t, reads.p99, 55*ms)
}
