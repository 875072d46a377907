package web

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math"
	"net/http"

	"github.com/valyala/fasthttp"
)

// bufferBytes is the longest head, a request's first line and headers, that fasthttp
// reads. Each connection has such a buffer, so a longer head is left to net/http's parser.
const bufferBytes = 16 << 10

// unfinished is the last bytes read since the last answer, and since any whole head.
type unfinished struct {
	bytes     []byte
	whole     bool // a request is being served
	afterBody bool // the rest of an unread body may come first, and hold a blank line that ends no head
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if head := &c.head; !head.whole {
		if !head.afterBody && bytes.Contains(p[:n], []byte("\r\n\r\n")) {
			head.bytes = nil
		} else {
			// A full buffer holds the last bytes read.
			head.bytes = append(head.bytes, p[:n]...)
			head.bytes = head.bytes[max(0, len(head.bytes)-bufferBytes):]
		}
	}
	return n, err
}

// readLong reads the request whose head has overflowed fasthttp's buffer. It ends the connection.
func (c *conn) readLong(fast *fasthttp.RequestCtx) (*http.Request, error) {
	if len(c.head.bytes) != bufferBytes { // It was pipelined, and its start is lost.
		return nil, ErrLongHeader
	}
	rest := &io.LimitedReader{R: c.Conn, N: MaxHeaderBytes - bufferBytes}
	r, err := http.ReadRequest(bufio.NewReader(io.MultiReader(bytes.NewReader(c.head.bytes), rest)))
	if err != nil {
		if rest.N == 0 {
			err = errors.Join(ErrLongHeader, err)
		}
		return nil, err
	}
	rest.N = math.MaxInt64
	fast.Request.Reset()
	fast.Request.Header.SetProtocol(r.Proto)
	fast.Request.Header.SetMethod(r.Method)
	fast.Response.SkipBody = fast.IsHead()
	return r.WithContext(c.last.blank.Context()), nil
}
