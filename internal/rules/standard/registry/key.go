package registry

import (
	"context"
	"maps"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/space"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

// An intent's key needs the OVN of all that its probe meets. The probe holds the
// plan, so that includes all that the plan overlaps. The search for what the key
// lacks is paid for as the index's own are. Where that is too costly, as among
// thousands of references, the proposer makes the search on its own copy, and sends the
// command again with the cursor that it reached. The ordered step then looks only at what has
// been granted since. It takes the proposer's word for the rest, but never for what the plan overlaps.

// missingWork is what a reference costs to list.
const missingWork = 1000

// checkKey runs in the ordered step. constraints says whether the key must have those too.
func (f *filing) checkKey(s *state, constraints bool) *Result {
	if f.probe == nil {
		return nil
	}
	x, priority := f.machine.index, int(f.put.GetPriority())
	lacks := func(r *Reference) bool {
		return r != nil && r.ID != f.id && !f.key[r.Token] && (constraints || !r.IsConstraint())
	}
	f.lacks = lacks
	var missing found
	var under map[index.ID]bool
	claimed := false
	// A manager that is Down is waived only beside the plan, and never under it:
	// with plain overlap, the key is all that guards its airspace.
	down := func(r *Reference) bool {
		return !r.IsConstraint() && f.machine.availability(s, r.Owner, r.ManagerName()) == wire.Availability_Down
	}
	look := func(m *geo.Meter, sky index.Sky) {
		// Others' keys are matched with its envelope, so a claim on that must hold it off too.
		claimed = !f.former && sky.Claimed(f.next.envelope, priority)
		missing, under = f.missing(s, m, sky, lacks), map[index.ID]bool{}
		for _, r := range missing {
			if !m.Over() && down(r) {
				other := func(e *index.Entry) bool { return referenceOf(e) != f.id }
				sky.Overlapping(f.plan, other, func(e *index.Entry) { under[referenceOf(e)] = true })
				return
			}
		}
	}
	enough, most := x.Metered(f.party, priority, f.plan, look)
	if f.checked() > 0 || !enough && f.former {
		f.standard.Lacks = func(e *index.Entry) bool { return lacks(s.resolve(e)) }
	}
	switch {
	case enough:
	case f.former: // v0.4.0 asked only for what the plan overlaps.
		return nil
	case f.checked() == 0:
		return f.leaveToProposer()
	case most:
		return tooCrowded()
	default:
		return refuse(Again, "the provider has used its share of work for the moment")
	}
	maps.DeleteFunc(missing, func(id index.ID, r *Reference) bool { return down(r) && !under[id] })
	if len(missing) == 0 && claimed {
		return refuse(Again, "a higher priority is being cleared here: try again in a second")
	}
	return lacking(missing)
}

// checked is the cursor through which the proposer has checked the key, or 0.
func (f *filing) checked() uint64 {
	if f.former {
		return 0
	}
	return f.put.Checked
}

func tooCrowded() *Result {
	return refuse(TooLarge, "extents: too many volumes are near them for the key to be checked: ask for less")
}

// leaveToProposer returns the result with which a node can check the key itself.
func (f *filing) leaveToProposer() *Result {
	result, cursor := tooCrowded(), f.machine.index.Cursor()
	result.CheckKey = func(ctx context.Context) (*Result, uint64, error) {
		missing, err := f.missingNow(ctx)
		return lacking(missing), cursor, err
	}
	return result
}

// missingNow checks the key on this copy, outside the ordered step. It waives managers that are Down.
func (f *filing) missingNow(ctx context.Context) (found, error) {
	m := f.machine
	missing, err := m.search(ctx, f.probe)
	maps.DeleteFunc(missing, func(_ index.ID, r *Reference) bool { return !f.lacks(r) || m.Availability(r) == wire.Availability_Down })
	return missing, err
}

// claim follows the refusal of a key. The index gives a priority above 0 a claim, if nothing else stands in its way.
func (f *filing) claim() {
	if f.put.GetPriority() > 0 && !f.former {
		f.standard.Unproved, f.standard.Near = true, f.probe.plan()
		f.machine.index.ApplyPrepared(f.party, f.commit)
	}
}

// missing returns the references that meet the probe, and that the key lacks.
func (f *filing) missing(s *state, m *geo.Meter, sky index.Sky, lacks func(*Reference) bool) found {
	missing := found{}
	var seeker space.Seeker[*Reference]
	unchecked := func(e *index.Entry) bool { return f.checked() == 0 || e.Granted > f.checked() }
	// An envelope holds all of a standard reference but the hazard of its overstay.
	outsideEnvelopes := func(e *index.Entry) bool {
		if e.Source == index.FromStandard {
			return e.Flight != index.ID{} && !f.former && lacks(s.resolve(e))
		}
		return s.strayOf(e) != nil || !f.key[e.Token] && (unchecked(e) || e.Flight != index.ID{})
	}
	for _, area := range f.probe.areas {
		sky.Overlapping(area, outsideEnvelopes, func(e *index.Entry) {
			m.Spend(missingWork)
			if missing[e.ID] == nil {
				if r := s.resolve(e); lacks(r) {
					missing.add(r)
				}
			}
		})
		seeker.Seek(&s.envelopes, area, m, func(c space.Candidate[*Reference]) {
			if !lacks(c.Value) || !unchecked(c.Value.Entry) {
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
