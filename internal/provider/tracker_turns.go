package provider

// Drones that all flag each other make work for the tracker in the square of their number. So it
// works in turns. Each begins with the handoffs, and then gives every operator a little searching.
//
// A node does not know its rivals' operators, so all of one rival's hazards wait in one queue. A stray must not wait there
// for a swarm. So once a queue would take longer than a glance at each of this provider's flights, the tracker does that instead.

import (
	"cmp"
	"time"

	"github.com/airpact/airpact/internal/provider/news"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// turnWork is how much searching one operator gets in each half of a turn, and leastWork what any search counts for.
	turnWork, leastWork = 5 * time.Millisecond, 20 * time.Microsecond
	// leastUnderWork is that for a search under an entry, which meets only own flights and seldom any.
	leastUnderWork = 3 * time.Microsecond
	// shortQueue is the work of a queue that is never worth skipping.
	shortQueue = 50 * time.Millisecond
)

// workFor names whose share a search about an entry comes out of: its operator's, or
// else that of its provider's entries of that kind.
func (t *tracker) workFor(e *index.Entry) string {
	return cmp.Or(t.p.Usage.OperatorOf(cmp.Or(e.Flight, e.ID)), e.Owner+" "+e.Kind.String())
}

// lookUnderLater queues an entry, which may be nil, that has come or gone.
func (t *tracker) lookUnderLater(e *index.Entry) {
	if !news.MayFlag(e) {
		return
	}
	share := t.workFor(e)
	t.above[share] = append(t.above[share], e)
}

// lookUnder takes a turn at each queue, and reports whether that emptied them.
func (t *tracker) lookUnder() bool {
	for share := range t.above {
		if !t.keepsUpWith(share) {
			t.markAllStale()
		}
	}
	if len(t.above) > 0 {
		signal(t.inbox.wake)
	}
	return len(t.above) == 0
}

// keepsUpWith takes a turn at one queue, and reports whether it is worth going on with.
func (t *tracker) keepsUpWith(share string) bool {
	queue, began, searches := t.above[share], t.worked, 0
	for ; len(queue) > 0 && t.worked < began+turnWork; searches++ {
		if !t.underneath(queue[0], share) {
			return false
		}
		queue[0], queue = nil, queue[1:]
	}
	if len(queue) == 0 {
		delete(t.above, share)
		return true
	}
	t.above[share] = queue
	left := (t.worked - began) / time.Duration(searches) * time.Duration(len(queue))
	return left <= max(shortQueue, time.Duration(t.p.Usage.Live())*leastWork)
}

// tellStale takes a turn at each operator's lines, and reports whether that emptied them.
func (t *tracker) tellStale() bool {
	for operator, lines := range t.stale.byOperator {
		for until := t.worked + turnWork; lines.glance.Len() > 0 && t.worked < until; {
			if id := t.stale.next(&lines.glance); !t.tellOf(id, t.glanceAtFlags) {
				t.stale.join(&lines.search, id)
				if t.waits.name(id) {
					t.stale.hurry(id)
				}
			}
		}
		maySearch := func() bool { return lines.search.Len() > 0 && t.slow.hasRoom(operator) }
		for until := t.worked + turnWork; maySearch() && t.worked < until; {
			t.tellOf(t.stale.next(&lines.search), func(e *index.Entry) ([]*index.Entry, bool) { return t.searchForFlags(e, operator) })
		}
		if lines.glance.Len() > 0 || maySearch() { // A slow search wakes the tracker as it makes room.
			signal(t.inbox.wake)
		} else if lines.search.Len() == 0 {
			delete(t.stale.byOperator, operator)
		}
	}
	return len(t.stale.places) == 0
}
