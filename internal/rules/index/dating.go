package index

// This file keeps the time by which history and timelines date changes, and says when it cannot be trusted.
//
// A change took effect after the reading before it in the log, and before any provider had heard the reading
// after it. It is dated by the first, which is the present. That can be far out in three ways: the log
// stalls in between, the clocks disagree, or the present leaps. Each begins a period of doubt. The period
// keeps its history unless a change waited out a stall, or the present leapt after a change.

import (
	"iter"
	"slices"
)

const (
	// maxSetBacks is far more than any pool's life has.
	maxSetBacks = 1 << 16
	turnEvery   = 60 * second
	// longestGap is how long a change may go unheard, before history says that it does not know.
	// That is a stall of 2 s, and the 250 ms between readings on each side of it.
	longestGap = 2*second + second/2
	// leastDoubt is how long a period of doubt lasts at least, in run time, so that a clock which flickers cuts few pages.
	leastDoubt = second
)

type dating struct {
	// at is the date, and began the date at which the period began. Both are zero before the first reading.
	at, began int64
	// doubted is set in a period of doubt, which began at the cursor doubtedAt and the run time doubtedSince.
	// broken is set once its dates have proved wrong.
	doubted, broken bool
	doubtedAt       uint64
	doubtedSince    int64
	// seen is the cursor at the last reading.
	seen    uint64
	waiting unheard
	// setBacks are the times to which the date has gone back, in the order in which it did. The list is never edited.
	setBacks []int64
	// quietUntil is 280435f's: see date3.
	quietUntil int64

	// The rest are the present command's, and no part of the state. heard is for a Listener, and leaptFrom for a Waker.
	turns            []Turn
	heard, leaptFrom int64
}

// unheard stands for the changes that no provider is yet known to have applied. It is zero if there are none.
type unheard struct {
	// first and last are the earliest possible time at the first and the last of them, and date is the first one's date.
	first, last, date int64
}

func (d *dating) fields(k *codec) {
	number(k, &d.at)
	k.flag(&d.doubted)
	number(k, &d.doubtedAt)
	if k.before4 && d.doubted {
		number(k, &d.quietUntil)
	}
	list(k, &d.setBacks, maxSetBacks, func(to *int64) { number(k, to) })
	if !k.before4 {
		k.flag(&d.broken)
		number(k, &d.seen)
		for _, t := range []*int64{&d.began, &d.doubtedSince, &d.waiting.first, &d.waiting.last, &d.waiting.date} {
			number(k, t)
		}
	}
}

