package f3548

// This file makes the text of notifications cheaply, since one may list thousands of subscriptions.

import (
	"bytes"
	"slices"
	"sync"

	"github.com/airpact/airpact/internal/rules/standard/tally"
)

// noticeCache is the text of one URL's latest notices, up to their counts. A crowd's next are mostly the same.
type noticeCache struct {
	who   []*tally.Subscriber
	heads []byte // beside who; all are of one length
}

func (r *noticeCache) appendNotices(dst []byte, notices []tally.Notice) []byte {
	size := len(appendNoticeHead(nil, notices[0]))
	if more := len(notices) - len(r.who); more > 0 {
		r.who, r.heads = append(r.who, make([]*tally.Subscriber, more)...), append(r.heads, make([]byte, more*size)...)
	}
	dst = append(slices.Grow(dst, len(notices)*(size+8)), '[')
	for i, n := range notices {
		head := r.heads[i*size:][:size]
		if r.who[i] != n.Subscriber {
			r.who[i], head = n.Subscriber, appendNoticeHead(head[:0], n)
		}
		dst = append(appendNoticeTail(append(dst, head...), n), ',')
	}
	dst[len(dst)-1] = ']'
	return dst
}

// body is a notification's text. A crowd's is long, so its buffer is used again
// once the transport has closed it, which may be after the answer.
type body struct {
	mu     sync.Mutex
	text   bytes.Reader
	buffer *[]byte // nil once closed
}

var bodyBuffers = sync.Pool{New: func() any { return new([]byte) }}

func newBody(render func([]byte) []byte) *body {
	b := &body{buffer: bodyBuffers.Get().(*[]byte)}
	*b.buffer = render((*b.buffer)[:0])
	b.text.Reset(*b.buffer)
	return b
}

func (b *body) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.text.Read(p)
}

func (b *body) Close() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.buffer != nil {
		b.text.Reset(nil)
		bodyBuffers.Put(b.buffer)
		b.buffer = nil
	}
	return nil
}
