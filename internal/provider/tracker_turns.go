package provider

// Drones that all flag each other make work for the tracker in the square of their number. So it
// works in turns. Each begins with the handoffs, and then gives every operator a little searching.

import (
	"cmp"
	"time"

	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// turnWork is how much searching one operator gets in each half of a turn, and leastWork what any search counts for.
	turnWork, leastWork = 5 * time.Millisecond, 20 * time.Microsecond
)

// workFor names whose share a search about an entry comes out of: its operator's, or
// else that of its provider's entries of that kind.
func (t *tracker) workFor(e *index.Entry) string {
	return cmp.Or(t.p.Usage.OperatorOf(cmp.Or(e.Flight, e.ID)), e.Owner+" "+e.Kind.String())
}

// lookUnderLater queues an entry, which may be nil, that has come or gone.
func (t *tracker) lookUnderLater(e *index.Entry) {
	if !mayFlag(e) {
		return
	}
	share := t.workFor(e)
	t.above[share] = append(t.above[share], e)
	if len(t.above[share]) == maxQueued { // It is quicker to look at every flight.
		delete(t.above, share)
		for _, own := range t.p.live(t.p.owns) {
			t.stale[own.ID] = struct{}{}
		}
	}
}

// lookUnder takes a turn at each queue, and reports whether that emptied them.
func (t *tracker) lookUnder() bool {
	for share, queue := range t.above {
		for until := t.worked + turnWork; len(queue) > 0 && t.worked < until; queue = queue[1:] {
			t.underneath(queue[0])
			queue[0] = nil
		}
		t.above[share] = queue
		if len(queue) == 0 {
			delete(t.above, share)
		}
	}
	if len(t.above) > 0 {
		signal(t.inbox.wake)
	}
	return len(t.above) == 0
}

// tellStale takes a turn at each operator's stale flights, and reports whether it came to all.
func (t *tracker) tellStale() (all bool) {
	all = true
	worked, waiting := map[string]time.Duration{}, len(t.stale)
	for id := range t.stale {
		operator, before := t.p.Usage.OperatorOf(id), t.worked
		if worked[operator] >= turnWork {
			all = false
			continue
		}
		if t.slow.flags[id] == nil && t.tellOf(id, nil) {
			delete(t.stale, id)
		}
		delete(t.closed, id)
		worked[operator] += t.worked - before
	}
	if !all && len(t.stale) < waiting { // Flights that wait for the book must not keep it busy.
		signal(t.inbox.wake)
	}
	return all
}
