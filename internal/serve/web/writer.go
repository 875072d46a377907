package web

import (
	"bufio"
	"bytes"
	"net"
	"net/http"
	"net/http/httputil"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	// GatherBytes is the longest answer that is sent whole, and the most of any that is copied at a time.
	GatherBytes = 1 << 20
	// oneWriteBytes is the longest body that fits in a connection's buffer beside its headers.
	oneWriteBytes = 3 << 10
)

var (
	bodies  = sync.Pool{New: func() any { return new(gathered) }}
	framers = sync.Pool{New: func() any { return bufio.NewWriter(nil) }}
)

// gathered is what a handler has written and is not yet sent. No connection keeps one.
type gathered struct{ bytes.Buffer }

// SupportsBodyWriteTo spares fasthttp a copy.
func (g *gathered) SupportsBodyWriteTo() bool { return true }

func (g *gathered) Close() error {
	g.Reset()
	if g.Cap() <= 2*GatherBytes {
		bodies.Put(g)
	}
	return nil
}

// writer gathers an answer for fasthttp to send. One that is flushed or grows
// long becomes a stream: it is written to the connection directly, and ends it.
type writer struct {
	fast   *fasthttp.RequestCtx
	conn   *conn
	header http.Header
	body   *gathered // nil while there is nothing

	// timeout is how long sending each part may take, unless its handler sets a deadline.
	timeout            time.Duration
	streaming, chunked bool
}

func (s *Server) newWriter(fast *fasthttp.RequestCtx) *writer {
	c := fast.Conn().(*conn)
	clear(c.writer.header)
	c.ownDeadline.Store(false)
	c.writer = writer{fast: fast, conn: c, header: c.writer.header, timeout: s.config.WriteTimeout}
	return &c.writer
}

func (w *writer) Header() http.Header    { return w.header }
func (w *writer) WriteHeader(status int) { w.fast.SetStatusCode(status) }

func (w *writer) SetReadDeadline(t time.Time) error { return w.fast.SetReadDeadline(t) }

func (w *writer) SetWriteDeadline(t time.Time) error {
	w.conn.ownDeadline.Store(true)
	return w.fast.SetWriteDeadline(t)
}

func (w *writer) Write(p []byte) (written int, _ error) {
	for written < len(p) {
		if w.body == nil {
			w.body = bodies.Get().(*gathered)
		}
		part := p[written:min(len(p), written+GatherBytes+1-w.body.Len())]
		w.body.Write(part)
		written += len(part)
		if w.body.Len() > GatherBytes {
			if err := w.FlushError(); err != nil {
				return written, err
			}
		}
	}
	return written, nil
}

// WhenSent calls done once the answer that w writes has gone to the kernel, or been given up.
// That may be after its handler has returned. Call it last, and once.
func WhenSent(w http.ResponseWriter, done func()) {
	if own, ok := w.(*writer); ok {
		own.conn.whenSent = done
	} else {
		done()
	}
}

// FlushError is what http.ResponseController.Flush calls.
func (w *writer) FlushError() error { return w.send(false) }

// send writes to a stream. An error stays in the bufio.Writer until its Flush.
func (w *writer) send(last bool) error {
	out := framers.Get().(*bufio.Writer)
	defer framers.Put(out)
	out.Reset(w.conn)
	defer out.Reset(nil)
	if !w.conn.ownDeadline.Load() {
		_ = w.conn.SetWriteDeadline(time.Now().Add(w.timeout))
	}
	if !w.streaming {
		w.beginStream(out)
	}
	if body := w.body; body != nil {
		defer body.Close()
		w.body = nil
		switch {
		case w.fast.IsHead():
		case w.chunked:
			w.inOneWrite(body)
			_, _ = body.WriteTo(httputil.NewChunkedWriter(out))
		default:
			_, _ = body.WriteTo(out)
		}
	}
	if last && w.chunked && !w.fast.IsHead() {
		_, _ = out.WriteString("0\r\n\r\n")
	}
	return out.Flush()
}

func (w *writer) beginStream(out *bufio.Writer) {
	w.detach()
	w.copyHeader()
	head := &w.fast.Response.Header
	head.SetConnectionClose()
	w.streaming = true
	switch {
	case w.header.Get("Content-Length") != "":
	case w.fast.Request.Header.IsHTTP11():
		w.chunked = true
		head.SetContentLength(-1)
	default:
		head.SetContentLength(-2) // It ends with the connection.
	}
	_ = head.Write(out)
}

// inOneWrite sends a body in one system call, where a buffer would make two and TLS one for each record.
func (w *writer) inOneWrite(body *gathered) {
	if body.Len() > oneWriteBytes && !w.fast.IsHead() {
		w.conn.socket.Gather(body.Len())
	}
}

// detach has fasthttp close the connection without another word.
func (w *writer) detach() {
	w.fast.HijackSetNoResponse(true)
	w.fast.Hijack(func(net.Conn) {})
}

func (w *writer) copyHeader() {
	for name, values := range w.header {
		for _, value := range values {
			w.fast.Response.Header.Add(name, value)
		}
	}
}

func (w *writer) finish() {
	if w.streaming {
		w.conn.lingers.Store(w.send(true) == nil) // A client that has gone is not told.
		return
	}
	if !w.conn.ownDeadline.Load() {
		// Unless a handler has set a deadline, fasthttp keeps the answer back while a
		// pipelined request is served, and that request's stream would overtake it.
		_ = w.SetWriteDeadline(time.Now().Add(w.timeout))
	}
	w.copyHeader()
	if w.body != nil {
		w.conn.lingers.Store(w.body.Len() > oneWriteBytes)
		w.inOneWrite(w.body)
		w.fast.SetBodyStream(w.body, w.body.Len())
	}
}