// Turn ends one period of history and begins the next. There is one in each minute, and one at each end of a doubt.
type Turn struct {
	// Began is a date in the minute in which the period that ends began, and At is the date at which the next one does.
	Began, At int64
	// Until is At, or the earlier date from which the period that ends cannot be trusted. It is zero if none of it can.
	Until int64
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

// Waker is an Observer that must know of outages.
type Waker interface {
	Observer
	// Leapt says that the present has leapt ahead. It comes before any command is judged by the new time.
	Leapt(from, to int64)
}

// Listener is an Observer that must know by when changes had taken effect. Their dates say only how early that can have been.
type Listener interface {
	Observer
	// Heard says that by some time a majority had applied the log up to a reading that brought this Index.Earliest.
	Heard(earliest, by int64)
}

// Heard is the latest Earliest that a majority had heard before they sent their last readings.
// It is zero from a snapshot until the next reading.
func (x *Index) Heard() int64 { return x.state.Load().shownHeard.Load() }

func (s *state) heardByMajority() int64 { return s.heardBy(s.rules.Load().charter.Majority()) }

func (s *state) heardBy(providers int) int64 {
	return s.recentWatches(s.rules.Load().charter).ranked(func(w *watch) int64 { return w.last.Heard }).reachedBy(providers)
}

// date follows a reading, before which the clock was as was.
func (s *state) date(was *clock) {
	t, d := &s.clock, &s.clock.dating
	d.heard = s.heardByMajority()
	if t.now == 0 {
		return
	}
	moving := s.noteChanges(was)
	stalled := d.waiting.date != 0 && t.present > d.waiting.date+longestGap
	leapt := was.now != 0 && t.presentLeaptFrom(was)
	if leapt && t.present > was.present {
		d.leaptFrom = was.present
	}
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

// dateBounds returns the present twice, unless the clocks disagree by over ClockLead. One slow clock is no disagreement.
func (s *state) dateBounds() (earliest, latest int64) {
	members, present := s.rules.Load().charter, s.present()
	clocks := s.recentWatches(members).ranked(reading)
	earliest = max(s.clock.earliest, clocks.reachedBy(max(members.Majority(), len(clocks)-1)))
	if earliest >= present-ClockLead {
		earliest = present
	}
	if latest = s.latestPossible(); latest <= present+ClockLead {
		latest = present
	}
	return earliest, latest
}

// beginDoubt ends the period, so that what it has dated stands whatever comes of the doubt.
// Changes that still wait may yet prove to have waited out a stall, so the period is cut short at the first.
func (s *state) beginDoubt() {
	d := &s.clock.dating
	turn := Turn{Began: d.began, Until: d.at + 1, At: d.at + 1}
	if d.waiting.date != 0 {
		turn.Until = d.waiting.date
	}
	s.turn(turn)
	d.doubted, d.doubtedAt, d.doubtedSince = true, s.cursor, s.runTime()
}

func (s *state) endDoubt() {
	d, now := &s.clock.dating, s.present()
	d.at = max(now, d.began+1)
	if now < d.began-ClockLead && len(d.setBacks) < maxSetBacks { // The date had run ahead before the doubt began.
		d.at, d.broken, d.setBacks = now, true, append(slices.Clip(d.setBacks), now)
	}
	turn := Turn{Began: d.began, Until: d.at, At: d.at}
	if d.broken {
		turn.Until = 0
	}
	d.doubted, d.broken = false, false
	s.turn(turn)
}

func (s *state) turn(turn Turn) {
	d := &s.clock.dating
	turn.SetBacks = d.setBacks
	turn.Open, turn.Cursor = s.all()
	d.turns = append(d.turns, turn)
	if !s.before4.Load() {
		d.began = turn.At
	}
}

func (x *Index) tellTurns(s *state) {
	d := &s.clock.dating
	for _, o := range x.observers {
		if keeper, ok := (*o).(Timekeeper); ok {
			for _, turn := range d.turns {
				keeper.Turned(turn)
			}
		}
		if waker, ok := (*o).(Waker); ok && d.leaptFrom != 0 {
			waker.Leapt(d.leaptFrom, s.present())
		}
		if listener, ok := (*o).(Listener); ok && d.heard != 0 {
			listener.Heard(d.heard, max(s.present(), s.clock.wanted))
		}
	}
	d.turns, d.heard, d.leaptFrom = nil, 0, 0
}

// Dated returns the date of the changes that an Observer is being told of, and only an Observer may call it.
// While the clocks disagree, it returns the earliest and the latest that it can be.
func (x *Index) Dated() (earliest, latest int64) {
	s := x.state.Load()
	switch {
	case s.before4.Load():
		return s.dated3()
	case s.clock.dating.doubted:
		return s.dateBounds()
	}
	return s.clock.dating.at, s.clock.dating.at
}

// Recorded is Dated for history, which needs one time. It is good if it is before the next Turn's Until.
func (x *Index) Recorded() int64 {
	s := x.state.Load()
	if s.before4.Load() {
		return s.recorded3()
	}
	return s.clock.dating.at
}

// SetBacks returns the times to which the date has gone back, because the pool's clocks had run ahead.
// What was dated later than one of them, before it did, was dated wrongly. Only an Observer may call it.
func (x *Index) SetBacks() []int64 { return x.state.Load().clock.dating.setBacks }
