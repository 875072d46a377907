package index

import "github.com/airpact/airpact/internal/rules/geo"

// Hazards and holds are dated by the present. While slow clocks may be holding that back, each may
// truly last longer, by as much. So a plan waits if it would then meet one. Nothing lasting is done by
// that, and it takes clocks that too few others run to contradict.

// mayMeetMisdated reports whether a plan, at any delay in a window, comes to another flight's hazard or hold just after its end.
func (s *state) mayMeetMisdated(window int64, self ID, plans []*geo.Plan) bool {
	behind := s.clock.utmost - s.present()
	if behind <= ClockLead {
		return false
	}
	meets := func(held *geo.Plan) bool {
		around := held.BoxAround(0, held.Len())
		for _, p := range plans {
			for i := range p.Len() {
				if p.Box(i).Meets(around) && s.follows(p, i, held, window, behind) {
					return true
				}
			}
		}
		return false
	}
	for flight, ids := range s.hazards {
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

// follows reports whether volume i may start at a held volume's place within a time of its end, and that end is still to come.
func (s *state) follows(p *geo.Plan, i int, held *geo.Plan, window, within int64) bool {
	mine := p.Extent(i)
	for j := range held.Len() {
		theirs := held.Extent(j)
		after := theirs.End <= mine.Start+window && mine.Start < theirs.End+within
		if after && s.present() < theirs.End && level(mine, theirs) && p.Box(i).Meets(held.Box(j)) {
			return true
		}
	}
	return false
}
