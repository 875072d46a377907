package web

// This file keeps a rush of new TLS connections from holding up callers who are connected, and the log.
//
// A handshake costs as much as several queries, and anyone may ask for thousands at once. So each
// step of one, from the arrival of its bytes to its next read or write, takes one of a few turns.
// No turn is held while waiting for a client. The newest step goes first: a handshake that has
// begun then ends, and a caller who comes after a rush does not wait for all of it.

import (
	"container/list"
	"crypto/tls"
	"net"
	"runtime"
	"sync"
)

// turns are a server's turns at handshakes. None is free while any step waits.
type turns struct {
	mu      sync.Mutex
	free    int
	waiting list.List // of *greeter, oldest first
}

func turnCount() int { return max(1, runtime.GOMAXPROCS(0)/3) }

func (t *turns) awaited() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.waiting.Len() > 0
}

// greeter lies beneath TLS, and takes turns until the handshake has ended.
type greeter struct {
	net.Conn
	// Only the connection's own goroutine uses these until the handshake has ended, and then none changes them.
	ended, holding bool

	turns *turns
	// turns.mu guards these. granted receives false in place of a turn, once the connection is closed.
	place   *list.Element
	closed  bool
	granted chan bool
}

// Read ends the handshake first, if there is one.
func (c *conn) Read(p []byte) (int, error) {
	if g, ok := c.beneath.(*greeter); ok && !g.ended {
		_ = c.Conn.(*tls.Conn).Handshake() //nolint:noctx // It has the read's deadline, and the read repeats its error.
		g.giveBack()
		g.ended = true
	}
	return c.Conn.Read(p)
}

func (g *greeter) Read(p []byte) (int, error) {
	g.giveBack()
	n, err := g.Conn.Read(p)
	if err == nil && !g.ended {
		g.holding = g.take()
		if !g.holding {
			return 0, net.ErrClosed
		}
	}
	return n, err
}

func (g *greeter) Write(p []byte) (int, error) {
	g.giveBack()
	return g.Conn.Write(p)
}

// Close may be called from any goroutine.
func (g *greeter) Close() error {
	g.turns.mu.Lock()
	g.closed = true
	if g.place != nil {
		g.leaveLine(false)
	}
	g.turns.mu.Unlock()
	return g.Conn.Close()
}

func (g *greeter) take() bool {
	t := g.turns
	t.mu.Lock()
	switch {
	case g.closed:
		g.granted <- false
	case t.free > 0:
		t.free--
		g.granted <- true
	default:
		g.place = t.waiting.PushBack(g)
	}
	t.mu.Unlock()
	return <-g.granted
}

func (g *greeter) giveBack() {
	if !g.holding {
		return
	}
	g.holding = false
	t := g.turns
	t.mu.Lock()
	defer t.mu.Unlock()
	if newest := t.waiting.Back(); newest != nil {
		newest.Value.(*greeter).leaveLine(true)
	} else {
		t.free++
	}
}

// leaveLine needs turns.mu.
func (g *greeter) leaveLine(granted bool) {
	g.turns.waiting.Remove(g.place)
	g.place = nil
	g.granted <- granted
}
