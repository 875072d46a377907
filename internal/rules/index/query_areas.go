package index

// This file answers the queries that the spatial index does not help with, from a frozen copy of all entries.

import (
	"context"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// Scan asks for the open entries that overlap any of some areas, and have IDs above After.
type Scan struct {
	Areas []*geo.Plan
	After ID
	// RestrictedSince, unless it is 0, is a cursor. Only restrictions that were written after it are then wanted.
	RestrictedSince uint64
}

// ScanInto is QueryInto for a Scan. A page is of one moment, so it shows an entry that moves from one area to another.
func (x *Index) ScanInto(ctx context.Context, page *Page, asked Scan, maxVolumes int) error {
	return x.ReadWhole(ctx, func(h *Switching) (bool, error) { return x.state.Load().scan(ctx, h, page, asked, maxVolumes) })
}

// MayHaveRestrictedSince is false if no restriction has been written after a cursor, as far as any page has shown.
func (x *Index) MayHaveRestrictedSince(cursor uint64) bool {
	return x.state.Load().lastRestricted.Load() > cursor
}

// scan goes through the entries in the order of the page, with no lock.
func (s *state) scan(ctx context.Context, h *Switching, page *Page, asked Scan, maxVolumes int) (waits bool, _ error) {
	page.Clear()
	frozen, at := s.frozen()
	page.Position = at
	d, start, end := patience{ctx: ctx}, geo.Forever, geo.Always
	for _, area := range asked.Areas {
		from, until := area.Times(0)
		d.each, start, end = d.each+area.Vertices(), min(start, from), max(end, until)
	}
	frozen.Ascend(row{id: asked.After}, func(r row) bool {
		if r.slot == nil || r.id == asked.After || !asked.wants(r.entry) {
			return true
		}
		plan := r.slot.plan
		if begins, ends := plan.Span(); ends <= start || end <= begins {
			return true
		}
		for i := range plan.Len() {
			if !d.allows(plan) {
				return false
			}
			if !slices.ContainsFunc(asked.Areas, func(area *geo.Plan) bool { return geo.Overlap(area, 0, plan, i) }) {
				continue
			}
			if waits = h.Awaits(r.entry); waits || !page.add(r.entry, i, maxVolumes) {
				return false
			}
		}
		return true
	})
	return waits, d.err
}

func (asked *Scan) wants(e *Entry) bool {
	return asked.RestrictedSince == 0 || e.Kind == Restriction && e.Cursor > asked.RestrictedSince
}
