package records

// This file notes the times of which a book has lost all flights.

import (
	"encoding/binary"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/book"
)

// lostPrefix is followed by two times, between which a restore has lost the book's writes. It is empty, and never expires.
const lostPrefix = "k1l"

// LostVersion is the pool version from which a restore writes one.
const LostVersion = 6

// Period converts two times of the pool.
func Period(from, until int64) client.Period {
	return client.Period{From: time.UnixMicro(from).UTC(), Until: time.UnixMicro(until).UTC()}
}

// NoteLost returns the record under lostPrefix.
func NoteLost(from, until int64) book.Put {
	return book.Put{Key: lostPrefix + string(number(uint64(from))) + string(number(uint64(until)))}
}

// Lost returns the parts of a period that restores have lost.
func (s Store) Lost(from, until int64) ([]client.Period, error) {
	lost := []client.Period{}
	err := s.Book.Scan(book.Prefix(lostPrefix), func(key string, _ []byte) bool {
		times := []byte(key[len(lostPrefix):])
		start, end := max(from, int64(binary.BigEndian.Uint64(times))), min(until, int64(binary.BigEndian.Uint64(times[8:])))
		if start < end {
			lost = append(lost, Period(start, end))
		}
		return true
	})
	return lost, err
}
