package index

// This file keeps the time by which history and timelines date changes, and says when it cannot be trusted.
//
// A change took effect after the reading before it in the log, and before any provider had heard the reading
// after it. It is dated by the first, which is the present, and settling.go finds the second. The present
// itself may be wrong while the clocks disagree, or as it leaps. Either begins a period of doubt, which keeps
// its history unless the present proves to have been wrong at one of its changes.

import (
	"iter"
	"slices"
)

const (
	// maxSetBacks is far more than any pool's life has.
	maxSetBacks = 1 << 16
	turnEvery   = 60 * second
	savedTurns  = 16
	// LongestGap is how long a change may go unheard, before history says that it does not know its date.
	// That is a stall of 2 s, and the 250 ms between readings on each side of it.
	LongestGap = 2*second + second/2
	// leastDoubt is how long a period of doubt outlasts its cause, in run time. Clocks can seem to agree for a moment as an outage ends.
	leastDoubt = second
)

type dating struct {
	// at is the date, and began the date at which the period began. Both are zero before the first reading.
	at, began int64
	// doubted is set in a period of doubt, which began at the cursor doubtedAt, and last had cause at the run time doubtedSince.
	// broken is set once its dates have proved wrong.
	doubted, broken bool
	doubtedAt       uint64
	doubtedSince    int64
	// seen is the cursor at the last reading.
	seen uint64
	settling
	// unsureThrough is the cursor at the last reading that gave cause for doubt. The doubt lasts until that is settled.
	unsureThrough uint64
	// disputed says that one of the period's changes took a date from the present while the clocks disagreed.
	disputed bool
	// turnAt is a date at which a period ends, although its minute has not.
	turnAt int64
	// waiting is version 4's.
	waiting unheard
	// setBacks are the times to which the date has gone back, in the order in which it did. The list is never edited.
	setBacks []int64
	// quietUntil is 280435f's: see date3.
	quietUntil int64

	// The rest are the present command's, and no part of the state. heard is for a Listener, and leaptFrom for a Waker.
	turns            []Turn
	settlements      []Settlement
	heard, leaptFrom int64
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
	if k.gated >= 5 {
		d.settling.fields(k)
		number(k, &d.unsureThrough)
		k.flag(&d.disputed)
		number(k, &d.turnAt)
	}
}

// Turn ends one period of history and begins the next. There is one in each minute, one at each end of a doubt, and one after a provider returns.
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
	// Through is the last change of the period that ends. Those after it are not settled, and belong to the next.
	Through uint64
	// Misdated says that the present was wrong in the period that ends.
	Misdated bool
}

// Timekeeper is an Observer that keeps history.
type Timekeeper interface {
	Observer
	// Turned comes before the changes of the command that brought it. Every node is told at the same place in the log.
	Turned(Turn)
	// Settled comes before the turns of the same command. Version 4 settles nothing.
	Settled(Settlement)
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
func (s *state) date(party string, was *clock) {
	t, d := &s.clock, &s.clock.dating
	d.heard = s.heardByMajority()
	if t.now == 0 {
		return
	}
	leapt := was.now != 0 && t.presentLeaptFrom(was)
	if leapt && t.present > was.present {
		d.leaptFrom = was.present
	}
	if s.version() < 5 {
		s.date4(was, leapt)
		return
	}
	earliest, latest := s.dateBounds()
	wentBack := t.present < was.present
	s.batchChanges(was)
	settledSome := s.settleBatches()
	unsure := leapt || latest > earliest
	if unsure {
		if !d.doubted {
			s.beginDoubt()
			d.doubtedAt = s.settledThrough() // The changes after that belong to the doubt.
		}
		d.unsureThrough, d.doubtedSince = s.cursor, s.runTime()
	}
	changed := d.doubted && s.cursor != d.doubtedAt
	provedAhead, mayHaveBeenWrong := wentBack && changed, leapt && d.disputed
	d.broken = d.broken || provedAhead || mayHaveBeenWrong
	mayBeDatedLate := changed && earliest < t.present
	mayBeSettledEarly := settledSome && latest > t.present && s.settledThrough() > d.doubtedAt
	d.disputed = d.disputed || mayBeDatedLate || mayBeSettledEarly
	s.noteReturn(party)
	cleared := !unsure && s.settledThrough() >= d.unsureThrough
	switch {
	case d.doubted && cleared && s.runTime() >= d.doubtedSince+leastDoubt:
		s.endDoubt()
	case d.doubted:
		d.at = t.present
	default:
		d.at = max(d.at, t.present)
		if d.isTurnDue() {
			s.turn(Turn{Began: d.began, Until: d.at, At: d.at})
		}
	}
}

// noteReturn asks for a turn soon after a provider's readings have broken off. Its node may have caught up from a
// snapshot, and can then cut no page until the next turn. If the others did the same in that minute, nobody could.
// Each such turn costs every node a page. So a provider earns one a minute, and can save up savedTurns.
func (s *state) noteReturn(party string) {
	d, w, minute := &s.clock.dating, &s.accounts[party].watch, s.present()/turnEvery
	isNewPool := s.runTime() < longestStep+second
	if w.brokeAt == s.seq && w.turnedIn != minute && !isNewPool {
		w.turnedIn, d.turnAt = min(max(w.turnedIn, minute-savedTurns)+1, minute), s.present()+second
	}
}

// isTurnDue reports whether every change is settled that is dated in the period's minute, or before turnAt.
func (d *dating) isTurnDue() bool {
	settled := d.at
	if len(d.batches) > 0 {
		settled = d.batches[0].date
	}
	return settled/turnEvery > d.began/turnEvery || d.began < d.turnAt && d.turnAt <= settled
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
		turn.Until, turn.Misdated, d.by = 0, true, 0
	}
	d.doubted, d.broken, d.disputed = false, false, false
	s.turn(turn)
}

func (s *state) turn(turn Turn) {
	d := &s.clock.dating
	turn.SetBacks = d.setBacks
	turn.Open, turn.Cursor = s.all()
	turn.Through = turn.Cursor
	if len(d.batches) > 0 {
		turn.endBefore(d.batches[0])
	}
	d.turns = append(d.turns, turn)
	if !s.before4.Load() {
		d.began = turn.At
	}
}

// endBefore moves a turn back to the first change that is not settled, since that may yet prove to have waited out a stall.
func (t *Turn) endBefore(first changeBatch) {
	t.Through, t.At = first.after, min(t.At, max(first.date, t.Began))
	if t.Misdated {
		t.At = min(t.At, first.date)
	}
	if t.Until = min(t.Until, t.At); t.Until == t.Began { // The period is empty.
		t.Until = 0
	}
}

func (x *Index) tellTurns(s *state) {
	d := &s.clock.dating
	for _, o := range x.observers {
		if keeper, ok := (*o).(Timekeeper); ok {
			for _, settlement := range d.settlements {
				keeper.Settled(settlement)
			}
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
	d.turns, d.settlements, d.heard, d.leaptFrom = nil, nil, 0, 0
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
