package registry

import (
	"maps"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/space"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

// An intent's key needs the OVN of all that its probe meets. The probe holds the
// plan, so that includes all that the plan overlaps. The search for what the key
// lacks is paid for as the index's own are. Where that is too costly, as among
// thousands of references, the key needs only what the plan overlaps, and the index checks it.

// missingWork is what a reference costs to list.
const missingWork = 1000

// checkKey runs in the ordered step. constraints says whether the key must have those too.
func (f *filing) checkKey(s *state, constraints bool) *Result {
	if f.probe == nil {
		return nil
	}
	x := f.machine.index
	lacks := func(r *Reference) bool {
		return r != nil && r.ID != f.id && !f.key[r.Token] && (constraints || !r.IsConstraint())
	}
	var missing found
	var under map[index.ID]bool
	// A manager that is Down is waived only beside the plan, and never under it:
	// with plain overlap, the key is all that guards its airspace.
	down := func(r *Reference) bool {
		return !r.IsConstraint() && s.availability(r.ManagerName()) == wire.Availability_Down
	}
	look := func(m *geo.Meter, sky index.Sky) {
		missing, under = f.missing(s, m, sky, lacks), map[index.ID]bool{}
		for _, r := range missing {
			if !m.Over() && down(r) {
				other := func(e *index.Entry) bool { return referenceOf(e) != f.id }
				sky.Overlapping(f.plan, other, func(e *index.Entry) { under[referenceOf(e)] = true })
				return
			}
		}
	}
	if !x.Metered(f.party, int(f.put.GetPriority()), f.plan, look) {
		f.standard.Lacks = func(e *index.Entry) bool { return lacks(s.resolve(e)) }
		return nil
	}
	maps.DeleteFunc(missing, func(id index.ID, r *Reference) bool { return down(r) && !under[id] })
	return lacking(missing)
}

// missing returns the references that meet the probe, and that the key lacks.
func (f *filing) missing(s *state, m *geo.Meter, sky index.Sky, lacks func(*Reference) bool) found {
	missing := found{}
	var seeker space.Seeker[*Reference]
	native := func(e *index.Entry) bool {
		return e.Source != index.FromStandard && (!f.key[e.Token] || s.strayOf(e) != nil)
	}
	for _, area := range f.probe.areas {
		sky.Overlapping(area, native, func(e *index.Entry) {
			m.Spend(missingWork)
			if missing[e.ID] == nil {
				if r := s.native(e); lacks(r) {
					missing.add(r)
				}
			}
		})
		seeker.Seek(&s.envelopes, area, m, func(c space.Candidate[*Reference]) {
			if !lacks(c.Value) {
				return
			}
			if _, meets := m.StacksOverlap(area, 0, c.Value.envelope, int(c.Leader)); meets && m.Spend(missingWork) {
				missing[c.Value.ID] = c.Value
			}
		})
	}
	return missing
}

func lacking(missing found) *Result {
	switch {
	case len(missing) > MaxResults:
		return refuse(TooLarge, "extents: over %d references are near them: ask for less", MaxResults)
	case len(missing) > 0:
		return &Result{Outcome: Conflict, Reason: "the key lacks the present OVNs of the references listed", Missing: missing.sorted()}
	}
	return nil
}
