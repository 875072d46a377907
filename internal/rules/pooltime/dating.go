package pooltime

// This file keeps the time by which history and timelines date changes, and says when it cannot be trusted.
//
// A change took effect after the reading before it in the log, and before any provider had heard the reading
// after it. It is dated by the first, which is the present, and settling.go finds the second. The present
// itself may be wrong while the clocks disagree, or as it leaps. Either begins a period of doubt, which keeps
// its history unless the present proves to have been wrong at one of its changes.

import "slices"

const (
	// maxSetBacks is far more than any pool's life has.
	maxSetBacks = 1 << 16
	// TurnEvery is the usual length of a period of history.
	TurnEvery  = 60 * second
	savedTurns = 16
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
}

func (d *dating) fields(k Codec) {
	number(k, &d.at)
	k.Flag(&d.doubted)
	number(k, &d.doubtedAt)
	if k.Format() < 4 && d.doubted {
		number(k, &d.quietUntil)
	}
	list(k, &d.setBacks, maxSetBacks, func(to *int64) { number(k, to) })
	if k.Format() >= 4 {
		k.Flag(&d.broken)
		number(k, &d.seen)
		for _, t := range []*int64{&d.began, &d.doubtedSince, &d.waiting.first, &d.waiting.last, &d.waiting.date} {
			number(k, t)
		}
	}
	if k.Format() >= 5 {
		d.settling.fields(k)
		number(k, &d.unsureThrough)
		k.Flag(&d.disputed)
		number(k, &d.turnAt)
	}
}

// Turn ends one period of history and begins the next. There is one in each minute, one at each end of a doubt, and one after a provider returns.
type Turn struct {
	// Began is a date in the minute in which the period that ends began, and At is the date at which the next one does.
	Began, At int64
	// Until is At, or the earlier date from which the period that ends cannot be trusted. It is zero if none of it can.
	Until int64
	// SetBacks is what Clock.SetBacks gives in the period that begins.
	SetBacks []int64
	// Cursor is the last change so far.
	Cursor uint64
	// Through is the last change of the period that ends. Those after it are not settled, and belong to the next.
	Through uint64
	// Misdated says that the present was wrong in the period that ends.
	Misdated bool
}

func (t *Clock) heardByMajority() int64 { return t.heardBy(t.members.Majority()) }

func (t *Clock) heardBy(providers int) int64 {
	return t.recentWatches(t.members).ranked(func(w *watch) int64 { return w.last.Heard }).reachedBy(providers)
}

// date follows a reading, before which the clock was as was.
func (t *Clock) date(party string, was *Times) {
	d := &t.dating
	t.news.Heard = t.heardByMajority()
	if t.Now == 0 {
		return
	}
	leapt := was.Now != 0 && t.presentLeaptFrom(was)
	if t.Version() < 5 {
		t.date4(was, leapt)
		return
	}
	earliest, latest := t.dateBounds()
	wentBack := t.Middle < was.Middle
	t.batchChanges(was)
	settledSome := t.settleBatches()
	unsure := leapt || latest > earliest
	if unsure {
		if !d.doubted {
			t.beginDoubt()
			d.doubtedAt = t.settledThrough() // The changes after that belong to the doubt.
		}
		d.unsureThrough, d.doubtedSince = t.cursor, t.Run
	}
	changed := d.doubted && t.cursor != d.doubtedAt
	provedAhead, mayHaveBeenWrong := wentBack && changed, leapt && d.disputed
	d.broken = d.broken || provedAhead || mayHaveBeenWrong
	mayBeDatedLate := changed && earliest < t.Middle
	mayBeSettledEarly := settledSome && latest > t.Middle && t.settledThrough() > d.doubtedAt
	d.disputed = d.disputed || mayBeDatedLate || mayBeSettledEarly
	t.noteReturn(party)
	cleared := !unsure && t.settledThrough() >= d.unsureThrough
	switch {
	case d.doubted && cleared && t.Run >= d.doubtedSince+leastDoubt:
		t.endDoubt()
	case d.doubted:
		d.at = t.Middle
	default:
		d.at = max(d.at, t.Middle)
		if d.isTurnDue() {
			t.turn(Turn{Began: d.began, Until: d.at, At: d.at})
		}
	}
}

