package check

// This file judges the flag that says that an answer was undone.

import (
	"slices"
	"time"
)

// briefSilence is less than any that raises an alarm, even after a report that was not logged.
const briefSilence = int64(40 * time.Second / time.Microsecond)

// judgeUndone checks that only what a liar can have undone is called so, and that a flight that nobody closed says why it is gone.
func (w *worker) judgeUndone(f *flight, c *call) {
	closed := slices.ContainsFunc(f.calls, func(o *call) bool { return o.closes() && o.Sent <= c.Done })
	vanished := c.Got.State == stateCancelled && !closed
	lostAlarm := c.Got.Undone && !vanished && w.mayHaveLostAlarm(f, c)
	switch {
	case c.Got.Undone && !f.mayBeUndone(c.Done) && !lostAlarm:
		w.broke(Assurance, "%v says that an answer was undone, but all were final, of %v", c, f.later(c.Done))
	case vanished && !c.Got.Undone:
		w.broke(Assurance, "%v does not say why it is cancelled, of %v", c, f.later(c.Done))
	}
}

// mayHaveLostAlarm reports whether a fork can have undone an alarm that a report was told of, since the last change of plan
// before c's answer. That answer then shows the flag, although every write was certified.
func (w *worker) mayHaveLostAlarm(f *flight, c *call) bool {
	for _, fork := range w.forks {
		if f.hasChangedPlan(fork.to, c) {
			continue
		}
		for _, r := range f.reports {
			switch {
			case r.Sent > c.Done, !fork.meets(r.span()):
			case r.toldAlarm:
				return true
			case !r.setAside && w.mayBeOffNominal(f, r, max(r.Done, fork.to)): // Its node cannot know that the answer was lost.
				return true
			}
		}
	}
	return false
}

// hasChangedPlan reports whether a change that was first asked for after a time was in force by c's answer.
func (f *flight) hasChangedPlan(after int64, c *call) bool {
	return slices.ContainsFunc(f.calls, func(put *call) bool {
		if put.Verb != verbPut || put.Got == nil || put.IfMatch == "" || put.IfMatch == put.Got.Token {
			return false
		}
		isEarlyTry := func(try *call) bool { return try.Verb == verbPut && try.IfMatch == put.IfMatch && try.Sent <= after }
		return (put == c || put.Done < c.Sent) && !slices.ContainsFunc(f.calls, isEarlyTry)
	})
}

// mayBeOffNominal reports whether a flight can have been found off nominal between a report's sending and a time.
func (w *worker) mayBeOffNominal(f *flight, r *report, by int64) bool {
	tookOff, heard := forever, always
	for _, other := range f.reports {
		if other.Grounded || other.Sent > by {
			continue
		}
		if w.liesInPlan(f, other) != overlapping {
			return true
		}
		if tookOff = min(tookOff, other.Sent, other.Dated); other.Answered && other.Nominal && other.Done < r.Sent {
			heard = max(heard, min(other.Sent, other.Dated))
		}
	}
	since := max(tookOff, heard)
	return w.Declared || since+briefSilence < by || tookOff <= by && !f.fliesOn(&report{Dated: since, Sent: since, Done: by})
}
