package restrictions

// This file finds the zones whose sky passes to another changed zone, for index.Switch.Covered.

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
	"github.com/airpact/airpact/internal/rules/space"
)

// nearMisses is how many volumes may come near a zone and miss it. After that it is covered unchecked, which only costs two events.
const nearMisses = 256

// replacement is a zone that an edition gives another plan.
type replacement struct {
	id       index.ID
	from, to *geo.Plan
}

// needingCovers returns the replaced zones whose present sky may overlap the new plan of one that is written later.
func needingCovers(replaced []replacement) (ids []index.ID) {
	later := space.New[*geo.Plan]()
	for _, zone := range slices.Backward(replaced) {
		if mayOverlapAny(zone.from, later) {
			ids = append(ids, zone.id)
		}
		later.Insert(zone.to, zone.to)
	}
	return ids
}

func mayOverlapAny(plan *geo.Plan, others *space.Index[*geo.Plan]) (found bool) {
	for i, misses := 0, 0; i < plan.Len() && !found; i++ {
		start, end := plan.Times(i)
		others.Search(plan, i, start, end, func(other *geo.Plan, j int) bool {
			found = misses == nearMisses || plan.Box(i).Meets(other.Box(j))
			misses++
			return !found
		})
	}
	return found
}
