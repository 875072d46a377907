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

// Import is one call of an import, or of a lift if its edition is empty. No two of a set have the same edition.
type Import struct {
	Edition Edition
	// Replaces is the name of the edition that it was sent to replace. Each import lifts a zone of any other.
	Replaces string
	// It began between Sent and Begun. Begun is Done, unless its request is known to have been made earlier.
	Sent, Begun, Done time.Time
	// Status is 0 if there was no answer.
	Status    int
	Certified bool
	// Unheard is the status of a first try whose answer was lost, if the call was then repeated.
	Unheard int
}

func isVerdict(status int) bool {
	return status == http.StatusOK || status == http.StatusPreconditionFailed
}

func (m *Import) mayHaveLost() bool {
	return m.Status == http.StatusPreconditionFailed || m.Status != http.StatusOK && m.mayHaveLanded()
}

// lostTo reports whether m was refused because winner had replaced the edition that both named.
func (m *Import) lostTo(winner *Import) bool {
	return m.Status == http.StatusPreconditionFailed && m.isRivalOf(winner)
}

func (m *Import) isRivalOf(other *Import) bool {
	return m.Replaces != "" && m.Replaces == other.Replaces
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

// beside returns what a set holds once loser has lost a race against e: every zone of e as it is, and all the sky of loser.
func (e Edition) beside(loser Edition) Edition {
	both := Edition{}
	maps.Copy(both, e)
	for name, centre := range loser {
		if standing, held := e[name]; held && standing != centre {
			name += "~2"
		}
		both[name] = centre
	}
	return both
}

// closes reports whether e has every zone of another edition, under its own name or beside that.
func (e Edition) closes(other Edition) bool {
	for name, centre := range other {
		if e[name] != centre && e[name+"~2"] != centre {
			return false
		}
	}
	return true
}

// JudgeEditions checks a set that began empty, and returns the first rule that was broken, or nil.
func JudgeEditions(imports []Import, looks []Look) *Violation {
	for _, m := range imports {
		if isVerdict(m.Unheard) && isVerdict(m.Status) && m.Status != m.Unheard {
			return &Violation{Phantom, fmt.Sprintf("the import of %v got %d, and its repeat %d", m.Edition, m.Unheard, m.Status)}
		}
	}
	for _, look := range looks {
		shown, broken := winnerShown(imports, look)
		if broken != nil {
			return broken
		}
		for _, m := range imports {
			switch {
			case !m.Done.Before(look.Sent):
			case m.Certified && m.outlasts(shown):
				return &Violation{Fresh, fmt.Sprintf("a query showed %v, after the newer %v was acknowledged", look.Edition, m.Edition)}
			case m.lostTo(shown) && !look.Edition.closes(m.Edition):
				return &Violation{Fresh, fmt.Sprintf("a query showed %v, after %v had lost its race and so closed its sky", look.Edition, m.Edition)}
			}
		}
	}
	return nil
}

// winnerShown returns the import whose whole edition a query has shown, alone or with a loser's sky beside it.
func winnerShown(imports []Import, look Look) (*Import, *Violation) {
	shown := look.Edition
	imports = slices.DeleteFunc(slices.Clone(imports), func(m Import) bool { return m.Sent.After(look.Done) })
	for _, m := range imports {
		if m.mayHaveLanded() && maps.Equal(m.Edition, shown) {
			return &m, nil
		}
	}
	for _, m := range imports {
		lost := func(loser Import) bool {
			return loser.mayHaveLost() && loser.isRivalOf(&m) && maps.Equal(m.Edition.beside(loser.Edition), shown)
		}
		if m.mayHaveLanded() && slices.ContainsFunc(imports, lost) {
			return &m, nil
		}
	}
	if len(shown) == 0 {
		return new(Import), nil // The empty set, which is older than any.
	}
	if at := slices.IndexFunc(imports, func(m Import) bool { return maps.Equal(m.Edition, shown) }); at >= 0 {
		return nil, &Violation{Phantom, fmt.Sprintf("a query showed %v, whose import got %d", shown, imports[at].Status)}
	}
	return nil, &Violation{AllOrNone, fmt.Sprintf("a query showed %v, which is no edition that was sent", shown)}
}
