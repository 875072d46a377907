package web

import (
	"errors"
	"io"
	"net/http"
	"net/url"

	"github.com/valyala/fasthttp"
)

// incoming is a connection's latest request. The next is mostly the same, and
// keeps whatever has not changed. All else is copied, since fasthttp uses its memory again.
type incoming struct {
	blank   *http.Request // has the connection's context
	request http.Request
	body    body

	method, host, target string
	url                  *url.URL
	header               http.Header
	lines                []line // of header, in order
}

type line struct{ name, value string }

func (in *incoming) next(fast *fasthttp.RequestCtx) (*http.Request, error) {
	head := &fast.Request.Header
	if in.url == nil || in.target != string(head.RequestURI()) {
		var err error
		in.target = string(head.RequestURI())
		in.url, err = url.ParseRequestURI(in.target)
		if err != nil {
			return nil, err
		}
	}
	update(&in.method, head.Method())
	update(&in.host, head.Host())
	in.readHeader(head)
	in.request, in.body = *in.blank, body{}
	r := &in.request
	r.Method, r.Host, r.URL, r.Header = in.method, in.host, in.url, in.header
	if stream := fast.RequestBodyStream(); stream != nil {
		in.body = body{stream, head.ContentLength()}
		r.Body, r.ContentLength = &in.body, int64(head.ContentLength())
	}
	return r, nil
}

func (in *incoming) readHeader(head *fasthttp.RequestHeader) {
	n, changed := 0, in.header == nil
	for name, value := range head.All() {
		if string(name) == fasthttp.HeaderContentLength {
			continue
		}
		if n == len(in.lines) {
			in.lines = append(in.lines, line{})
		}
		newName, newValue := update(&in.lines[n].name, name), update(&in.lines[n].value, value)
		n, changed = n+1, changed || newName || newValue
	}
	if !changed && n == len(in.lines) {
		return
	}
	in.lines, in.header = in.lines[:n], make(http.Header, n)
	for _, l := range in.lines {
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

// body reports a connection that ends before the declared length, which fasthttp takes for the body's end.
type body struct {
	stream  io.Reader
	missing int // negative if the body is chunked
}

func (b *body) Read(p []byte) (int, error) {
	n, err := b.stream.Read(p)
	b.missing -= n
	if b.missing > 0 && errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

func (b *body) Close() error { return nil }
