package index

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// A closure leaves granted reservations alone, so a new plan may keep what the old one holds in
// a closed region. A drone in the air cannot wait for the region to open. If its present flight
// touches the region, it may go anywhere there, for as long as it flies on without a break.

// closedRegions returns the regions that refuse the part of the plan after a time.
func (f *filing) closedRegions(s *state, after int64) []string {
	if len(f.barring) == 0 || s.former.Load() {
		return f.closedRegionsFormer()
	} else if f.asksNoMore(s) {
		return nil
	}
	r, next, old := f.barredUnder, f.survey.shape, s.get(f.ID)
	held := func(int) bool { return false }
	if old != nil && old.Kind == Reservation && (f.Priority >= old.Priority || old.Learned) {
		held = holder(old.Plan, next, s.shownNow.Load())
	}
	return slices.DeleteFunc(slices.Clone(f.barring), func(id string) bool {
		ordinal, landsAt := slices.Index(r.regionIDs, id), geo.Always
		if present := s.shownPresent.Load(); f.survey.rivalry.flying != nil && r.closedAround(ordinal, old, present) {
			if start, end := Unbroken(next.Plan, present); start <= present+2*ClockLead {
				landsAt = end
			}
		}
		return !r.bars(ordinal, f.party, f.Priority, next.Plan, after, func(i int) bool {
			start, _ := next.Plan.Times(i)
			return start < landsAt || held(i)
		})
	})
}

// closedAround reports whether a region's terms keep out what is left of the flight that a drone is on.
// One that is late or off its plan may be anywhere along it.
func (r *rules) closedAround(ordinal int, e *Entry, present int64) bool {
	if e == nil || !e.InAir(present) {
		return false
	}
	_, landsAt := Unbroken(e.Plan, present)
	after := present
	if e.State != Activated || e.Overdue {
		after = geo.Always
	}
	return r.bars(ordinal, e.Owner, e.Priority, e.Plan, after, func(i int) bool {
		start, _ := e.Plan.Times(i)
		return start >= landsAt
	})
}
