package replica

import (
	"context"
	"sync"
)

// queue hands work to one goroutine, in batches, without ever blocking the
// sender. The core bounds how much there can be.
type queue[T any] struct {
	mu    sync.Mutex
	items []T
	ready chan struct{}
}

func newQueue[T any]() *queue[T] { return &queue[T]{ready: make(chan struct{}, 1)} }

func (q *queue[T]) push(items ...T) {
	if len(items) == 0 {
		return
	}
	q.hold(items...)
	q.wake()
}

// hold adds items that can wait for the next push or wake.
func (q *queue[T]) hold(items ...T) {
	q.mu.Lock()
	q.items = append(q.items, items...)
	q.mu.Unlock()
}

func (q *queue[T]) wake() {
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

// drain calls do with all that has gathered, again and again, until ctx ends or do fails.
func (q *queue[T]) drain(ctx context.Context, do func([]T) error) error {
	var batch []T
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-q.ready:
		}
		q.mu.Lock()
		batch, q.items = q.items, batch[:0]
		q.mu.Unlock()
		if len(batch) == 0 {
			continue
		}
		if err := do(batch); err != nil {
			return err
		}
		clear(batch)
	}
}
