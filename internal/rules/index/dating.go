package index

// This file keeps the time by which history and timelines date changes. Pool time will not do, since it
// trails when in doubt, and an amendment can put it back to a time that has truly passed.
//
// The date follows the present. It stands still while the pool's clocks allow a much later time,
// and goes back only once they have shown that it had run ahead.

import (
	"iter"
	"slices"
)

const (
	// maxSetBacks is far more than the amendments of any pool's life.
	maxSetBacks = 1 << 16
	turnEvery   = 60 * second
)

type dating struct {
	// at is the date, or zero before the first reading in this edition.
	at int64
	// doubted is set while the true time may be far from at, and doubtedAt is the cursor at which that began.
	doubted   bool
	doubtedAt uint64
	// quietUntil is, while doubted, the latest time that the clocks allowed before the first change.
	quietUntil int64
	// setBacks are the times to which the date has gone back, in the order in which it did. The list is never edited.
	setBacks []int64
	// turns are the present command's, and no part of the state.
	turns []Turn
	// heard and heardBy are the present command's too, if it is a reading: see Listener.
	heard, heardBy int64
}

func (d *dating) fields(k *codec) {
	number(k, &d.at)
	k.flag(&d.doubted)
	number(k, &d.doubtedAt)
	if d.doubted {
		number(k, &d.quietUntil)
	}
	list(k, &d.setBacks, maxSetBacks, func(to *int64) { number(k, to) })
}

// Turn ends one period of history and begins the next. There is one in each minute, one at each end of a leap or a doubt, and one at an upgrade.
type Turn struct {
	// Before is the date until now, and At the new one.
	Before, At int64
	// Broken says that the dates of the period that ends cannot be trusted.
	Broken bool
	// SetBacks is what Index.SetBacks gives in the period that begins.
	SetBacks []int64
	// Open has the entries that are in force, after the change Cursor.
	Open   iter.Seq[*Entry]
	Cursor uint64
}

// Timekeeper is an Observer that keeps history.
type Timekeeper interface {
	Observer
	// Turned comes before the changes of the command that brought it. Every node is told at the same place in the log.
	Turned(Turn)
}

// Listener is an Observer that must know by when changes had taken effect. Their dates say only how early that can have been.
type Listener interface {
	Observer
	// Heard says that by some time a majority had applied the log up to a reading that brought this present.
	Heard(present, by int64)
}

// Heard is the latest present that a majority had heard before they sent their last readings.
// It is zero from a snapshot until the next reading.
func (x *Index) Heard() int64 { return x.state.Load().shownHeard.Load() }

// noteHeard follows a reading.
func (s *state) noteHeard() {
	members, d := s.rules.Load().charter, &s.clock.dating
	d.heard = s.freshWatches(members).ranked(func(w *watch) int64 { return w.last.Heard }).reachedBy(members.Majority())
	d.heardBy = max(s.present(), s.clock.wanted)
	if s.former.Load() { // Those readings do not say.
		d.heard = s.present()
	}
}

func (s *state) dated() int64 {
	if s.clock.dating.at == 0 {
		return s.clock.now
	}
	return s.clock.dating.at
}

// date follows a reading, before which the date was before.
func (s *state) date(before int64) {
	t, d, now := &s.clock, &s.clock.dating, s.present()
	switch {
	case s.former.Load():
		if t.now/turnEvery > before/turnEvery {
			s.turn(before, t.now, false)
		}
		return
	case t.wanted > t.now+ClockLead && !t.disputed, !s.heardSinceSetBack():
		return // The next readings settle it, and no node proposes a write until they have.
	case max(t.wanted, t.latest) > now+ClockLead:
		if !d.doubted {
			d.at, d.doubted, d.doubtedAt = before+1, true, s.cursor
			s.turn(before, d.at, false)
		}
		if s.cursor == d.doubtedAt {
			d.quietUntil = max(t.wanted, t.latest)
		}
		return
	}
	doubted, upgraded := d.doubted, d.at == 0 && before != 0
	d.at, d.doubted = max(before, now), false
	switch {
	case now < before-ClockLead:
		d.at, d.setBacks = now, append(slices.Clip(d.setBacks), now)
		s.turn(before, now, true)
		s.redate(now)
	case doubted:
		d.at = max(before+1, now)
		// The changes came after those clocks were read, and before now. If the two agree, that dates them.
		broken := s.cursor != d.doubtedAt
		if broken && d.quietUntil <= now+ClockLead && now <= d.quietUntil+ClockLead {
			d.at, broken = max(d.at, min(d.quietUntil+1, now+ClockLead)), false
		}
		s.turn(before, d.at, broken)
	case now > before+alarmingGap && before != 0: // If the leap proves false, what came before it is still true.
		s.turn(before, before+1, false)
		s.turn(before+1, now, false)
	case upgraded: // A snapshot of an earlier release has none of its minute, so no node may have seen all of this one.
		d.at = max(before+1, now)
		s.turn(before, d.at, false)
	case now/turnEvery > before/turnEvery:
		s.turn(before, now, false)
	}
}

// heardSinceSetBack is false while the present is only the time that an amendment named.
func (s *state) heardSinceSetBack() bool { return s.clock.latest != 0 }

func (s *state) turn(before, at int64, broken bool) {
	d := &s.clock.dating
	open, cursor := s.all()
	d.turns = append(d.turns, Turn{Before: before, At: at, Broken: broken, SetBacks: d.setBacks, Open: open, Cursor: cursor})
}

func (x *Index) tellTurns(s *state) {
	for _, turn := range s.clock.dating.turns {
		for _, o := range x.observers {
			if keeper, ok := (*o).(Timekeeper); ok {
				keeper.Turned(turn)
			}
		}
	}
	d := &s.clock.dating
	for _, o := range x.observers {
		if d.heard == 0 {
			break
		} else if listener, ok := (*o).(Listener); ok {
			listener.Heard(d.heard, d.heardBy)
		}
	}
	d.turns, d.heard, d.heardBy = nil, 0, 0
}

// Dated returns the date of the changes that an Observer is being told of, and only an Observer may call it.
// While the time is in doubt, it returns the earliest and the latest that it can be.
func (x *Index) Dated() (earliest, latest int64) {
	s := x.state.Load()
	if s.clock.dating.doubted {
		return s.present(), max(s.present(), s.clock.wanted, s.clock.latest)
	}
	return s.dated(), s.dated()
}

// Recorded is Dated for history, which needs one time. One from a period of doubt is good unless its Turn is Broken.
func (x *Index) Recorded() int64 {
	s := x.state.Load()
	if d := &s.clock.dating; d.doubted {
		return max(d.at, d.quietUntil)
	}
	return s.dated()
}

// SetBacks returns the times to which the date has gone back, because the pool's clocks had run ahead.
// What was dated later than one of them, before it did, was dated wrongly. Only an Observer may call it.
func (x *Index) SetBacks() []int64 { return x.state.Load().clock.dating.setBacks }
