// Package meter sends open-loop load and measures it: when each request is
// due, how long its answer took from then, and what the servers spent.
//
// It knows nothing of airspace, so the etcd comparison uses the same method.
package meter

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Arrivals returns the times of independent arrivals (a Poisson process) at
// the given mean rate, in order, from zero up to length.
func Arrivals(rng *rand.Rand, perSecond float64, length time.Duration) []time.Duration {
	if perSecond <= 0 {
		return nil
	}
	due := make([]time.Duration, 0, int(perSecond*length.Seconds()*1.01))
	for s := rng.ExpFloat64() / perSecond; s < length.Seconds(); s += rng.ExpFloat64() / perSecond {
		due = append(due, time.Duration(s*float64(time.Second)))
	}
	return due
}

// Fire calls send(i) at start+due[i], however many earlier calls are still
// running, and returns when all have. It stops sending once ctx ends.
func Fire(ctx context.Context, start time.Time, due []time.Duration, send func(i int)) {
	c := crew{send: send}
	for i := range due {
		if !sleepUntil(ctx, start.Add(due[i])) {
			break
		}
		c.hand(i)
	}
	c.busy.Wait()
	for _, worker := range c.idle {
		close(worker)
	}
}

// crew reuses goroutines, since a new one has to grow its stack first. The
// last to finish goes first, so the thousands left by a stall stay asleep.
type crew struct {
	send func(i int)
	busy sync.WaitGroup
	mu   sync.Mutex
	idle []chan int
}

func (c *crew) hand(i int) {
	c.busy.Add(1)
	var worker chan int
	c.mu.Lock()
	if last := len(c.idle) - 1; last >= 0 {
		worker, c.idle = c.idle[last], c.idle[:last]
	}
	c.mu.Unlock()
	if worker == nil {
		worker = make(chan int, 1)
		go c.work(worker)
	}
	worker <- i
}

func (c *crew) work(jobs chan int) {
	for i := range jobs {
		c.send(i)
		c.mu.Lock()
		c.idle = append(c.idle, jobs)
		c.mu.Unlock()
		c.busy.Done()
	}
}

// sleepUntil reports whether ctx is still live at t. It sleeps in the kernel:
// an idle Go runtime rounds its timers up to a millisecond, which would be
// added to the waits being measured.
func sleepUntil(ctx context.Context, t time.Time) bool {
	for ctx.Err() == nil {
		left := time.Until(t)
		if left <= 0 {
			return true
		}
		timeout := unix.NsecToTimeval(int64(min(left, 50*time.Millisecond)))
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // a signal only ends the nap early
	}
	return false
}
