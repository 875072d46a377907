package index

import "github.com/airpact/airpact/internal/rules/geo"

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
}

// keeping says whether the overlap with one other plan may be kept, and how much of keepBudget
// it took to find out. Each starts with a whole budget, so the order of the search does not matter.
type keeping struct {
	kept bool
	cost int
}

func newKeeper(old *geo.Plan, next *shape) *keeper {
	return &keeper{old: old, next: next, alike: byBox(old)}
}

func byBox(p *geo.Plan) map[geo.Box][]int {
	volumes := make(map[geo.Box][]int, p.Len())
	for i := range p.Len() {
		volumes[p.Box(i)] = append(volumes[p.Box(i)], i)
	}
	return volumes
}

// keeps finds out whether the new plan overlaps other only where the old one does.
func (k *keeper) keeps(other *geo.Plan, m *geo.Meter) keeping {
	budget := keepBudget
	kept := eachOverlap(k.next, other, m, func(i, j int) bool { return k.holds(i, other, j, &budget, m) })
	return keeping{kept, keepBudget - budget}
}

// holds reports whether the old plan holds all that new volume i shares with volume j of other.
func (k *keeper) holds(i int, other *geo.Plan, j int, budget *int, m *geo.Meter) bool {
	old, next := k.old, k.next.Plan
	a, b, box := next.Extent(i), other.Extent(j), next.Box(i)
	spans := func(n int) bool {
		o := old.Extent(n)
		return m.Spend(2*pairWork) && o.Start <= max(a.Start, b.Start) && o.End >= min(a.End, b.End) &&
			o.FloorM <= max(a.FloorM, b.FloorM) && o.CeilingM >= min(a.CeilingM, b.CeilingM) && old.Box(n).Meets(box)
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
