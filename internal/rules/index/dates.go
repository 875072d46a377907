package index

// This file tells observers the dates of changes, which package pooltime keeps.

import (
	"iter"

	"github.com/airpact/airpact/internal/rules/pooltime"
)

// LongestGap is how long a change may go unheard, before history says that it does not know its date.
const LongestGap = pooltime.LongestGap

// Settlement says that the changes up to a cursor had taken effect by a time.
type Settlement = pooltime.Settlement

// Turn ends one period of history and begins the next.
type Turn struct {
	pooltime.Turn
	// Open has the entries that are in force, after the change Cursor.
	Open iter.Seq[*Entry]
}

// news is what the present command has brought, if it is a reading. open is that of its turns.
type news struct {
	pooltime.News
	open iter.Seq[*Entry]
}

// Timekeeper is an Observer that keeps history.
type Timekeeper interface {
	Observer
	// Turned comes before the changes of the command that brought it. Every node is told at the same place in the log.
	Turned(Turn)
	// Settled comes before the turns of the same command. Version 4 settles nothing.
	Settled(Settlement)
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

func (x *Index) tellTurns(s *state) {
	for _, o := range x.observers {
		if keeper, ok := (*o).(Timekeeper); ok {
			for _, settlement := range s.news.Settlements {
				keeper.Settled(settlement)
			}
			for _, turn := range s.news.Turns {
				keeper.Turned(Turn{turn, s.news.open})
			}
		}
		if listener, ok := (*o).(Listener); ok && s.news.Heard != 0 {
			listener.Heard(s.news.Heard, max(s.clock.Present(), s.clock.Wanted))
		}
	}
	s.news = news{}
}

// Dated returns the date of the changes that an Observer is being told of, and only an Observer may call it.
// While the clocks disagree, it returns the earliest and the latest that it can be.
func (x *Index) Dated() (earliest, latest int64) { return x.state.Load().clock.Dated() }

// Recorded is Dated for history, which needs one time. It is good if it is before the next Turn's Until.
func (x *Index) Recorded() int64 { return x.state.Load().clock.Recorded() }

// SetBacks returns the times to which the date has gone back. Only an Observer may call it.
func (x *Index) SetBacks() []int64 { return x.state.Load().clock.SetBacks() }

// Settled says how far changes are settled, and by when all those had taken effect. Only an Observer may call it.
func (x *Index) Settled() Settlement { return x.state.Load().clock.Settled() }
