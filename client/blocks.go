package client

import (
	"bytes"
	"errors"
	"io"
)

const (
	maxEventBytes = 32 << 20
	longReadBytes = 32 << 10
)

var errLongEvent = errors.New("client: an event is too long")

// blocks splits a stream at its blank lines. It borrows memory for a long block
// and waits with little, so a program can hold thousands of streams.
type blocks struct {
	from   io.Reader
	err    error
	unread []byte // the end of what is in long if there is one, and else in short
	long   *bytes.Buffer
	short  [4000]byte
}

// next returns a block, which is good until the next call.
func (b *blocks) next() ([]byte, error) {
	for searched := 0; ; b.fill() {
		if at := bytes.Index(b.unread[searched:], []byte("\n\n")); at >= 0 {
			block := b.unread[:searched+at]
			b.unread = b.unread[searched+at+2:]
			return block, nil
		}
		searched = max(0, len(b.unread)-1)
		switch {
		case errors.Is(b.err, io.EOF):
			return nil, io.ErrUnexpectedEOF
		case b.err != nil:
			return nil, b.err
		case searched > maxEventBytes:
			return nil, errLongEvent
		}
	}
}

// fill adds to unread.
func (b *blocks) fill() {
	var n int
	if len(b.unread) == 0 {
		if b.long != nil {
			release(b.long)
			b.long = nil
		}
		n, b.err = b.from.Read(b.short[:])
		b.unread = b.short[:n]
		return
	}
	if b.long == nil {
		b.long = buffers.Get().(*bytes.Buffer)
		b.long.Write(b.unread)
	}
	b.long.Next(b.long.Len() - len(b.unread))
	b.long.Grow(longReadBytes)
	room := b.long.AvailableBuffer()
	n, b.err = b.from.Read(room[:cap(room)])
	b.long.Write(room[:n])
	b.unread = b.long.Bytes()
}
