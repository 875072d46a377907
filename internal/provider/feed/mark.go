package feed

// This file gives the loss of an area a place in the order of the index's changes.
//
// The book and the index are separate logs. A new area needs no place: it is matched from whenever
// a node learns of it, which is before the node releases any later change. But an area that is
// moved, deleted or expired is still owed the changes that came before. So the transaction
// that takes it away also writes its operator's mark, which names the index's latest change.

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"strings"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// markPrefix and an operator's name hold its latest mark. No name starts with a control character.
	markPrefix = keyPrefix + "\x01"
	// restoreKey holds the mark of the latest restore, before which any area may have been lost.
	restoreKey = keyPrefix + "\x02"
	markBytes  = 25
)

var errDamaged = errors.New("a subscription is damaged or from a newer release")

// IsMark reports whether a key of the book is a mark's. A restore brings back none, and writes NoteRestore.
func IsMark(key string) bool { return strings.HasPrefix(key, markPrefix) || key == restoreKey }

// never is the place of an origin that no loss came before. The zero place would not do: it is the
// present of a new pool. No history has this one, since there is nothing to hash before the first change.
var never = index.Position{History: 1}

// mark says when an area was taken away. The zero mark means never.
type mark struct {
	// place is no earlier than any change that was acknowledged before.
	place index.Position
	// name is random, so that a reader can tell whether it has seen this mark.
	name uint64
	// expired is set if its owner did not take the area away.
	expired bool
}

func (m mark) append(dst []byte) []byte {
	for _, field := range [...]uint64{m.place.Cursor, m.place.History, m.name} {
		dst = binary.BigEndian.AppendUint64(dst, field)
	}
	if m.expired {
		return append(dst, 1)
	}
	return append(dst, 0)
}

func decodeMark(value []byte) (mark, error) {
	if len(value) != markBytes {
		return mark{}, errDamaged
	}
	field := func(k int) uint64 { return binary.BigEndian.Uint64(value[8*k:]) }
	return mark{index.Position{Cursor: field(0), History: field(1)}, field(2), value[markBytes-1] == 1}, nil
}

func newName() uint64 { return rand.Uint64() | 1 }

// markHere marks the present. It must follow a barrier of the index.
func (f *Feed) markHere() mark { return mark{place: *f.ring.Load().head.Load(), name: newName()} }

func (m mark) of(operator string) book.Put {
	return book.Put{Key: markPrefix + operator, Value: m.append(nil)}
}

// AfterQuery returns the cursor of a query that has just shown the index at a position. It names the marks
// in the local book, since a mark's place cannot say whether it came before a query at the same place.
// A book that is behind, or cannot be read, can only cost a stream from there a resync.
func (f *Feed) AfterQuery(operator string, at index.Position) Cursor {
	c := After(at)
	c.marks = f.marks.at(f.config.Book, markPrefix+operator) ^ f.marks.at(f.config.Book, restoreKey)
	return c
}

// NoteRestore returns the record that tells readers who were away that the book was restored at a place.
func NoteRestore(at index.Position) book.Put {
	return book.Put{Key: restoreKey, Value: mark{place: at, name: newName()}.append(nil)}
}

// inHistory counts the places that are among the changes which this node holds, once it has caught up.
// One that is not was undone, belongs to an earlier pool, or is too old.
func (f *Feed) inHistory(ctx context.Context, places []index.Position) (known int, err error) {
	count := func() (n int) {
		for _, p := range places {
			if f.ring.Load().knows(p) {
				n++
			}
		}
		return n
	}
	if count() < len(places) {
		err = f.config.Index.Barrier(ctx)
	}
	return count(), err
}
