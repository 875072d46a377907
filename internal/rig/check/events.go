package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// reader is a stream of events, joined across reconnections.
type reader struct {
	Caller
	filter string
	after  uint64 // the cursor that it began from; zero for none
	start  int64  // every change after this is due
	events []event
}

// subscription is an area, and when events for it were certainly due.
type subscription struct {
	areas []solid // more than one if it was changed, and then gaps are not judged
	due   span
}

type subscriber [2]string // provider and operator

func (j *judge) judgeStreams() {
	if len(j.Streams) == 0 {
		return
	}
	readers, subscriptions := j.joinStreams(), j.gatherSubscriptions()
	j.startAtQueries(readers)
	each(j, readers, func(w *worker, r *reader) {
		own := subscriptions[subscriber{r.Provider, r.Operator}]
		r.eachRun(func(start int64, changes []event) { w.judgeEvents(r, own, start, changes) })
	})
}

// eachRun visits the changes between one resync and the next, with the time after which they were due.
func (r *reader) eachRun(visit func(start int64, changes []event)) {
	start, events := r.start, r.events
	for len(events) > 0 {
		n := slices.IndexFunc(events, func(e event) bool { return e.Kind == eventResync })
		if n < 0 {
			n = len(events)
		}
		visit(start, slices.DeleteFunc(slices.Clone(events[:n]), func(e event) bool { return e.Kind == eventCursor }))
		if n < len(events) {
			start, n = events[n].At, n+1
		}
		events = events[n:]
	}
}

func (r *reader) describe() string {
	return fmt.Sprintf("the stream of %s from %s at %s", r.Operator, clock(r.start), r.Node)
}

// joinStreams appends each connection to the one whose last cursor it resumed from.
func (j *judge) joinStreams() (readers []*reader) {
	type end struct {
		subscriber
		filter string
		cursor uint64
	}
	ends := map[end][]*reader{}
	for _, c := range j.Streams { // in the order opened
		at := end{subscriber{c.Provider, c.Operator}, c.Filter, c.After}
		r := &reader{Caller: c.Caller, filter: c.Filter, after: c.After, start: c.Opened}
		// A reader that was still getting events is another one at the same place.
		if i := slices.IndexFunc(ends[at], func(r *reader) bool { return len(r.events) == 0 || r.events[len(r.events)-1].At <= c.Opened }); i >= 0 && c.After != 0 {
			r = ends[at][i]
			ends[at] = slices.Delete(ends[at], i, i+1)
		} else {
			readers = append(readers, r)
		}
		if len(r.events) == 0 {
			r.events = slices.Clip(c.Events)
		} else {
			r.events = append(r.events, c.Events...)
		}
		if n := len(c.Events); n > 0 {
			at.cursor = c.Events[n-1].Cursor
		}
		ends[at] = append(ends[at], r)
	}
	return readers
}

// startAtQueries moves a reader's start back to when its cursor was first given out.
func (j *judge) startAtQueries(readers []*reader) {
	given := map[uint64]int64{}
	for _, r := range readers {
		if r.after != 0 {
			given[r.after] = forever
		}
	}
	if len(given) == 0 {
		return
	}
	note := func(cursor uint64, at int64) {
		if first, wanted := given[cursor]; wanted && at < first {
			given[cursor] = at
		}
	}
	for _, chunk := range j.Queries {
		eachQuery(chunk, func(q *query) { note(q.cursor, q.done) })
	}
	for _, r := range readers {
		for _, e := range r.events {
			note(e.Cursor, e.At)
		}
	}
	for _, r := range readers {
		if r.after != 0 {
			r.start = min(r.start, given[r.after])
		}
	}
}

func (j *judge) gatherSubscriptions() map[subscriber]map[string]*subscription {
	all := map[subscriber]map[string]*subscription{}
	for _, w := range j.Watches {
		who := subscriber{w.Provider, w.Operator}
		if all[who] == nil {
			all[who] = map[string]*subscription{}
		}
		s := cmp.Or(all[who][w.ID], &subscription{due: span{forever, forever}})
		all[who][w.ID] = s
		if w.Area == nil {
			s.due.to = min(s.due.to, w.Sent)
			continue
		}
		if !slices.ContainsFunc(s.areas, func(a solid) bool { return a.shape() == w.Area.shape() && a.Start == w.Area.Start }) {
			s.areas = append(s.areas, newSolid(w.Area, nil))
		}
		if w.Expires != 0 {
			s.due = span{min(s.due.from, w.Done), min(s.due.to, w.Expires-expirySlack)}
		}
	}
	return all
}

// delivery is an event that names a subscription.
type delivery struct {
	flight  *flight
	version *state // nil for a removal
	at      int64
}

