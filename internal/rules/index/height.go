package index

import (
	"context"

	"github.com/airpact/airpact/internal/rules/geo"
)

// HeightsPast returns how far a plan must rise, or sink, to get past every volume of the entries that it now overlaps.
func HeightsPast(ctx context.Context, p *geo.Plan, entries []*Entry) (upM, downM float64) {
	sh, m := newShape(p), geo.LocalMeter(ctx)
	for _, e := range entries {
		eachOverlap(sh, e.Plan, m, func(i, j int) bool {
			mine, theirs := p.Extent(i), e.Plan.Extent(j)
			upM, downM = max(upM, theirs.CeilingM-mine.FloorM), max(downM, mine.CeilingM-theirs.FloorM)
			return true
		})
	}
	return upM, downM
}
