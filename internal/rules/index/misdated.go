package index

import "github.com/airpact/airpact/internal/rules/geo"

// Hazards and holds are dated by the present. While slow clocks may be holding that back, each may
// truly last longer, by as much. So a plan waits if it would then meet one. Nothing lasting is done by
// that, and it takes clocks that too few others run to contradict.
//
// A majority may be slow too. So two clocks that are ahead also count, but only where one of them is that of
// the plan's provider or of the drone's. Otherwise two fast clocks would hold up everyone.

// mayMeetMisdated reports whether a plan that would be granted comes to another flight's hazard or hold just after its end.
func (s *state) mayMeetMisdated(party string, self ID, p *geo.Plan) bool {
	if s.clock.aheadAt == 0 && s.clock.utmost <= s.present()+ClockLead {
		return false
	}
	utmost, byTwo := max(s.clock.utmost, s.unanswered()), min(s.readByTwo(), s.present()+MaxWindow)
	meets := func(flight ID, hazard *Entry) bool {
		own := max(s.believedOf(party), s.believedOf(hazard.Owner))
		if f := s.row(flight).entry; f != nil {
			own = max(own, s.believedOf(f.Custodian))
		}
		held, behind := hazard.Plan, max(utmost, min(own, byTwo))-s.present()
		if behind <= ClockLead {
			return false
		}
		around := held.BoxAround(0, held.Len())
		for i := range p.Len() {
			if p.Box(i).Meets(around) && s.follows(p, i, held, behind) {
				return true
			}
		}
		return false
	}
	for flight, ids := range s.hazards {
		for _, id := range ids {
			if flight != self && meets(flight, s.row(id).entry) {
				return true
			}
		}
	}
	for flight, holds := range s.holds {
		for _, h := range holds {
			if flight != self && h.slot != nil && meets(flight, h.slot.entry.Load()) {
				return true
			}
		}
	}
	return false
}

// readByTwo is the latest time that two clocks read, whatever the others do, or zero.
func (s *state) readByTwo() int64 {
	return s.freshWatches(s.rules.Load().charter).ranked(believed).reachedBy(2)
}

// noteAhead comes after each reading.
func (s *state) noteAhead() {
	if s.readByTwo() <= s.present()+ClockLead {
		s.clock.aheadAt = 0
	} else if s.clock.aheadAt == 0 {
		s.clock.aheadAt = s.seq
	}
}

// unanswered is readByTwo until a majority has contradicted it since it went ahead, and then zero.
// Earlier readings may be from before an outage, although they still look fresh. It only makes plans wait.
func (s *state) unanswered() int64 {
	if s.clock.aheadAt == 0 {
		return 0
	}
	members, byTwo, against := s.rules.Load().charter, s.readByTwo(), 0
	for _, w := range s.freshWatches(members) {
		if w.seq > s.clock.aheadAt && believed(w) < byTwo {
			against++
		}
	}
	if against >= members.Majority() {
		return 0
	}
	return byTwo
}

// believedOf is the time that a provider's clock has just read, or zero.
func (s *state) believedOf(party string) int64 {
	if a := s.accounts[party]; a != nil && a.watch.roundsLeft > 0 {
		return believed(&a.watch)
	}
	return 0
}

// follows reports whether volume i starts at a held volume's place within a time of its end, and that end is still to come.
func (s *state) follows(p *geo.Plan, i int, held *geo.Plan, within int64) bool {
	mine := p.Extent(i)
	for j := range held.Len() {
		theirs := held.Extent(j)
		after := theirs.End <= mine.Start && mine.Start < theirs.End+within
		if after && s.present() < theirs.End && level(mine, theirs) && p.Box(i).Meets(held.Box(j)) && geo.OutlinesOverlap(p, i, held, j) {
			return true
		}
	}
	return false
}
