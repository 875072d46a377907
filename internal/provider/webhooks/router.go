package webhooks

// This file finds which flights have changed, and whose they are. The index only leaves a note here, so none of this delays the log.

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/news"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// maxChanged changes wait for a turn. Past that, every sender starts over.
	maxChanged = 1 << 16
	// A flight can reach the index before its name reaches the book. The name is looked for at each
	// nameInterval, for as long as the flight is live and for namePatience at least.
	nameInterval, namePatience = time.Second, time.Minute
)

// router fills the queues of a node's senders. It is an index.Observer.
type router struct {
	*Service

	mu      sync.Mutex
	changed []waiting
	lost    bool
	queues  map[*queue]struct{}

	// Only turn uses these. unnamed says since when each flight has lacked a name.
	unnamed  map[index.ID]time.Time
	lookedAt time.Time
}

func newRouter(s *Service) *router {
	return &router{Service: s, queues: map[*queue]struct{}{}, unnamed: map[index.ID]time.Time{}}
}

// Changed implements index.Observer.
func (r *router) Changed(c index.Change) {
	old, e := c.Old, c.New
	if e == nil {
		e = c.Closed
	}
	if !records.IsFlightOf(r.config.Proposer.Provider, e) || old != nil && versionOf(old) == versionOf(e) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.changed) == maxChanged {
		r.changed, r.lost = nil, true
	}
	r.changed = append(r.changed, waiting{id: e.ID, why: inTheIndex, version: versionOf(e)})
}

// Reset implements index.Observer.
func (r *router) Reset(index.Position) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.changed, r.lost = nil, len(r.queues) > 0
}

// open returns a queue that will get each of an operator's live flights, and then each that changes.
func (r *router) open(operator string) (_ *queue, closeQueue func()) {
	q := newQueue(operator, r.config.News.Watch(access.Caller{Operator: operator}))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.queues[q] = struct{}{}
	return q, func() {
		q.news.Close()
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.queues, q)
	}
}

// audience holds some queues by their operator.
type audience map[string][]*queue

func (r *router) turn() {
	through := r.config.Proposer.Index.Now()
	r.mu.Lock()
	changed, lost, queues := r.changed, r.lost, slices.Collect(maps.Keys(r.queues))
	r.changed, r.lost = nil, false
	r.mu.Unlock()

	all, starting := audience{}, audience{}
	for _, q := range queues {
		all[q.operator] = append(all[q.operator], q)
		why := inTheNews
		if !q.started {
			q.started, why = true, inTheNews|catchingUp
			starting[q.operator] = append(starting[q.operator], q)
		}
		if err := q.news.Read(func(n news.News) bool { q.add(waitingFor(n, why)); return true }); err != nil || lost {
			q.lose()
		}
	}
	if len(starting) > 0 {
		r.routeLive(starting)
	}
	if len(all) > 0 {
		r.routeUnnamed(all)
		for _, w := range changed {
			r.route(all, w)
		}
	}
	for _, q := range queues {
		q.filledThrough(through)
	}
}

func waitingFor(n news.News, why cause) waiting {
	if n.Overtook {
		why |= overtaken
	}
	return waiting{id: n.Entry.ID, flight: n.Flight, why: why, told: summaryOf(n), crowded: isCrowded(n)}
}

func (r *router) routeLive(to audience) {
	entries, _ := r.config.Proposer.Index.All()
	for e := range entries {
		if !records.IsFlightOf(r.config.Proposer.Provider, e) {
			continue
		}
		if operator := r.config.OperatorOf(e.ID); operator == "" || to[operator] != nil {
			r.route(to, waiting{id: e.ID, why: catchingUp})
		}
	}
}

func (r *router) routeUnnamed(to audience) {
	if time.Since(r.lookedAt) < nameInterval {
		return
	}
	r.lookedAt = time.Now()
	maps.DeleteFunc(r.unnamed, func(id index.ID, since time.Time) bool {
		return r.route(to, waiting{id: id, why: catchingUp}) || time.Since(since) > namePatience && r.config.Proposer.Index.Get(id) == nil
	})
}

// route adds a flight to its operator's queues, and reports whether the book has its name.
func (r *router) route(to audience, w waiting) bool {
	record, _ := r.records.Any(w.id) // A book that cannot be read is asked again.
	if record == nil {
		if _, known := r.unnamed[w.id]; !known {
			r.unnamed[w.id] = time.Now()
		}
		return false
	}
	w.flight = record.Flight
	for _, q := range to[record.Operator] {
		q.add(w)
	}
	return true
}
