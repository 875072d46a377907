package index

// Version 4 dates changes as dating.go does, but cannot mark one as late. It gives up the whole period instead.

// unheard stands for the changes that no provider is yet known to have applied. It is zero if there are none.
type unheard struct {
	// first and last are the earliest possible time at the first and the last of them, and date is the first one's date.
	first, last, date int64
}

func (s *state) date4(was *clock, leapt bool) {
	t, d := &s.clock, &s.clock.dating
	moving := s.noteChanges(was)
	stalled := d.waiting.date != 0 && t.present > d.waiting.date+LongestGap
	earliest, latest := s.dateBounds()
	unsure := stalled || leapt || latest > earliest
	if unsure && !d.doubted {
		s.beginDoubt()
	}
	d.broken = d.broken || stalled || leapt && s.cursor != d.doubtedAt
	mayEnd := moving && !unsure // A period that has ended could not be cut short for a stall.
	switch {
	case d.doubted && mayEnd && s.runTime() >= d.doubtedSince+leastDoubt:
		s.endDoubt()
	case d.doubted:
		d.at = t.present
	default:
		d.at = max(d.at, t.present)
		if mayEnd && d.at/turnEvery > d.began/turnEvery {
			s.turn(Turn{Began: d.began, Until: d.at, At: d.at})
		}
	}
}

// noteChanges brings waiting up to date. It reports false if changes wait, and this reading does not show the log moving.
func (s *state) noteChanges(was *clock) (moving bool) {
	d, w := &s.clock.dating, &s.clock.dating.waiting
	if s.cursor != d.seen {
		if w.date == 0 {
			w.first, w.date = was.earliest, d.at
		}
		d.seen, w.last = s.cursor, was.earliest
	}
	// On a bare majority with a link cut, only the leader may learn what is committed, and it answers for that.
	// So one provider's word is enough. A liar can thus have a write that waited out a stall dated at its start.
	heard := s.heardBy(1)
	switch {
	case heard > w.last || w.date == 0:
		*w = unheard{}
	case heard > w.first:
		w.first, w.date = heard, min(w.date+heard-w.first, d.at)
	default:
		return false
	}
	return true
}
