package api

// This file puts the API on a listener, and lets a request find out whether its client has hung up.

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"syscall"
	"time"

	"github.com/airpact/airpact/internal/serve/web"
)

// Web is a server of the API on a listener.
type Web struct {
	*web.Server
	endStreams func()
}

// Web returns a server for s, with the timeouts that the API's promises rest on. secure may be nil.
func (s *Server) Web(secure *tls.Config) Web {
	return Web{endStreams: s.stop, Server: web.New(web.Config{
		Handler: s, TLS: secure, ConnContext: withConn, Refuse: s.refuse, Logger: s.config.Logger,
		ReadTimeout: requestWait, WriteTimeout: sendWait, IdleTimeout: idleWait,
	})}
}

// Shutdown ends event streams, and waits for other requests.
func (w Web) Shutdown(ctx context.Context) error {
	w.endStreams()
	return w.Server.Shutdown(ctx)
}

// HTTPServer is Web for a caller that needs HTTP/2.
func (s *Server) HTTPServer() *http.Server {
	return &http.Server{
		Handler: s, ReadTimeout: requestWait, WriteTimeout: sendWait, IdleTimeout: idleWait,
		ErrorLog: slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelWarn),
	}
}

// refuse answers what could not be read as a request.
func (s *Server) refuse(w http.ResponseWriter, cause error) {
	NameAnswer(w)
	c := s.newCall(w, new(http.Request), new(Route))
	switch {
	case errors.Is(cause, web.ErrLongHeader):
		c.fail(errLongHeader)
	case errors.Is(cause, os.ErrDeadlineExceeded):
		c.fail(errSlowBody)
	default:
		c.fail(invalid("request", "is not valid HTTP/1.1"))
	}
	c.finish()
}

type connKey struct{}

// withConn lets requests find the socket beneath their connection.
func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// WatchClient returns a context that also ends when the client hangs up, which a
// request's own does not. The body must have been read. Call stop before the handler returns.
func WatchClient(ctx context.Context) (watched context.Context, stop func()) {
	conn, ok := ctx.Value(connKey{}).(interface {
		net.Conn
		syscall.Conn
	})
	if !ok {
		return ctx, func() {}
	}
	watched, cancel := context.WithCancel(ctx)
	raw, _ := conn.SyscallConn() // It fails only for a nil connection.
	done := make(chan struct{})
	_ = conn.SetReadDeadline(time.Time{})
	go func() {
		defer close(done)
		defer cancel()
		_ = raw.Read(func(uintptr) bool { return hungUp(conn) }) // It is called again whenever more arrives.
	}()
	return watched, func() {
		_ = conn.SetReadDeadline(time.Now())
		<-done
	}
}