// judgeEvents checks a run of events with no resync in it.
func (w *worker) judgeEvents(r *reader, own map[string]*subscription, start int64, events []event) {
	what := lazy(r.describe)
	w.tally(func(r *Report) { r.Events += len(events) })
	reached := w.judgeSequence(events, what)
	byID := map[string][]delivery{}
	for _, e := range events {
		shown := &w.Entries[w.sights[e.Sighting].entry]
		d := delivery{w.byReservation[shown.ID], nil, e.At}
		if e.Kind == eventPut {
			d.version = w.sights[e.Sighting].state
		}
		if e.Kind == eventPut && shown.Kind == kindNotice {
			d.version = cmp.Or(d.version, unknownVersion)
		}
		for _, id := range w.Audiences[e.Audience] {
			if own[id] == nil && !w.options.Shared {
				w.broke(Private, "%v named subscription %q, which is not its own", what, id)
			} else if d.flight != nil && (d.version != nil || e.Kind == eventRemoved) {
				byID[id] = append(byID[id], d)
			}
		}
	}
	ids := strings.Split(r.filter, ",")
	if r.filter == "" {
		ids = slices.Collect(maps.Keys(own))
	}
	// One stream may carry all of a provider's subscriptions, so they share the cores too.
	each(w.judge, slices.Collect(slices.Chunk(ids, subscriptionsPerTask)), func(w *worker, ids []string) {
		for _, id := range ids {
			if s := own[id]; s != nil && w.follows(s) {
				what := lazy(func() string { return fmt.Sprintf("for subscription %q, %v", id, what) })
				w.probe.aim(s.areas[0])
				w.judgeDeliveries(byID[id], what)
				w.judgeGaps(byID[id], span{max(start, s.due.from), min(reached, s.due.to)}, what)
			}
		}
	})
}

const subscriptionsPerTask = 100

// follows says whether a subscription's events are judged by its area.
func (j *judge) follows(s *subscription) bool {
	return len(s.areas) == 1 && (j.Ground == nil || j.Ground.holds(s.areas[0].volume))
}

// judgeSequence checks order and uniqueness, and returns a time before which
// every change precedes the last event.
func (w *worker) judgeSequence(events []event, what lazy) int64 {
	reached := always
	type identity struct {
		cursor uint64
		entry  uint32
		kind   eventKind
	}
	delivered, latest := make(map[identity]bool, len(events)), map[*flight]*state{}
	for _, e := range events {
		seen := &w.sights[e.Sighting]
		id := identity{e.Cursor, seen.entry, e.Kind}
		if delivered[id] {
			w.broke(EventOnce, "%v repeated at %s the event of %+v", what, clock(e.At), w.Entries[seen.entry])
			continue
		}
		delivered[id] = true
		s := seen.state
		if s == nil || e.Kind != eventPut {
			continue
		}
		// An activated version is put again when custody passes, so only its end bounds the event's time.
		last, by := latest[s.flight], s.gone
		if s.phase == stateAccepted {
			by = s.firstSeen
		}
		switch {
		case last == s && s.phase == stateAccepted:
			w.broke(EventOnce, "%v put token %s twice, of %v", what, s.token, s.flight.later(e.At))
		case by < reached || last != nil && last != s && s.firstSeen < last.lastSeen:
			w.broke(EventOrder, "%v put token %s at %s, after a later change, of %v", what, s.token, clock(e.At), s.flight.later(e.At))
		}
		reached, latest[s.flight] = max(reached, s.earliest), s
	}
	return reached
}

// judgeDeliveries checks that each event was of a change in the probe's area.
func (w *worker) judgeDeliveries(deliveries []delivery, what lazy) {
	inside := func(s *state) bool { return w.probe.meetsAny(s) == overlapping }
	latest := map[*flight]*state{}
	for _, d := range deliveries {
		last := latest[d.flight]
		latest[d.flight] = d.version
		if d.version != nil && d.version.plan != nil && w.probe.meetsAny(d.version) == apart {
			w.broke(EventTrue, "%v put token %s, which is outside the area, of %v", what, d.version.token, d.flight.later(d.at))
		}
		if d.version == nil && last != nil && last != unknownVersion && d.flight.throughout(span{last.firstSeen + 1, max(last.firstSeen+1, d.at)}, inside) && last.stays > last.firstSeen {
			w.broke(EventTrue, "%v removed at %s what had not left: %v", what, clock(d.at), d.flight.later(d.at))
		}
	}
}

// judgeGaps checks that every version that came to or left the probe's area within due was an event.
func (w *worker) judgeGaps(deliveries []delivery, due span, what lazy) {
	if due.from >= due.to {
		return
	}
	put, latest := map[*state]bool{}, map[*flight]*delivery{}
	for i, d := range deliveries {
		put[d.version], latest[d.flight] = true, &deliveries[i]
	}
	reported := map[*state]bool{}
	area := w.box(w.probe.solid, span{w.probe.Start, w.probe.End}, due)
	w.all.search(&area, func(it *item) {
		s := w.states[it.state]
		last := latest[s.flight]
		noPut := s.earliest > due.from && s.firstSeen < due.to && !put[s]
		noEnd := s.stays > due.from && s.earliest < due.to && s.gone < due.to && (last == nil || last.version == s)
		if s.ghost || !noPut && !noEnd || reported[s] || w.probe.meets(s.plan.all[it.volume], s.delay) != overlapping {
			return
		}
		reported[s] = true
		change := "end"
		if noPut {
			change = "start"
		}
		w.broke(EventGap, "%v left out the %s of token %s of %v", what, change, s.token, s.flight.later(s.gone))
	})
}
