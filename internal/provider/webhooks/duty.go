package webhooks

// This file keeps a sender running for each webhook, while this node leads the book.

import (
	"context"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/base/cadence"
	"github.com/airpact/airpact/internal/provider/book"
)

// turnInterval is how often changes are handed to senders, and how often a node looks whether it leads.
const turnInterval = 100 * time.Millisecond

// Run delivers until ctx ends. While there is no webhook it has no timer, and does not follow the index.
func (s *Service) Run(ctx context.Context) {
	edited := make(chan struct{}, 1)
	defer s.config.Book.Watch(hookPrefix, func(book.Event) { signal(edited) })()
	var (
		hooks []hook
		turn  <-chan time.Time
	)
	d := duty{service: s}
	defer d.serve(ctx, nil)
	for {
		stale := false
		select {
		case <-ctx.Done():
			return
		case <-edited:
			hooks, _ = s.localHooks(hookPrefix) // A book that cannot be read stops the node.
			stale = true
		case <-turn:
			turn = nil
			if d.router != nil {
				d.router.turn()
			}
		}
		if len(hooks) == 0 || !s.config.Book.IsLeader() {
			d.serve(ctx, nil)
		} else if stale || d.router == nil {
			d.serve(ctx, hooks)
		}
		if turn == nil && len(hooks) > 0 {
			turn = cadence.After(turnInterval)
		}
	}
}

// duty is what a node runs in order to deliver. It has a router exactly while it has senders.
type duty struct {
	service   *Service
	router    *router
	unobserve func()
	senders   map[hook]context.CancelFunc
	running   sync.WaitGroup
}

// serve starts and stops senders, so that only these webhooks have one.
func (d *duty) serve(ctx context.Context, hooks []hook) {
	if d.router == nil && len(hooks) > 0 {
		d.router = newRouter(d.service)
		d.unobserve = d.service.config.Proposer.Index.Observe(d.router)
	}
	unwanted := d.senders
	d.senders = map[hook]context.CancelFunc{}
	for _, h := range hooks {
		if d.senders[h] = unwanted[h]; d.senders[h] == nil {
			d.senders[h] = d.start(ctx, h)
		}
		delete(unwanted, h)
	}
	for _, stop := range unwanted {
		stop()
	}
	if d.router != nil && len(hooks) == 0 {
		d.unobserve()
		d.running.Wait()
		d.router = nil
	}
}

func (d *duty) start(ctx context.Context, h hook) context.CancelFunc {
	ctx, stop := context.WithCancel(ctx)
	r := d.router
	d.running.Go(func() { d.service.deliver(ctx, h, r) })
	return stop
}

// signal wakes the reader of a channel with room for one, and never blocks.
func signal(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
