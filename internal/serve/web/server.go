// Package web serves an http.Handler through fasthttp.
//
// net/http starts a goroutine for each request to watch its connection, and
// wakes it again to stop it. That costs more than a small query does. Here a
// request stays on its connection's goroutine, and its context does not end
// when its client leaves. A handler that needs to know asks the socket.
//
// The server also bounds its connections (crowd.go) and the TLS handshakes that
// it works on at once (handshakes.go), so that clients cannot starve the node's logs.
//
// A handler must not change its request's URL or headers, nor keep the request
// or the writer after it returns: the connection uses them again.
package web

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"time"

	"github.com/valyala/fasthttp"
)

// MaxHeaderBytes bounds a request's first line and headers together. Each connection has a buffer of this size.
const MaxHeaderBytes = 16 << 10

// Config is what a Server is made from.
type Config struct {
	Handler http.Handler
	// TLS is nil for plain HTTP.
	TLS *tls.Config
	// ConnContext derives the context of a connection's requests from its socket.
	ConnContext func(context.Context, net.Conn) context.Context
	// Refuse answers what could not be read as a request. Its cause is os.ErrDeadlineExceeded if that was too slow.
	Refuse                                 func(w http.ResponseWriter, cause error)
	ReadTimeout, WriteTimeout, IdleTimeout time.Duration
	Logger                                 *slog.Logger
}

// ErrLongHeader is the cause for a request past MaxHeaderBytes.
var ErrLongHeader = errors.New("the request's line and headers are too long")

// Server is an HTTP/1.1 server.
type Server struct {
	config Config
	fast   fasthttp.Server
	crowd  crowd
	turns  turns
}

// New returns a server.
func New(config Config) *Server {
	s := &Server{config: config, turns: newTurns(), crowd: crowd{limit: connectionLimit(), known: map[*conn]struct{}{}}}
	s.fast = fasthttp.Server{
		Handler: s.serve, ErrorHandler: s.refuse, ConnState: changed, Logger: quiet{config.Logger},
		ReadTimeout: config.ReadTimeout, WriteTimeout: config.WriteTimeout, IdleTimeout: config.IdleTimeout,
		ReadBufferSize: MaxHeaderBytes, WriteBufferSize: oneWriteBytes + 1024, LazyRequestTime: true,
		// A body is left for the handler to read, once it has room for it.
		StreamRequestBody: true, MaxRequestBodySize: 1, DisablePreParseMultipartForm: true,
		NoDefaultServerHeader: true, NoDefaultContentType: true, SecureErrorLogMessage: true, CloseOnShutdown: true,
	}
	return s
}

// Serve takes a listener for TCP, and returns once the server is shut down or the listener is closed.
func (s *Server) Serve(listener net.Listener) error {
	return s.fast.Serve(acceptor{listener, &s.config, &s.crowd, s.turns})
}

// Shutdown stops taking requests, and waits for those in progress.
func (s *Server) Shutdown(ctx context.Context) error { return s.fast.ShutdownWithContext(ctx) }

func (s *Server) serve(fast *fasthttp.RequestCtx) {
	c := fast.Conn().(*conn)
	c.idleSince.Store(busy)
	if r, err := c.last.next(fast); err != nil {
		s.refuse(fast, err)
	} else {
		s.handle(s.newWriter(fast), r)
	}
	c.idleSince.Store(time.Now().UnixNano())
}

func (s *Server) handle(w *writer, r *http.Request) {
	defer func() {
		if cause := recover(); cause != nil {
			if cause != http.ErrAbortHandler { //nolint:errorlint // It is a panic's value.
				s.config.Logger.Error("a request failed", "error", cause, "stack", string(debug.Stack()))
			}
			w.detach()
		}
	}()
	s.config.Handler.ServeHTTP(w, r)
	w.finish()
}

func (s *Server) refuse(fast *fasthttp.RequestCtx, cause error) {
	c := fast.Conn().(*conn)
	if _, long := errors.AsType[*fasthttp.ErrSmallBuffer](cause); long {
		cause = ErrLongHeader
	}
	if errors.Is(cause, os.ErrDeadlineExceeded) && !c.asking {
		_ = c.Close() // The client has asked nothing, and would take an answer for its next request's.
		return
	}
	w := s.newWriter(fast)
	s.config.Refuse(w, cause)
	w.finish()
	c.lingers.Store(true)
}

// quiet takes fasthttp's complaints. Anyone can send nonsense or fail a handshake, at any rate, so that is no warning.
type quiet struct{ logger *slog.Logger }

func (q quiet) Printf(format string, args ...any) { q.logger.Debug(fmt.Sprintf(format, args...)) }
