package charter

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"
)

// Change is the signed step from one version of a charter to the next. One of its fields is set.
type Change struct {
	Amendment *Amendment `json:"amendment,omitempty"`
	Update    *Update    `json:"update,omitempty"`
}

// Describe names a change for an administrator.
func (c Change) Describe() string {
	if c.Update != nil {
		return "an update of the key or nodes of " + c.Update.Provider
	}
	return fmt.Sprintf("amendment %d", c.number())
}

// recentChanges is more than come between two looks at the charter in force.
const recentChanges = 64

func (c *Charter) recentWith(change Change) []Change {
	return slices.Concat(c.recent[max(0, len(c.recent)+1-recentChanges):], []Change{change})
}

// Recent yields the last few changes that led to c, oldest first, each with the
// version that it made. They are no part of its text, so a parsed charter has none.
func (c *Charter) Recent() iter.Seq2[uint64, Change] {
	return func(yield func(uint64, Change) bool) {
		for i, change := range c.recent {
			if !yield(c.Version-uint64(len(c.recent)-1-i), change) {
				return
			}
		}
	}
}

// Changed returns the charter that a change makes of c, if it is well signed.
func (c *Charter) Changed(change Change) (*Charter, error) {
	switch {
	case change.Amendment != nil:
		return c.Amended(change.Amendment)
	case change.Update != nil:
		return c.Updated(change.Update)
	}
	return nil, errors.New("the change is neither an amendment nor an update")
}

// Equal reports whether two charters have the same text.
func (c *Charter) Equal(other *Charter) bool {
	return c.Version == other.Version && bytes.Equal(c.JSON(), other.JSON())
}
