package check

// This file judges the imports into one set of geozones, by what queries showed of the set meanwhile.

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"
)

// Edition has the centre of each zone, by its name.
type Edition map[string][2]float64

// Import is one try of an import, or of a lift if its edition is empty. No two of a set have the same edition.
type Import struct {
	Edition Edition
	// Replaces is the name of the edition that it was sent to replace. Each import lifts a zone of any other.
	Replaces string
	// It began between Sent and Begun. Begun is Done, unless its request is known to have been made earlier.
	Sent, Begun, Done time.Time
	// Status is 0 if there was no answer.
	Status    int
	Certified bool
}

func (m *Import) mayHaveLanded() bool {
	return m.Status == 0 || m.Status == http.StatusOK || m.Status >= http.StatusInternalServerError && m.Status != http.StatusServiceUnavailable
}

// outlasts reports whether other's edition can no longer be in force once m has landed.
func (m *Import) outlasts(other *Import) bool {
	switch {
	case m.Sent.After(other.Begun):
		return true
	case len(m.Edition) == 0: // After a lift, any import only adds.
		return false
	}
	return m.Replaces != "" && m.Replaces == other.Replaces && !maps.Equal(m.Edition, other.Edition)
}

// Look is what one query showed of a set.
type Look struct {
	Edition    Edition
	Sent, Done time.Time
}

// JudgeEditions checks a set that began empty, and returns the first rule that was broken, or nil.
func JudgeEditions(imports []Import, looks []Look) *Violation {
	for _, look := range looks {
		shown := new(Import) // The empty set, which is older than any.
		if len(look.Edition) > 0 {
			at := slices.IndexFunc(imports, func(m Import) bool { return maps.Equal(m.Edition, look.Edition) })
			if at < 0 {
				return &Violation{AllOrNone, fmt.Sprintf("a query showed %v, which is no edition that was sent", look.Edition)}
			}
			if shown = &imports[at]; !shown.mayHaveLanded() {
				return &Violation{Phantom, fmt.Sprintf("a query showed %v, whose import got %d", look.Edition, shown.Status)}
			}
		}
		if at := slices.IndexFunc(imports, func(m Import) bool { return len(m.Edition) == 0 && m.mayHaveLanded() }); at >= 0 && len(look.Edition) == 0 {
			shown = &imports[at]
		}
		for _, newer := range imports {
			if settled := newer.Certified && newer.Done.Before(look.Sent); settled && newer.outlasts(shown) {
				return &Violation{Fresh, fmt.Sprintf("a query showed %v, after the newer %v was acknowledged", look.Edition, newer.Edition)}
			}
		}
	}
	return nil
}
