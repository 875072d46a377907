package sender

// This file keeps a generator from drowning in its own handshakes.
//
// One generator stands for hundreds of operators. After a stall they all want more connections at once, and the
// handshakes take its processors. Each then lasts so long that the node drops it, and it is made again.
// So they take turns. A request's wait for its turn is part of the wait that is measured.

import (
	"context"
	"crypto/tls"
	"net"
)

// greetingsAtOnce opens about a thousand connections a second to a node that is 2 ms away.
const greetingsAtOnce = 4

// Greeter opens TLS connections to one node, a few at a time.
type Greeter struct {
	config *tls.Config
	turns  chan struct{}
}

// NewGreeter takes a nil config to trust the system's authorities.
func NewGreeter(config *tls.Config, hostname string) *Greeter {
	if config = config.Clone(); config == nil {
		config = new(tls.Config)
	}
	config.ServerName = hostname
	return &Greeter{config, make(chan struct{}, greetingsAtOnce)}
}

// Greet dials in its turn, and shakes hands. Any failure is that of a dial, since no request has been sent.
func (g *Greeter) Greet(ctx context.Context, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	select {
	case g.turns <- struct{}{}:
		defer func() { <-g.turns }()
	case <-ctx.Done():
		return nil, &net.OpError{Op: "dial", Err: ctx.Err()}
	}
	plain, err := dial(ctx)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(plain, g.config)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = plain.Close()
		return nil, &net.OpError{Op: "dial", Err: err}
	}
	return conn, nil
}
