package api

import (
	"context"
	"sync/atomic"
	"time"
)

// deadlineStep is how far from its own a request's deadline may be.
const deadlineStep = 20 * time.Millisecond

// deadlines lets requests that begin together share a timer, since setting one may wake a thread.
type deadlines struct{ newest atomic.Pointer[deadline] }

type deadline struct {
	context.Context //nolint:containedctx // it is the deadline
	release         context.CancelFunc
	from            time.Time
}

// after returns parent, ending about requestWait after began.
func (d *deadlines) after(parent context.Context, began time.Time) (context.Context, context.CancelFunc) {
	if parent.Done() != nil {
		return context.WithDeadline(parent, began.Add(requestWait))
	}
	shared := d.newest.Load()
	if shared == nil || began.Sub(shared.from).Abs() > deadlineStep {
		shared = &deadline{from: began}
		shared.Context, shared.release = context.WithDeadline(context.Background(), began.Add(requestWait))
		d.newest.Store(shared)
	}
	return &bounded{shared.Context, parent}, func() {}
}

// bounded is a shared deadline with one request's values.
type bounded struct {
	context.Context                 //nolint:containedctx // it is a context
	values          context.Context //nolint:containedctx // likewise
}

func (b *bounded) Value(key any) any {
	if value := b.values.Value(key); value != nil {
		return value
	}
	return b.Context.Value(key)
}
