package node

// This file remembers the providers that have left since a removal that is not certified, for parting.go.
// A node works them out as its charter changes, since the signed changes may be gone by the time that it needs them.
// A node that has joined since, or skipped both an admission and a removal, has only the charter's own record.

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/charter"
)

// leaver is a provider as it was last listed.
type leaver struct {
	Provider charter.Provider `json:"provider"`
	// OfThree says that it left a pool of three, or that the node cannot rule that out.
	OfThree bool `json:"of_three,omitempty"`
}

type leavers []leaver

func (ls leavers) find(id string) int {
	return slices.IndexFunc(ls, func(l leaver) bool { return l.Provider.ID == id })
}

// across returns the leavers once the charter has gone from one version to another.
func (ls leavers) across(changes changeFolder, from, to *charter.Charter) leavers {
	steps := changes.between(from, to)
	if steps == nil {
		steps = trail{from, to}
	}
	for i, next := range steps[1:] {
		ls = ls.after(steps[i], next)
	}
	return ls
}

// after is across, for two charters with none known between them.
func (ls leavers) after(from, to *charter.Charter) leavers {
	// A snapshot has taken this node past several amendments, and one of them may have left a pool of three.
	skipped := to.Amendments > from.Amendments+1
	ls = slices.DeleteFunc(slices.Clone(ls), func(l leaver) bool { return to.Provider(l.Provider.ID) != nil })
	for _, p := range from.Providers {
		if to.Provider(p.ID) == nil && ls.find(p.ID) < 0 {
			ls = append(ls, leaver{p, skipped || len(from.Providers) == 3})
		}
	}
	return ls
}

// withRecorded adds the providers that a charter records as removed after a certified version.
func (ls leavers) withRecorded(c *charter.Charter, certified uint64) leavers {
	ls = slices.Clone(ls)
	for _, d := range c.Departed {
		if d.Removal != nil && d.Removal.Version > certified && ls.find(d.ID) < 0 {
			ls = append(ls, leaver{d.LastListing(), d.Removal.Providers == 3})
		}
	}
	return ls
}

// leftBehind returns the providers without which a successor was founded, and which it has not admitted since.
func leftBehind(c *charter.Charter) (ls leavers) {
	for _, d := range c.Departed {
		if d.IsLeftBehind() {
			ls = append(ls, leaver{Provider: d.LastListing()})
		}
	}
	return ls
}
