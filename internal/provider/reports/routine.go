package reports

import (
	"context"

	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/rules/index"
)

// This file picks out the reports that would change nothing, which are nine in ten. They wait for nothing but
// a barrier, so they need no goroutine of their own, and a busy node can leave them out. A drone loses nothing by that:
// its place stands for a report whether or not that was answered, and the first report that it does not stand for is not routine.

// IsRoutine reports whether a report would change nothing, as far as this node has heard. If not, it is for Take.
// It is the first step of every report, so it also gives the report to its flight's track.
func (r *Report) IsRoutine() bool {
	r.routineBy = r.localFlight()
	if r.record(r.routineBy); r.givesBack {
		return false
	}
	_, isRoutine := r.asRoutine(r.routineBy)
	return isRoutine
}

// AwaitPresent must come between a routine report's barrier and its answer. One call serves all the reports of a request.
func (d *Desk) AwaitPresent(ctx context.Context) error {
	return fail.Explain(d.proposer.AwaitPresent(ctx))
}

// AnswerRoutine must follow a barrier, AwaitPresent and the check of the credential. It never waits.
// If it returns false, the report has had no effect, and is for Take after all.
func (r *Report) AnswerRoutine() (_ Tracking, isRoutine bool) {
	t, isRoutine := r.asRoutine(r.desk.index.Get(r.routineBy.ID))
	if isRoutine {
		r.publish(t)
	}
	return t, isRoutine
}

// MayBeShed says, at little cost, whether a routine report may be left out. It must follow a barrier.
func (r *Report) MayBeShed() bool {
	x := r.desk.index
	return !needsLastWords(x) && x.Get(r.routineBy.ID) == r.routineBy && r.mayBeRoutine(r.routineBy)
}

// asRoutine goes by a copy of the flight, which may be nil.
func (r *Report) asRoutine(e *index.Entry) (_ Tracking, isRoutine bool) {
	if !r.mayBeRoutine(e) {
		return Tracking{}, false
	}
	j, err := r.assess(e)
	return j.Tracking, err == nil && !j.isNeeded && j.isInOrder()
}

// mayBeRoutine asks all that does not depend on the position. A flag or a name can change while the flight's copy stays the same.
func (r *Report) mayBeRoutine(e *index.Entry) bool {
	switch d := r.desk; {
	case e == nil, !r.isAdmittedBy(e):
		return false
	case e.Priority > 0, e.State != index.Activated:
		return false // An emergency, or a drone in trouble.
	case d.isFlagged(e.ID):
		return false // Its way out starts from its exact position: see Locate.
	case !r.IsGiven() && !d.flights.IsNamed(e):
		return false // Take saves the name again.
	}
	return true
}

func (t Tracking) isInOrder() bool { return t.Conforming && t.Doubt == "" }
