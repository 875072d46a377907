package records

// This file lays out which of the index's changes the provider's nodes have looked at for timelines.

import (
	"encoding/binary"

	"github.com/airpact/airpact/internal/provider/book"
)

// watchedPrefix is followed by a span's After, and holds its Through. Only pool version 5 and later have it.
const watchedPrefix = "f1w"

// Span is the index's changes after one cursor, up to another.
type Span struct{ After, Through uint64 }

// Watched returns the record which says that the book has every step that one node noted in the span.
func (s Span) Watched() book.Put {
	return book.Put{Key: watchedPrefix + string(number(s.After)), Value: number(s.Through)}
}

// Watched returns the watched changes in order, as spans that do not touch.
func (s Store) Watched() (spans []Span, err error) {
	err = s.Book.Scan(book.Prefix(watchedPrefix), func(key string, value []byte) bool {
		if len(key) != len(watchedPrefix)+8 || len(value) != 8 {
			return true
		}
		span := Span{binary.BigEndian.Uint64([]byte(key[len(watchedPrefix):])), binary.BigEndian.Uint64(value)}
		if last := len(spans) - 1; last >= 0 && span.After <= spans[last].Through {
			spans[last].Through = max(spans[last].Through, span.Through)
		} else {
			spans = append(spans, span)
		}
		return true
	})
	return spans, err
}
