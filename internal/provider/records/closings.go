package records

// This file lists the flights that have been archived since some time.

import (
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/rules/index"
)

// ArchivedSince returns one page of them, oldest first. The first page's name is "", and so is next after the last.
func (s Store) ArchivedSince(since int64, page string) (ids []index.ID, next string, err error) {
	start := expiryKey(since)
	err = s.Book.Scan(book.Range{Start: max(start, page), End: book.Prefix(expiryPrefix).End}, func(key string, note []byte) bool {
		if len(ids) == BatchRecords {
			next = key
		} else if len(note) == 0 {
			ids = append(ids, index.ID([]byte(key[len(start):])))
		}
		return next == ""
	})
	return ids, next, err
}