// noteReturn asks for a turn soon after a provider's readings have broken off. Its node may have caught up from a
// snapshot, and can then cut no page until the next turn. If the others did the same in that minute, nobody could.
// Each such turn costs every node a page. So a provider earns one a minute, and can save up savedTurns.
func (t *Clock) noteReturn(party string) {
	d, w, minute := &t.dating, t.watches[party], t.Present()/TurnEvery
	isNewPool := t.Run < LongestStep+second
	if w.brokeAt == t.seq && w.turnedIn != minute && !isNewPool {
		w.turnedIn, d.turnAt = min(max(w.turnedIn, minute-savedTurns)+1, minute), t.Present()+second
	}
}

// isTurnDue reports whether every change is settled that is dated in the period's minute, or before turnAt.
func (d *dating) isTurnDue() bool {
	settled := d.at
	if len(d.batches) > 0 {
		settled = d.batches[0].date
	}
	return settled/TurnEvery > d.began/TurnEvery || d.began < d.turnAt && d.turnAt <= settled
}

// dateBounds returns the present twice, unless the clocks disagree by over Lead. One slow clock is no disagreement.
func (t *Clock) dateBounds() (earliest, latest int64) {
	members, present := t.members, t.Present()
	clocks := t.recentWatches(members).ranked(reading)
	earliest = max(t.Earliest, clocks.reachedBy(max(members.Majority(), len(clocks)-1)))
	if earliest >= present-Lead {
		earliest = present
	}
	if latest = t.LatestPossible(); latest <= present+Lead {
		latest = present
	}
	return earliest, latest
}

// beginDoubt ends the period, so that what it has dated stands whatever comes of the doubt.
// Changes that still wait may yet prove to have waited out a stall, so the period is cut short at the first.
func (t *Clock) beginDoubt() {
	d := &t.dating
	turn := Turn{Began: d.began, Until: d.at + 1, At: d.at + 1}
	if d.waiting.date != 0 {
		turn.Until = d.waiting.date
	}
	t.turn(turn)
	d.doubted, d.doubtedAt, d.doubtedSince = true, t.cursor, t.Run
}

func (t *Clock) endDoubt() {
	d, now := &t.dating, t.Present()
	d.at = max(now, d.began+1)
	if now < d.began-Lead && len(d.setBacks) < maxSetBacks { // The date had run ahead before the doubt began.
		d.at, d.broken, d.setBacks = now, true, append(slices.Clip(d.setBacks), now)
	}
	turn := Turn{Began: d.began, Until: d.at, At: d.at}
	if d.broken {
		turn.Until, turn.Misdated, d.by = 0, true, 0
	}
	d.doubted, d.broken, d.disputed = false, false, false
	t.turn(turn)
}

func (t *Clock) turn(turn Turn) {
	d := &t.dating
	turn.SetBacks = d.setBacks
	turn.Cursor = t.cursor
	turn.Through = turn.Cursor
	if len(d.batches) > 0 {
		turn.endBefore(d.batches[0])
	}
	t.news.Turns = append(t.news.Turns, turn)
	if t.format >= 4 {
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

// Dated returns the date of a change that is made now. While the clocks disagree, it returns the earliest and the latest that it can be.
func (t *Clock) Dated() (earliest, latest int64) {
	switch {
	case t.format < 4:
		return t.dated3()
	case t.dating.doubted:
		return t.dateBounds()
	}
	return t.dating.at, t.dating.at
}

// Recorded is Dated for history, which needs one time. It is good if it is before the next Turn's Until.
func (t *Clock) Recorded() int64 {
	if t.format < 4 {
		return t.recorded3()
	}
	return t.dating.at
}

// SetBacks returns the times to which the date has gone back, because the pool's clocks had run ahead.
// What was dated later than one of them, before it did, was dated wrongly.
func (t *Clock) SetBacks() []int64 { return t.dating.setBacks }
