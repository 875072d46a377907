package check

// This file judges the reports that get 410. A flight does not expire under a drone in the air,
// and the drone of one that was cancelled or has expired keeps its sky all the same.

import (
	"slices"
	"time"
)

// A closed flight takes reports for an hour at least, with gaps of under ten minutes. These leave a margin.
// After that, a report is taken if its answer says so.
const trailLife, trailGap = int64(55 * time.Minute / time.Microsecond), int64(9 * time.Minute / time.Microsecond)

// trail says until when a flight's reports are surely taken, although they get 410.
type trail struct {
	// activated is when an answer had shown the flight activated, and open the last time at which it surely was.
	activated, open int64
	// heard is the sending of the last report that has surely moved its hazard since, and dated is that report's date.
	heard, dated int64
}

func (w *worker) trailOf(f *flight) trail {
	t := trail{activated: forever, open: always, heard: always, dated: always}
	if !w.options.Version4Until.IsZero() || f.mayBeUndone(forever) { // Before version 5 a closed flight takes no report.
		return t
	}
	for _, c := range f.calls {
		if c.Got != nil && phase(c.Got.State) == stateActivated {
			t.activated, t.open = min(t.activated, c.Done), max(t.open, c.Sent)
		}
	}
	for _, r := range f.reports {
		if r.Answered {
			t.open = max(t.open, r.Sent)
		}
	}
	return t
}

func (t *trail) takes(r *report) bool {
	isInTime := r.Done < min(max(t.open, t.heard)+trailGap, t.open+trailLife)
	isTold := r.Held && t.activated != forever
	return r.Gone && (isTold || t.activated < r.Sent && isInTime)
}

// hear notes a report that is watched. They come in the order of their dates.
func (t *trail) hear(r *report) {
	if r.Dated > t.dated {
		t.heard, t.dated = max(t.heard, r.Sent), r.Dated
	}
}

// judgeExpiry checks that no report gets 410 while a watched report that was answered keeps the flight open.
func (w *worker) judgeExpiry(f *flight, watched vigil) {
	r := watched.own[watched.at]
	later := f.reports[slices.Index(f.reports, r)+1:]
	first := slices.IndexFunc(later, func(r *report) bool { return r.Gone })
	if first < 0 || w.options.Shared || f.mayBeUndone(forever) {
		return
	}
	gone := later[first]
	mayBeClosed := slices.ContainsFunc(f.calls, func(c *call) bool { return c.closes() && c.Sent <= gone.Done })
	if !mayBeClosed && gone.Done < watched.ends(r.Sent+keptFor, false) {
		w.broke(KeepsSky, "the report %v got 410,\nthough its drone was in the air (%v), of %v", gone, r, f.later(gone.Done))
	}
}
