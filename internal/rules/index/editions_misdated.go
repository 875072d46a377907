package index

import (
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/pooltime"
)

// This file is format 3's, for replay alone.
//
// Hazards and holds are dated by the present. While slow clocks may be holding that back, each may
// truly last longer, by as much. So a plan waits if it would then meet one. Nothing lasting is done by
// that, and it takes clocks that too few others run to contradict.

// mayMeetMisdated reports whether a plan that would be granted comes to another flight's hazard or hold just after its end.
func (s *state) mayMeetMisdated(self ID, p *geo.Plan) bool {
	behind := s.clock.ByOne - s.clock.Present()
	if behind <= ClockLead || !s.before4.Load() {
		return false
	}
	meets := func(held *geo.Plan) bool {
		around := held.BoxAround(0, held.Len())
		for i := range p.Len() {
			if p.Box(i).Meets(around) && followsHeld(&s.clock, p, i, held, behind) {
				return true
			}
		}
		return false
	}
	for flight, ids := range s.hazards.all() {
		for _, id := range ids {
			if flight != self && meets(s.row(id).entry.Plan) {
				return true
			}
		}
	}
	for flight, holds := range s.holds {
		for _, h := range holds {
			if flight != self && h.slot != nil && meets(h.slot.entry.Load().Plan) {
				return true
			}
		}
	}
	return false
}

// followsHeld reports whether volume i starts at a held volume's place within a time of its end, and that end is still to come.
func followsHeld(t *pooltime.Clock, p *geo.Plan, i int, held *geo.Plan, within int64) bool {
	mine := p.Extent(i)
	for j := range held.Len() {
		theirs := held.Extent(j)
		after := theirs.End <= mine.Start && mine.Start < theirs.End+within
		if after && t.Present() < theirs.End && level(mine, theirs) && p.Box(i).Meets(held.Box(j)) && geo.OutlinesOverlap(p, i, held, j) {
			return true
		}
	}
	return false
}
