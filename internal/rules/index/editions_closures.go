package index

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// closedRegionsFormer let any activated flight go anywhere in a region that was closed to its old plan. It is for replay alone: see editions.go.
func (f *filing) closedRegionsFormer() []string {
	r := &f.survey.rivalry
	if len(f.barring) == 0 || r.flying == nil {
		return f.barring
	}
	return slices.DeleteFunc(slices.Clone(f.barring), func(id string) bool {
		return f.barredUnder.bars(slices.Index(f.barredUnder.regionIDs, id), f.party, r.flyingPriority, r.flying, geo.Always, nil)
	})
}
