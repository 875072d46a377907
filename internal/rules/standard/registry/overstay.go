package registry

// A USS falls silent, and the index keeps its intent's sky past its end as a hazard. That USS tells nobody, so the nodes do.

import (
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// isOverstay reports whether an entry is sky that the index keeps for a standard intent.
func isOverstay(e *index.Entry) bool {
	return e.Source == index.FromStandard && e.Flight != index.ID{} && e.Drawing == index.ByIndex
}

// tellOfOverstay counts a hazard that the index has just drawn for an intent. Version 4 counted none.
func (m *Machine) tellOfOverstay(s *state, hazard *index.Entry) {
	if r := s.references.get(hazard.Flight); r != nil && m.PoolVersion() >= 5 {
		x := reachOf(hazard.Plan)
		m.tellOf(s, News{reference: r, overstay: hazard.Plan}, x, x)
	}
}

// with returns a copy, only to be shown, whose plan also has the sky that is kept.
func (r *Reference) with(overstay *geo.Plan) *Reference {
	shown, entry := *r, *r.Entry
	shown.Entry, entry.Plan = &entry, overstay
	if both, err := geo.NewPlan(append(r.Plan.Volumes(), overstay.Volumes()...)); err == nil { // They may be too many for one plan.
		entry.Plan = both
	}
	return &shown
}
