package web

// This file keeps a rush of new TLS connections from holding up the log, and callers who are connected.
//
// A handshake costs as much as several queries, and anyone may ask for thousands at once. So each
// step of one, from the arrival of its bytes to its next read or write, takes one of a few turns.
// No turn is held while waiting for a client. Accepting a connection waits in the same line, so
// the line stays short, and the rest of a rush waits in the kernel, where it costs nothing.

import (
	"crypto/tls"
	"net"
	"runtime"
)

// turns holds an item for each turn that is taken.
type turns chan struct{}

func newTurns() turns { return make(turns, max(1, runtime.GOMAXPROCS(0)/3)) }

func (t turns) take()     { t <- struct{}{} }
func (t turns) giveBack() { <-t }

// greeter lies beneath TLS, and takes turns until the handshake has ended.
type greeter struct {
	net.Conn
	turns turns
	// Only the connection's own goroutine uses these until the handshake has ended, and then none changes them.
	ended, holding bool
}

// Read ends the handshake first, if there is one.
func (c *conn) Read(p []byte) (int, error) {
	if g := c.greeter; g != nil && !g.ended {
		_ = c.Conn.(*tls.Conn).Handshake() //nolint:noctx // It has the read's deadline, and the read repeats its error.
		g.endStep()
		g.ended = true
	}
	return c.Conn.Read(p)
}

func (g *greeter) Read(p []byte) (int, error) {
	g.endStep()
	n, err := g.Conn.Read(p)
	if err == nil && !g.ended {
		g.turns.take()
		g.holding = true
		runtime.Gosched() // Other work goes first, and even on one processor the line forms.
	}
	return n, err
}

func (g *greeter) Write(p []byte) (int, error) {
	g.endStep()
	return g.Conn.Write(p)
}

func (g *greeter) endStep() {
	if g.holding {
		g.holding = false
		g.turns.giveBack()
	}
}
