package index

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// A flight in the air cannot vanish when a higher priority, a restriction or a
// hazard comes over it, so a new plan may keep such an overlap. The overlap may
// shrink and never grow: all of it must lie inside the plan in force.

// keepBudget is the most tests of outlines that one plan may spend on showing that.
// It is a few milliseconds' work. A volume that is sent again unchanged costs none.
const keepBudget = 1 << 15

// keeper compares a new plan's overlaps with the plan in force.
type keeper struct {
	old  *geo.Plan
	next *shape
	// alike lists the old volumes by their boxes.
	alike map[geo.Box][]int
	// former is set while an earlier release's log is replayed. It wanted one old volume's times and heights to span an overlap.
	former bool
}

// keeping says whether the overlap with one other plan may be kept, and how much of keepBudget
// it took to find out. Each starts with a whole budget, so the order of the search does not matter.
type keeping struct {
	kept bool
	// from is the time from which it is kept.
	from int64
	cost int
}

func (k keeping) keptAfter(t int64) bool { return k.kept && k.from <= t }

// unkept returns the hits that the plan has no claim to keep.
func (v *survey) unkept() []hit {
	return slices.DeleteFunc(slices.Clone(v.hits), func(h hit) bool { return h.keeping.keptAfter(v.past()) })
}

func newKeeper(old *geo.Plan, next *shape, former bool) *keeper {
	return &keeper{old: old, next: next, alike: byBox(old), former: former}
}

func byBox(p *geo.Plan) map[geo.Box][]int {
	volumes := make(map[geo.Box][]int, p.Len())
	for i := range p.Len() {
		volumes[p.Box(i)] = append(volumes[p.Box(i)], i)
	}
	return volumes
}

// keeps finds out from when the new plan overlaps other only where the old one does.
func (k *keeper) keeps(other *geo.Plan, m *geo.Meter) keeping {
	budget, from := keepBudget, geo.Always
	kept := eachOverlap(k.next, other, m, func(i, j int) bool {
		from = k.heldFrom(from, i, other, j, &budget, m)
		return from == geo.Always || budget >= 0 && !k.former
	})
	return keeping{kept, from, keepBudget - budget}
}

// holder returns a test of whether old holds all of a volume of next that is after a time.
// Its work over all volumes is in proportion to next's size, and beyond that it says no.
func holder(old *geo.Plan, next *shape, after int64) func(i int) bool {
	k, budget, m := newKeeper(old, next, false), keepBudget, geo.NewMeter(2*freeWork(next.Plan))
	return func(i int) bool { return !m.Over() && k.heldFrom(after, i, next.Plan, i, &budget, m) == after }
}

// heldFrom returns the first time, no earlier than after, from which the old plan holds all that new volume i shares with
// volume j of other.
func (k *keeper) heldFrom(after int64, i int, other *geo.Plan, j int, budget *int, m *geo.Meter) int64 {
	shared, b := k.next.Plan.Extent(i), other.Extent(j)
	shared.Start, shared.End = max(shared.Start, b.Start, after), min(shared.End, b.End)
	shared.FloorM, shared.CeilingM = max(shared.FloorM, b.FloorM), min(shared.CeilingM, b.CeilingM)
	return k.extentHeldFrom(after, shared, i, other, j, budget, m)
}

// extentHeldFrom is heldFrom for the outline that the two volumes share, at any times and heights.
// It goes back from the end, in pieces within which no old volume begins or has its ceiling.
func (k *keeper) extentHeldFrom(after int64, shared geo.Extent, i int, other *geo.Plan, j int, budget *int, m *geo.Meter) int64 {
	box := k.next.Plan.Box(i)
	if shared.Start >= shared.End || k.holds(shared, i, other, j, budget, m) {
		return after
	} else if k.former {
		return shared.End
	}
	for rest := shared; rest.Start < rest.End; {
		piece := rest
		for piece.FloorM < rest.CeilingM {
			for n := range k.old.Len() {
				o := k.old.Extent(n)
				if o.Start < piece.End && piece.End <= o.End && o.FloorM <= piece.FloorM && piece.FloorM < o.CeilingM && k.old.Box(n).Meets(box) {
					piece.Start, piece.CeilingM = max(piece.Start, o.Start), min(piece.CeilingM, o.CeilingM)
				}
			}
			*budget -= 1 + k.old.Len()/16
			if !m.Spend(pairWork*k.old.Len()) || !k.holds(piece, i, other, j, budget, m) {
				return rest.End
			}
			piece.FloorM, piece.CeilingM = piece.CeilingM, rest.CeilingM
		}
		rest.End = piece.Start
	}
	return after
}

// holds reports whether the old volumes that span a piece's times and heights hold the outline that new volume i shares with volume j of other.
func (k *keeper) holds(piece geo.Extent, i int, other *geo.Plan, j int, budget *int, m *geo.Meter) bool {
	old, next, box := k.old, k.next.Plan, k.next.Plan.Box(i)
	spans := func(n int) bool {
		o := old.Extent(n)
		return m.Spend(2*pairWork) && o.Start <= piece.Start && o.End >= piece.End &&
			o.FloorM <= piece.FloorM && o.CeilingM >= piece.CeilingM && old.Box(n).Meets(box)
	}
	alike := k.alike[box]
	*budget -= len(alike) / 16
	for _, n := range alike {
		if spans(n) && geo.SameOutline(old, n, next, i) {
			return *budget >= 0
		}
	}
	var around []int
	for n := range old.Len() {
		if spans(n) {
			around = append(around, n)
		}
	}
	*budget -= old.Len() / 16
	return len(around) > 0 && m.SharedLiesIn(next, i, other, j, old, around, budget)
}

// withoutPast returns the part of a plan from now on, of which there must be some.
func withoutPast(p *geo.Plan, now int64) *geo.Plan {
	var rest []geo.Volume
	for _, v := range p.Volumes() {
		if v.End > now {
			v.Start = max(v.Start, now)
			rest = append(rest, v)
		}
	}
	cut, _ := geo.NewPlan(rest) // A part of a valid plan is valid.
	return cut
}
