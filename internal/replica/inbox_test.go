package replica

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/replica/core"
)

func noEvent(*core.Core) {}

// busyRun returns a stopped run whose inbox seems to be served, and what has a goroutine serve it in earnest.
func busyRun() (u *run, serve func()) {
	u = &run{stopped: true}
	u.inbox.serving = true
	u.tell(noEvent)
	return u, func() { u.serve(0) }
}

func TestAPeerWaitsOnceItsMessagesAreManyOrLarge(t *testing.T) {
	for sizeBytes, left := range map[int]int{mostLeftBytes: mostLeft - 1, mostLeftBytes + 1: 0} {
		synctest.Test(t, func(t *testing.T) {
			u, serve := busyRun()
			read := 0
			go func() {
				for ; read < 2*mostLeft; read++ {
					u.receive(sizeBytes, noEvent)
				}
			}()
			synctest.Wait()
			require.Equal(t, left, read)
			serve()
			synctest.Wait()
			require.Equal(t, 2*mostLeft, read)
		})
	}
}

func TestNoEventIsLeftInTheInboxHoweverManyCame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u, serve := busyRun()
		taken := make(chan bool, 3*mostServed)
		for range cap(taken) {
			go func() { taken <- u.with(noEvent) }()
		}
		synctest.Wait()
		require.Empty(t, taken)
		serve()
		for range cap(taken) {
			require.False(t, <-taken, "the run has stopped")
		}
		synctest.Wait()
		require.False(t, u.inbox.serving)
	})
}
