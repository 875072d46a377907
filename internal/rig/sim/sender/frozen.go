package sender

// This file leaves a frozen node as the Go client does, with one watch for all the calls at a node.

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/base/balance"
)

const watchEvery = 10 * time.Millisecond

var errFrozen = errors.New("the node gives no sign of life, and another does")

type watch struct {
	calls   atomic.Int32
	running atomic.Bool
	open    sync.Map // of *watchedConn
	dials   sync.Map // of *context.CancelFunc
}

type watchedConn struct {
	net.Conn
	of *watch
}

func (w *watch) follow(conn net.Conn) net.Conn {
	watched := &watchedConn{conn, w}
	w.open.Store(watched, nil)
	return watched
}

func (c *watchedConn) Close() error {
	c.of.open.Delete(c)
	return c.Conn.Close()
}

// begin counts a call as in progress, and sees to it that the node is watched. A call at an idle node starts its silence afresh.
func (c *Connections) begin(h *host, now time.Time) {
	if h.watch.calls.Add(1) == 1 {
		h.life.NoteLife(now)
	}
	if !c.config.Plain && len(c.hosts) > 1 && !h.watch.running.Load() && h.watch.running.CompareAndSwap(false, true) {
		go c.keepWatch(h)
	}
}

// keepWatch runs while a node has calls. If it is frozen, they time out at once, and idle connections stay whole.
func (c *Connections) keepWatch(h *host) {
	lives := make([]*life, len(c.hosts))
	for i, other := range c.hosts {
		lives[i] = &other.life
	}
	for w := &h.watch; ; time.Sleep(watchEvery) {
		if w.calls.Load() == 0 {
			if w.running.Store(false); w.calls.Load() == 0 || !w.running.CompareAndSwap(false, true) {
				return
			}
		}
		if h.life.Silence() >= balance.QuietFor && balance.Examine(&h.life, lives, attemptTimeout, c.probe) {
			w.open.Range(func(conn, _ any) bool {
				_ = conn.(net.Conn).SetDeadline(time.Now()) // It fails only for one that has just closed.
				return true
			})
			w.dials.Range(func(cancel, _ any) bool { // A machine that has gone answers no dial either.
				(*cancel.(*context.CancelFunc))()
				return true
			})
		}
	}
}

// life is what all the senders know of whether a node runs.
type life struct {
	balance.Node
	healthz string
}

func (c *Connections) probe(ctx context.Context, at *life) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, at.healthz, nil)
	if err != nil {
		return false
	}
	response, err := c.probes.RoundTrip(request)
	if err != nil {
		return false
	}
	_, _ = io.Copy(io.Discard, response.Body)
	_ = response.Body.Close()
	at.NoteLife(time.Now())
	return true
}
