package sysclock

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStopwatchCountsASuspendAndNeverRunsAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slept, blur := time.Minute, time.Millisecond
		w := start(func() (least, most time.Duration) { return slept - blur, slept + blur })
		time.Sleep(time.Second)
		require.Equal(t, time.Second, w.Elapsed())
		slept += time.Hour
		awake := w.Elapsed()
		require.Equal(t, time.Hour+time.Second-2*blur, awake)
		blur = time.Second
		require.Equal(t, awake, w.Elapsed(), "a slow reading takes nothing back")
	})
}

func TestTheKernelAddsNothingWhileTheMachineIsAwake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := Start()
		for range 1000 {
			require.Zero(t, w.Elapsed())
		}
	})
}
