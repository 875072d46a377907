package feed

import (
	"errors"
	"strconv"
	"strings"

	"github.com/airpact/airpact/internal/rules/index"
)

// ErrBadCursor means that some text is not a cursor at all.
var ErrBadCursor = errors.New("this is not a cursor from a query or an event")

// Cursor is a place in the stream of events, the same at every node. It carries
// enough for a node to tell whether a reader that resumes from it has missed something.
type Cursor struct {
	// One change of the index can be two events, a removal from some areas and
	// then a put in others, so the change numbered n has the places 2n-1 and 2n.
	place uint64
	// lineage is the index's, as of that change.
	lineage uint64
	// following names the subscriptions that the stream had (see follow.go), or is 0.
	following uint64
	// marks, in a query's cursor, names the marks that its operator then had, or is 0 for none.
	marks uint64
}

// After returns the place just after a change of the index.
func After(p index.Position) Cursor { return Cursor{place: 2 * p.Cursor, lineage: p.History} }

// ParseCursor reads what Append wrote.
func ParseCursor(text string) (c Cursor, err error) {
	fields, parts := []*uint64{&c.place, &c.lineage, &c.following, &c.marks}, strings.Split(text, "-")
	if len(parts) > len(fields) {
		return Cursor{}, ErrBadCursor
	}
	for i, part := range parts {
		*fields[i], err = strconv.ParseUint(part, 16, 64)
		if err != nil {
			return Cursor{}, ErrBadCursor
		}
	}
	return c, nil
}

// Append appends the cursor's text.
func (c Cursor) Append(dst []byte) []byte {
	dst = strconv.AppendUint(append(strconv.AppendUint(dst, c.place, 16), '-'), c.lineage, 16)
	if c.following|c.marks != 0 {
		dst = strconv.AppendUint(append(dst, '-'), c.following, 16)
	}
	if c.marks != 0 {
		dst = strconv.AppendUint(append(dst, '-'), c.marks, 16)
	}
	return dst
}

// FollowsTheSame reports whether two cursors name the same subscriptions.
func (c Cursor) FollowsTheSame(other Cursor) bool { return c.following == other.following }

// position returns the change that the place belongs to.
func (c Cursor) position() index.Position {
	return index.Position{Cursor: c.place/2 + c.place%2, History: c.lineage}
}

// Changes returns the index's own cursor at this place.
func (c Cursor) Changes() uint64 { return c.position().Cursor }
