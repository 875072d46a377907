package api

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// offer sends requests for some seconds through a lane, in simulated time, to a server that
// finishes capacity of them a second, in order. It returns how many were refused and the longest wait.
func offer(l *lane, now *time.Time, queue *[]time.Time, seconds float64, rate, capacity int) (refused int, longest time.Duration) {
	const step = 10 * time.Millisecond
	for range int(seconds * 100) {
		*now = now.Add(step)
		for range rate / 100 {
			if l.enter(*now, 1) {
				*queue = append(*queue, *now)
			} else {
				refused++
			}
		}
		uneven := capacity / 100 * (1 + now.Second()%2*2) / 2 // Half the capacity in one second, and half again more in the next.
		for range min(uneven, len(*queue)) {
			held := now.Sub((*queue)[0])
			*queue, longest = (*queue)[1:], max(longest, held)
			l.leave(1)
			l.observe(*now, held)
		}
	}
	return refused, longest
}

func TestALaneShedsThreeTimesItsCapacityAndRecoversAtOnce(t *testing.T) {
	for _, capacity := range []int{200, 2000, 20000} {
		l, now, queue := newLanes()[Read], time.Unix(0, 0), []time.Time{}
		_, longest := offer(l, &now, &queue, 5, 3*capacity, capacity)
		require.Less(t, longest, requestWait)
		refused, longest := offer(l, &now, &queue, 20, 3*capacity, capacity)
		require.InEpsilon(t, 20*2*capacity, refused, 0.1, "it serves its capacity")
		require.Less(t, longest, 3*laneTarget)

		offer(l, &now, &queue, 0.5, capacity/2, capacity)
		refused, _ = offer(l, &now, &queue, 5, capacity/2, capacity)
		require.Zero(t, refused)
	}
}

func TestALaneRidesOutAnElection(t *testing.T) {
	l, now, queue := newLanes()[Read], time.Unix(0, 0), []time.Time{}
	for _, phase := range []struct {
		seconds  float64
		capacity int
	}{{1, 6000}, {1.5, 0}, {3, 6000}} {
		refused, _ := offer(l, &now, &queue, phase.seconds, 1500, phase.capacity)
		require.Zero(t, refused)
	}
}

func TestQueriesBeyondTheProcessorsAreRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const work, offered = 3 * time.Millisecond, 5000
		gate := &turns{taken: make(chan struct{}, 1)}
		var served atomic.Int32
		var queries sync.WaitGroup
		for range offered {
			time.Sleep(work / 3)
			queries.Go(func() {
				began := time.Now()
				if !gate.take(t.Context()) {
					assert.Zero(t, time.Since(began))
					return
				}
				assert.Less(t, time.Since(began), 4*turnWait)
				time.Sleep(work)
				<-gate.taken
				served.Add(1)
			})
		}
		queries.Wait()
		require.InEpsilon(t, offered/3, served.Load(), 0.1)
	})
}
