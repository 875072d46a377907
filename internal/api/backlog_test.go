package api

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBacklogShedsOnlyUnderAStandingQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var wait atomic.Int64
		b := &backlog{probe: func() { time.Sleep(time.Duration(wait.Load())) }}
		// shed offers a plan each millisecond.
		shed := func(socketsWait, duration time.Duration) (count int) {
			wait.Store(int64(socketsWait))
			for range duration.Milliseconds() {
				if b.sheds(time.Now()) {
					count++
				}
				time.Sleep(time.Millisecond)
			}
			return count
		}
		const ms = time.Millisecond
		require.Zero(t, shed(80*ms, 2000*ms), "busy")
		require.Zero(t, shed(150*ms, 150*ms)+shed(ms, 500*ms), "a burst")
		require.Greater(t, shed(150*ms, 1000*ms), 600, "a standing queue")
		require.Equal(t, 1000, shed(80*ms, 1000*ms), "until it is short")
		require.Less(t, shed(ms, 1000*ms), 100, "and no longer")

		require.Positive(t, shed(150*ms, 1000*ms))
		time.Sleep(time.Second)
		require.Zero(t, shed(80*ms, 1000*ms), "an old queue is forgotten")
		time.Sleep(time.Second)
	})
}

func TestBacklogProbeComesBackEachTime(t *testing.T) {
	b := newBacklog()
	for range 1000 {
		b.probing = true
		b.measure(time.Now())
		require.False(t, b.probing)
		require.Positive(t, b.wait)
	}
}
