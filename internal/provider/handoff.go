package provider

// This file holds the tracker's timed duties for a flight in the air.
//
// The provider into whose region a flight passes takes custody by a command of its own.
// The flight's home provider only tells the operator if that is overdue. A duty is worked
// out from the index each time, so it is done until the index shows that it has been.

import (
	"container/heap"
	"maps"
	"slices"

	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// standby, plus two round trips, is how long a mirror leaves a duty to its seat.
	standby = second / 10
	// resend is how long a duty waits for its command to show in the index.
	resend = second / 4
	// overdueAfter, plus four round trips, is how long a handoff may take before the operator is told.
	overdueAfter = second
)

// watch is a flight in the air that this provider owns, has custody of or will receive.
type watch struct {
	id   index.ID
	plan *geo.Plan // the one that legs are of
	legs []geo.Leg
	// due is who should have custody by the present. dueSince is when this node first saw that.
	due      string
	dueSince int64
	overdue  bool
	// sent is when this node last proposed anything for the flight.
	sent int64

	at    int64 // when to look again
	place int   // in timers
}

// attend does what is due for one flight, and sets its timer to a later time or drops it.
func (t *tracker) attend(id index.ID) {
	p := t.p
	e, w := p.index.Get(id), t.watches[id]
	p.noteCustody(id, e)
	if w == nil {
		w = &watch{id: id, place: -1}
	}
	if records.IsAloft(e) && w.plan != e.Plan {
		w.plan, w.legs = e.Plan, p.index.Regions(e.Owner).Legs(e.Plan)
	}
	if !records.IsAloft(e) || !records.AnswersFor(p.id, e) && !slices.ContainsFunc(w.legs, func(leg geo.Leg) bool { return leg.Region == p.id }) {
		if w.place >= 0 {
			heap.Remove(&t.timers, w.place)
			delete(t.watches, id)
		}
		return
	}
	now := p.now()
	w.at = t.attendCustody(w, e, now)
	if w.place >= 0 {
		heap.Fix(&t.timers, w.place)
	} else {
		heap.Push(&t.timers, w)
		t.watches[id] = w
	}
}

// followSetBack looks at every flight again once the present has gone back, since their timers were set by the false one.
func (t *tracker) followSetBack() {
	was := t.present
	if t.present = t.p.index.Present(); t.present >= was {
		return
	}
	for _, id := range slices.Collect(maps.Keys(t.watches)) {
		t.watches[id].due = ""
		t.attend(id)
	}
}

// attendCustody returns a time after now at which to look again.
func (t *tracker) attendCustody(w *watch, e *index.Entry, now int64) int64 {
	p, next := t.p, geo.Forever
	at := e.CustodyTime(t.custodyBy(now), now)
	if i := slices.IndexFunc(w.legs, func(leg geo.Leg) bool { return leg.Start > at }); i >= 0 {
		next = w.legs[i].Start
	}
	if next <= now { // That leg waits for the clocks to agree.
		next = now + resend
	}
	if len(e.LegsAwaited(w.legs, at)) > 0 { // A report can bring the drone to one of them, and wakes nobody.
		next = min(next, now+resend)
	}
	// The operator is told by the present, since the clock that holds custody back may be the wrong one.
	if due := p.index.NextCustodian(e, w.legs, e.CustodyTime(now, now)); due != w.due {
		w.due, w.dueSince, w.sent = due, now, 0
	}
	// The present, unlike the node's clock, moves only as the node sees the log.
	// So a node that is cut off blames nobody.
	waiting := w.due != e.Custodian
	overdue := waiting && p.index.Present() >= w.dueSince+overdueAfter+4*t.roundTrip()
	if overdue != w.overdue && p.flights.Owns(e) {
		t.markStale(e.ID)
	}
	w.overdue = overdue
	switch {
	case e.Custodian != p.id && p.index.NextCustodian(e, w.legs, at) == p.id:
		return min(next, t.act(w, w.dueSince, now, func() index.Command { return &index.Handoff{ID: e.ID, At: at} }))
	case waiting && !overdue && p.flights.Owns(e):
		return min(next, now+resend)
	}
	return next
}

// custodyBy is now, unless fast clocks may have put that ahead.
func (t *tracker) custodyBy(now int64) int64 {
	present := t.p.index.Present() // Read first, so that a reading in between does not look like such a doubt.
	if by := t.p.index.CustodyBy(); by < present-index.ClockLead {
		return by
	}
	return now
}

// act sends a duty's command once its time has come, and again until the duty
// goes. The seat goes first, so that one command usually does. It returns a time
// after now at which to look again.
func (t *tracker) act(w *watch, from, now int64, command func() index.Command) int64 {
	if !t.p.seated.Load() {
		from += standby + 2*t.roundTrip()
	}
	again := resend + 2*t.roundTrip()
	from = max(from, w.sent+again)
	if now < from {
		return from
	}
	if !t.p.proposer.HasPresent() { // The log has stalled, and would date the command at the stall's start.
		return now + standby
	}
	w.sent = now
	if t.p.log.Available() == nil {
		t.p.Writes.Announce(command())
	}
	return now + again
}

func (t *tracker) roundTrip() int64 { return t.p.index.Charter().RoundTrip().Microseconds() }

// timers is a heap of watches, the earliest first.
type timers []*watch

func (h timers) Len() int           { return len(h) }
func (h timers) Less(i, j int) bool { return h[i].at < h[j].at }

func (h timers) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i, j
}

func (h *timers) Push(w any) {
	w.(*watch).place = len(*h)
	*h = append(*h, w.(*watch))
}

func (h *timers) Pop() any {
	last := len(*h) - 1
	w := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return w
}

const second = int64(1e6)
