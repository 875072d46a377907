// This file remembers the index's latest changes, so that the minute which history has yet to cut can be shown.

package console

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// recentFor covers a minute, and the wait for its page.
	recentFor = 2 * time.Minute
	// recentBytes bounds the versions that are kept alive, each of which counts for changeBytes beside its plan.
	recentBytes, changeBytes = 32 << 20, 512
)

// recent is an index.Observer that can take back changes.
type recent struct {
	index *index.Index

	mu sync.Mutex
	// changes are all those after since, through cursor, of entries whose plans had begun.
	changes []undo
	since   int64
	cursor  uint64
	bytes   int
}

// undo says what an id held before a time, if anything whose plan had begun.
type undo struct {
	at  int64
	id  index.ID
	old *index.Entry
}

func (u undo) size() int {
	if u.old == nil {
		return changeBytes
	}
	return changeBytes + u.old.Plan.SizeBytes()
}

// Reset implements index.Observer.
func (r *recent) Reset(at index.Position) {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, r.since = r.index.Dated()
	r.changes, r.cursor, r.bytes = nil, at.Cursor, 0
}

// Changed implements index.Observer.
func (r *recent) Changed(c index.Change) {
	now, _ := r.index.Dated()
	begun := func(e *index.Entry) bool {
		if e == nil {
			return false
		}
		start, _ := e.Plan.Span()
		return start < now
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.cursor = c.Cursor
	u := undo{at: now}
	switch {
	case begun(c.Old):
		u.id, u.old = c.Old.ID, c.Old
	case begun(c.New):
		u.id = c.New.ID
	default:
		return
	}
	if n := len(r.changes); n > 0 && now < r.changes[n-1].at { // The pool's time has been set back.
		r.changes, r.since, r.bytes = nil, now, 0
	}
	r.changes, r.bytes = append(r.changes, u), r.bytes+u.size()
	for len(r.changes) > 0 && (r.bytes > recentBytes || r.changes[0].at < now-recentFor.Microseconds()) {
		r.since, r.bytes = r.changes[0].at, r.bytes-r.changes[0].size()
		r.changes[0], r.changes = undo{}, r.changes[1:]
	}
}

// asAt returns the entries that held sky at a time, with some that were yet to, or nil if the node does not remember.
func (r *recent) asAt(ctx context.Context, at int64) iter.Seq[*index.Entry] {
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if entries, told := r.try(at); told {
			return entries
		}
	}
	return nil
}

// try returns false if the index shows a change that this observer has yet to be told of.
func (r *recent) try(at int64) (_ iter.Seq[*index.Entry], told bool) {
	present, cursor := r.index.All()
	r.mu.Lock()
	defer r.mu.Unlock()
	if at < r.since || r.cursor < cursor {
		return nil, at < r.since
	}
	then := map[index.ID]*index.Entry{}
	for _, u := range slices.Backward(r.changes) {
		if u.at <= at {
			break
		}
		then[u.id] = u.old
	}
	return func(yield func(*index.Entry) bool) {
		for e := range present {
			if _, changed := then[e.ID]; !changed && !yield(e) {
				return
			}
		}
		for _, e := range then {
			if e != nil && !yield(e) {
				return
			}
		}
	}, true
}
