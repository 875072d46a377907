package feed

import (
	"errors"
	"strconv"
)

// ErrBadCursor means that a cursor was not given out by this pool.
var ErrBadCursor = errors.New("this is not a cursor from a query or an event of this pool")

// Cursor is a place in the stream of events, the same at every node. One change
// of the index can be two events, a removal from some areas and then a put in
// others, so the change numbered n has the places 2n-1 and 2n.
type Cursor uint64

// After returns the place just after the index's change numbered n.
func After(n uint64) Cursor { return Cursor(2 * n) }

// ParseCursor reads what Append wrote.
func ParseCursor(text string) (Cursor, error) {
	n, err := strconv.ParseUint(text, 10, 62)
	if err != nil {
		return 0, ErrBadCursor
	}
	return Cursor(n), nil
}

// Append appends the cursor's text.
func (c Cursor) Append(dst []byte) []byte { return strconv.AppendUint(dst, uint64(c), 10) }

// change returns the number of the change that the place belongs to.
func (c Cursor) change() uint64 { return (uint64(c) + 1) / 2 }

func (c Cursor) isRemoval() bool { return c%2 == 1 }
