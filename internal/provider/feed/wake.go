package feed

import (
	"context"
	"sync"
	"time"
)

const (
	// wakeGroup readers may be woken at once. A crowd is woken in such groups,
	// wakePause apart, or in larger ones if that would take over wakeRound.
	wakeGroup = 8
	wakePause = 2 * time.Millisecond
	wakeRound = 60 * time.Millisecond
)

// waker lets a crowd of readers send at an even pace. Woken all at once, they
// would fill the scheduler's queues ahead of the node's writers. A reader takes
// all that has come by its turn, so a crowd costs one write each in a round,
// however many changes there are.
type waker struct {
	work chan struct{}

	mu    sync.Mutex
	queue []*Reader // those that are queued, in order of arrival
	// crowd is the longest that the queue has been since it was empty.
	crowd int
}

// wake wakes a few readers now, and many in their turn.
func (w *waker) wake(readers []*Reader) {
	if len(readers) <= wakeGroup {
		for _, r := range readers {
			r.Wake()
		}
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, r := range readers {
		if !r.queued {
			r.queued, w.queue = true, append(w.queue, r)
		}
	}
	w.crowd = max(w.crowd, len(w.queue))
	signal(w.work)
}

func (w *waker) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.work:
		}
		for last := time.Now().Add(-wakePause); ; time.Sleep(wakePause) {
			now := time.Now()
			if !w.turn(now.Sub(last)) {
				break
			}
			last = now
		}
	}
}

// turn wakes as many readers as are due after a pause, and reports whether any are left.
func (w *waker) turn(pause time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	due := min(len(w.queue), max(wakeGroup, 1+int(int64(w.crowd)*int64(pause)/int64(wakeRound))))
	for _, r := range w.queue[:due] {
		r.queued = false
		r.Wake()
	}
	clear(w.queue[:due])
	w.queue = w.queue[due:]
	if len(w.queue) == 0 {
		w.crowd = 0
	}
	return len(w.queue) > 0
}
