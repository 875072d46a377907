package web

// This file reads a request. fasthttp parses its head, and net/http its chunks.

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/valyala/fasthttp"
	"golang.org/x/net/http/httpguts"
)

// skipBytes is how much of an unread body is skipped before its connection is given up.
const skipBytes = 256 << 10

var errBadHost = errors.New("the request's host is not valid")

// input is what reading takes. A connection has one only while it has unread bytes,
// so a worker that serves one connection after another finds it in its cache.
type input struct {
	bytes *bufio.Reader
	head  fasthttp.RequestHeader
}

var inputs = sync.Pool{New: func() any { return &input{bytes: bufio.NewReaderSize(nil, MaxHeaderBytes)} }}

// incoming is a connection's latest request. The next is mostly the same, and
// keeps whatever has not changed. All else is copied, since fasthttp uses its memory again.
type incoming struct {
	blank   *http.Request // has the connection's context
	request http.Request
	body    body
	input   *input // may be nil
	// isOld is set for HTTP/1.0, and isLast if no request can follow.
	isOld, isLast bool

	method, host, target string
	url                  *url.URL
	header               http.Header
	lines                []line // of header, in order
}

type line struct {
	name, value string
	nth         int // of the values with that name
}

// await returns once there is a byte to read.
func (in *incoming) await(from io.Reader) error {
	if in.input == nil {
		in.input = inputs.Get().(*input)
		in.input.bytes.Reset(from)
	}
	_, err := in.input.bytes.Peek(1)
	return err
}

// release gives back the input, unless it is still needed.
func (in *incoming) release() {
	if in.input != nil && in.input.bytes.Buffered() == 0 && in.body.left == 0 {
		in.input.bytes.Reset(nil)
		inputs.Put(in.input)
		in.input, in.body = nil, body{}
	}
}

// next reads a head, after await.
func (in *incoming) next() (err error) {
	in.request, in.body, in.isOld, in.isLast = *in.blank, body{}, false, true
	head := &in.input.head
	if err := head.Read(in.input.bytes); err != nil {
		return err
	}
	if update(&in.target, head.RequestURI()) {
		if in.url, err = url.ParseRequestURI(in.target); err != nil {
			return err
		}
	}
	if update(&in.host, head.Host()) && !httpguts.ValidHostHeader(in.host) || in.url.User != nil {
		return errBadHost
	}
	update(&in.method, head.Method())
	in.readHeader(head)
	in.isOld, in.isLast = !head.IsHTTP11(), head.ConnectionClose()
	r := &in.request
	r.Method, r.Host, r.URL, r.Header = in.method, cmp.Or(in.url.Host, in.host), in.url, in.header
	if length := head.ContentLength(); length > 0 || length == chunked {
		in.body = body{input: in.input, left: length}
		r.Body, r.ContentLength = &in.body, int64(length)
	}
	return nil
}

func (in *incoming) expectsContinue() bool {
	expect := in.header["Expect"]
	return !in.isOld && len(expect) > 0 && strings.EqualFold(expect[0], "100-continue")
}

// readHeader makes the map again only if the names have changed. A credential or a basis changes far more often.
func (in *incoming) readHeader(head *fasthttp.RequestHeader) {
	n, renamed := 0, in.header == nil
	for name, value := range head.All() {
		if string(name) == fasthttp.HeaderContentLength {
			continue
		}
		if n == len(in.lines) {
			in.lines = append(in.lines, line{})
		}
		l := &in.lines[n]
		renamed = update(&l.name, name) || renamed
		if update(&l.value, value) && !renamed {
			values := slices.Clone(in.header[l.name]) // A handler may have passed the last request's on.
			values[l.nth], in.header[l.name] = l.value, values
		}
		n++
	}
	if !renamed && n == len(in.lines) {
		return
	}
	in.lines, in.header = in.lines[:n], make(http.Header, n)
	for i, l := range in.lines {
		in.lines[i].nth = len(in.header[l.name])
		in.header[l.name] = append(in.header[l.name], l.value)
	}
}

func update(text *string, to []byte) (changed bool) {
	if *text == string(to) {
		return false
	}
	*text = string(to)
	return true
}

// chunked is the length of a body that has not declared one, for fasthttp and net/http alike.
const chunked = -1

// body reads no further than a request's end.
type body struct {
	input *input
	// left is how many bytes are unread, or chunked until the trailer has been read.
	left   int
	chunks io.Reader
	// failure is final, since nobody knows any longer where the next request begins.
	failure error
}

func (b *body) Read(p []byte) (n int, err error) {
	switch {
	case b.failure != nil:
		return 0, b.failure
	case b.left == 0:
		return 0, io.EOF
	case b.left == chunked:
		n, err = b.readChunks(p)
	default:
		n, err = b.input.bytes.Read(p[:min(len(p), b.left)])
		b.left -= n
	}
	if b.left == 0 {
		return n, io.EOF
	}
	if b.failure = err; errors.Is(err, io.EOF) {
		b.failure = io.ErrUnexpectedEOF
	}
	return n, b.failure
}

func (b *body) readChunks(p []byte) (int, error) {
	if b.chunks == nil {
		b.chunks = httputil.NewChunkedReader(b.input.bytes)
	}
	n, err := b.chunks.Read(p)
	if errors.Is(err, io.EOF) {
		if err = b.input.head.ReadTrailer(b.input.bytes); err == nil {
			b.left = 0
		}
	}
	return n, err
}

// mayBeSkipped reports false if skip is sure to fail.
func (b *body) mayBeSkipped() bool { return b.failure == nil && b.left <= skipBytes }

// skip reports whether it has reached the next request.
func (b *body) skip() bool {
	if b.left != 0 {
		_, _ = io.CopyN(io.Discard, b, skipBytes+1) // What is left tells.
	}
	return b.left == 0
}

func (b *body) Close() error { return nil }
