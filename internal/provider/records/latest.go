package records

// This file remembers each flight's latest draft, so that a report or a cancellation need not search the book for its name.

import (
	"sync"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/rules/index"
)

// Latest remembers only drafts that the local book has. It may lack any. It is safe for concurrent use.
type Latest struct {
	book *book.Book

	mu     sync.RWMutex
	drafts map[index.ID]latestDraft
	// losses counts the times that the book has lost a draft.
	losses uint64
}

type latestDraft struct {
	Draft
	hasRoutes bool
}

func latestOf(key string, value []byte) latestDraft {
	return latestDraft{parseDraft(key), len(cutRecord(value)[routesPart]) > 0}
}

// FollowLatest returns a Latest that follows the book until stop is called.
func (s Store) FollowLatest() (l *Latest, stop func()) {
	l = &Latest{book: s.Book}
	return l, s.Book.Watch(draftPrefix, l.note)
}

func (l *Latest) note(e book.Event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case e.Reset:
		l.drafts = map[index.ID]latestDraft{}
		l.losses++
	case len(e.Key) != draftKeyBytes:
	case e.Deleted:
		if d := parseDraft(e.Key); l.drafts[d.ID].Draft == d {
			delete(l.drafts, d.ID)
		}
		l.losses++
	default:
		d := latestOf(e.Key, e.Value)
		l.drafts[d.ID] = d
	}
}

func (l *Latest) get(id index.ID) (d latestDraft, known bool, losses uint64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	d, known = l.drafts[id]
	return d, known, l.losses
}

// Names reports whether a flight has any record. It searches the book only if it remembers none.
func (l *Latest) Names(id index.ID) (named bool, err error) {
	_, named, losses := l.get(id)
	if named {
		return true, nil
	}
	err = l.book.Scan(book.Prefix(draftPrefix+string(id[:])), func(key string, value []byte) bool {
		if named = true; len(key) == draftKeyBytes {
			l.learn(latestOf(key, value), losses)
		}
		return false
	})
	if named || err != nil {
		return named, err
	}
	err = l.book.Scan(book.Prefix(keptPrefix+string(id[:])), func(string, []byte) bool { named = true; return false })
	return named, err
}

// learn remembers a draft that a search has found, unless it may have been lost since that began.
func (l *Latest) learn(d latestDraft, losses uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, known := l.drafts[d.ID]; !known && l.losses == losses {
		l.drafts[d.ID] = d
	}
}

// LastDraftLacksRoutes reports whether a flight's latest draft is known to be of the version in force, and to have no routes.
// That draft may be a repeat's.
func (l *Latest) LastDraftLacksRoutes(e *index.Entry) bool {
	d, _, _ := l.get(e.ID)
	return d.ID == e.ID && d.Fingerprint == e.Fingerprint && !d.hasRoutes
}

// LacksRoutes reports whether the attempt that made a version of a flight is known to have saved no routes.
func (l *Latest) LacksRoutes(e *index.Entry) bool {
	d, _, _ := l.get(e.ID)
	return d.Draft == Draft{e.ID, e.Fingerprint, e.PlannedOn} && !d.hasRoutes
}
