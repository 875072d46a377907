package index

// While slow clocks hold the present back, the index dates reports and hazards too early. Once those clocks are
// corrected, the present leaps past the end of what they hold. This file moves them on with it, as redate.go moves them back.
//
// The log cannot say whether some of the leap was time that truly passed, so this only ever reserves more. In
// particular a drone's newest sighting from the air keeps its time: it falls silent in the leap, and gets its hazard.

import (
	"cmp"

	"github.com/airpact/airpact/internal/rules/geo"
)

// followLeap comes after each reading, which has moved the present on from a time, by leap more than the stopwatches measured.
func (s *state) followLeap(from, leap int64) {
	t, now := &s.clock, s.present()
	if was := now - leap; leap > ClockLead && t.trailedFrom != 0 && t.trailedFrom < was {
		s.postdate(max(t.trailedFrom, was-HazardLife), leap)
	}
	members := s.rules.Load().charter
	fresh := s.freshWatches(members)
	// One clock is enough, since those that contradict it may be slow, or may have been read before an outage.
	if max(t.utmost, t.wanted, fresh.ranked(believed).reachedBy(1)) > now+ClockLead {
		t.trailedFrom = min(cmp.Or(t.trailedFrom, from), now)
	} else if len(fresh) >= members.Majority() { // An amendment forgets the readings.
		t.trailedFrom = 0
	}
}

// postdate moves on what the index has dated after a time.
func (s *state) postdate(after, by int64) {
	var hazards, flights []ID
	s.entries.Scan(func(r row) bool {
		switch e := r.entry; {
		case e.Kind == Hazard && e.Drawing == ByIndex && e.StateSince > after:
			hazards = append(hazards, r.id)
		case e.isFlight() && e.State.Flying():
			flights = append(flights, r.id)
		}
		return true
	})
	for _, id := range hazards {
		s.postdateHazard(s.row(id), by)
	}
	for _, id := range flights {
		s.postdateFlight(s.row(id), after, by)
	}
}

func (s *state) postdateHazard(r row, by int64) {
	now := s.present()
	s.retimeHazard(r, min(r.entry.StateSince+by, now), func(v *geo.Volume) { v.End = max(v.End, min(v.End+by, now+HazardLife)) })
	if f := s.row(r.entry.Flight); f.entry != nil && f.entry.State.Flying() && s.expiryOf(f.entry) > f.entry.Expires {
		e := *f.entry
		e.Expires = s.expiryOf(&e)
		s.write(f, &e, nil)
	}
}

func (s *state) postdateFlight(r row, after, by int64) {
	e, now, behind := *r.entry, s.present(), false
	onward := func(g *Sighting) *Sighting {
		if g == nil || g.Time <= after || g.Time >= now {
			return g
		}
		moved := *g
		moved.Time, behind = min(g.Time+by, now), true
		return &moved
	}
	if after < e.saidAt && e.saidAt < now {
		e.saidAt, behind = min(e.saidAt+by, now), true
	}
	e.Waiting, e.Older = onward(e.Waiting), nil
	for _, g := range r.entry.Older {
		e.Older = append(e.Older, onward(g))
	}
	switch begins, _ := e.Plan.Span(); {
	case e.Waiting == r.entry.Waiting:
	case e.formerPad != nil:
		if e.waitsUntil() > now-by {
			e.holdFormerPad(e.formerPad.Volume(0), min(e.waitsUntil()+by, e.Waiting.lapses()))
		}
	case e.Waiting.Time >= begins: // The drone was not early, and its plan may have left it behind.
		seen := *e.Waiting
		seen.AltitudeM, seen.Until, seen.In = roundedHeight(float64(seen.AltitudeM)), 0, 0
		e.see(&seen)
	}
	if behind {
		s.settle(r, &e, nil, byIndex)
	}
}
