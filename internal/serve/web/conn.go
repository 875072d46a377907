package web

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/base/rawtcp"
)

// conn is an accepted connection.
type conn struct {
	net.Conn
	socket  *rawtcp.Conn // beneath any TLS
	greeter *greeter     // between the two, or nil
	last    incoming
	writer  writer
	// refused is set once the client has been told that it sent no request.
	refused atomic.Bool

	crowd *crowd
	// idleSince is in Unix nanoseconds, or busy. Only the connection's own goroutine uses trusted.
	idleSince atomic.Int64
	trusted   bool
	// crowd.mu guards these.
	opened   time.Time
	stranger *list.Element
	dropped  bool
}

// lingerWait is how long a refused client has to read why.
const lingerWait = 500 * time.Millisecond

// Close lingers after a refusal, since closing with bytes unread would reset the connection and lose the answer.
func (c *conn) Close() error {
	defer c.crowd.remove(c)
	if c.refused.Swap(false) && c.socket.CloseWrite() == nil {
		time.Sleep(lingerWait)
	}
	return c.Conn.Close()
}

// acceptor outlasts a shortage of files, at which fasthttp would stop serving.
type acceptor struct {
	net.Listener
	config *Config
	crowd  *crowd
	turns  turns
}

func (a acceptor) Accept() (net.Conn, error) {
	a.turns.take() // It has its turn once every step that was waiting has had one.
	a.turns.giveBack()
	for {
		accepted, err := a.Listener.Accept()
		if err == nil {
			return a.open(accepted), nil
		}
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		}
		a.config.Logger.Warn("cannot accept a client's connection", "error", err)
		time.Sleep(100 * time.Millisecond)
	}
}

// Close takes a listener that its owner has closed already as no failure.
func (a acceptor) Close() error {
	if err := a.Listener.Close(); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

func (a acceptor) open(accepted net.Conn) *conn {
	socket := rawtcp.New(accepted).(*rawtcp.Conn)
	c := &conn{Conn: socket, socket: socket, crowd: a.crowd, writer: writer{header: http.Header{}}}
	blank := http.Request{Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, Body: http.NoBody, RemoteAddr: accepted.RemoteAddr().String()}
	c.last.blank = blank.WithContext(a.config.ConnContext(context.Background(), socket))
	if a.config.TLS != nil {
		c.greeter = &greeter{Conn: socket, turns: a.turns}
		c.Conn = tls.Server(c.greeter, a.config.TLS)
	}
	for _, unwanted := range a.crowd.add(c) {
		_ = unwanted.socket.Close() // Its goroutine then finds it closed, and ends.
	}
	return c
}
