package index

import "github.com/airpact/airpact/internal/geo"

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
	known map[*geo.Plan]keeping
}

// keeping is what was found about one other plan, whatever had been spent on the rest.
type keeping struct {
	kept bool
	cost int
}

func newKeeper(old *geo.Plan, next *shape) *keeper {
	return &keeper{old: old, next: next, alike: byBox(old), known: map[*geo.Plan]keeping{}}
}

func byBox(p *geo.Plan) map[geo.Box][]int {
	volumes := make(map[geo.Box][]int, p.Len())
	for i := range p.Len() {
		volumes[p.Box(i)] = append(volumes[p.Box(i)], i)
	}
	return volumes
}

// keeps reports whether the new plan overlaps other only where the old one does.
// It adds its cost to spent, and says no once that has passed keepBudget.
func (k *keeper) keeps(other *geo.Plan, spent *int) bool {
	if *spent > keepBudget {
		return false
	}
	found, ok := k.known[other]
	if !ok {
		budget := keepBudget
		found.kept = k.next.pairs(newShape(other), func(i, j int) bool { return k.holds(i, other, j, &budget) })
		found.cost = keepBudget - budget
		k.known[other] = found
	}
	*spent += found.cost
	return found.kept
}

// holds reports whether the old plan holds all that new volume i shares with volume j of other.
func (k *keeper) holds(i int, other *geo.Plan, j int, budget *int) bool {
	old, next := k.old, k.next.plan
	a, b := boundsOf(next, i), boundsOf(other, j)
	spans := func(n int) bool {
		o := boundsOf(old, n)
		return o.start <= max(a.start, b.start) && o.end >= min(a.end, b.end) &&
			o.floorM <= max(a.floorM, b.floorM) && o.ceilingM >= min(a.ceilingM, b.ceilingM) && o.box.Meets(a.box)
	}
	alike := k.alike[a.box]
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
	return len(around) > 0 && geo.SharedLiesIn(next, i, other, j, old, around, budget)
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
