package web

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/airpact/airpact/internal/rawtcp"
)

// conn is an accepted connection.
type conn struct {
	net.Conn
	socket *rawtcp.Conn // beneath any TLS
	head   unfinished
	last   incoming
	writer writer
}

// acceptor outlasts a shortage of files, at which fasthttp would stop serving.
type acceptor struct {
	net.Listener
	config *Config
}

func (a acceptor) Accept() (net.Conn, error) {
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
	c := &conn{Conn: socket, socket: socket, writer: writer{header: http.Header{}}}
	blank := http.Request{Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, Body: http.NoBody}
	c.last.blank = blank.WithContext(a.config.ConnContext(context.Background(), socket))
	if a.config.TLS != nil {
		c.Conn = tls.Server(socket, a.config.TLS)
	}
	return c
}
