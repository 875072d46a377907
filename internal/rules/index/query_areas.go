package index

import (
	"context"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// QueryAreasInto is QueryInto for what overlaps any of several areas. A page is of one moment,
// so it shows an entry that moves from one of them to another. It always scans the whole index.
func (x *Index) QueryAreasInto(ctx context.Context, page *Page, areas []*geo.Plan, after ID, maxVolumes int) error {
	return x.ReadWhole(ctx, func(h *Switching) (bool, error) {
		if h.closesSky() {
			return true, nil
		}
		return false, x.state.Load().scanAreas(ctx, h, page, areas, after, maxVolumes)
	})
}

func (s *state) scanAreas(ctx context.Context, h *Switching, page *Page, areas []*geo.Plan, after ID, maxVolumes int) error {
	page.Clear()
	frozen, at := s.frozen()
	page.Position = at
	d := patience{ctx: ctx}
	for _, area := range areas {
		d.each += area.Vertices()
	}
	frozen.Ascend(row{id: after}, func(r row) bool {
		if r.slot == nil || r.id == after || h.Hides(r.entry) {
			return true
		}
		plan := r.slot.plan
		for i := range plan.Len() {
			overlaps := func(area *geo.Plan) bool { return geo.Overlap(area, 0, plan, i) }
			if !d.allows(plan) || slices.ContainsFunc(areas, overlaps) && !page.add(r.entry, i, maxVolumes) {
				return false
			}
		}
		return true
	})
	return d.err
}
