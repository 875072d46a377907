package feed

// This file remembers the names of marks, which every query's cursor needs. Reading them from the book costs as much as a search.

import (
	"strings"
	"sync/atomic"

	"github.com/puzpuzpuz/xsync/v4"

	"github.com/airpact/airpact/internal/provider/book"
)

// mostMarkNames bounds what is remembered, since operators that log in come and go.
const mostMarkNames = 1 << 16

// markNames says what the local book would of the name at a mark's key, which is 0 if it has no such mark.
type markNames struct {
	// known is nil unless the book is watched. The watcher overwrites, and a reader only fills a gap,
	// so a name that was read just before a change cannot outlive it.
	known atomic.Pointer[xsync.Map[string, uint64]]
}

func (n *markNames) watch(b *book.Book) (stop func()) {
	unwatch := b.Watch(keyPrefix, func(e book.Event) {
		if e.Reset {
			n.known.Store(xsync.NewMap[string, uint64]())
		} else if IsMark(e.Key) {
			m, _ := decodeMark(e.Value) // One that is deleted or damaged has no name.
			n.known.Load().Store(e.Key, m.name)
		}
	})
	return func() {
		unwatch()
		n.known.Store(nil)
	}
}

func (n *markNames) at(b *book.Book, key string) uint64 {
	known := n.known.Load() // Before the book is read, so that a name from before a Reset goes with the old map.
	if known != nil {
		if name, ok := known.Load(key); ok {
			return name
		}
	}
	kept := strings.Clone(key)
	value, _, err := b.Get(kept)
	m, _ := decodeMark(value)
	switch {
	case known == nil || err != nil:
	case known.Size() >= mostMarkNames:
		n.known.CompareAndSwap(known, xsync.NewMap[string, uint64]())
	default:
		known.LoadOrStore(kept, m.name)
	}
	return m.name
}
