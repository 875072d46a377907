package provider

// The tracker has one goroutine for every operator's handoffs and news, and a search
// for what an awkward plan overlaps can take seconds. So it gives each search a deadline, and
// one that misses it is made again on the side. Only the news that depends on it waits.

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/rules/index"
)

// quickSearch is how long the tracker's own goroutine spends on one search. Only tests change it.
var quickSearch = 5 * time.Millisecond

const (
	// A glance at a flight may cost glanceWork, and volumeWork more for each of its volumes.
	glanceWork, volumeWork = 100 * time.Microsecond, time.Microsecond / 2
	// maxSlow is the most slow searches that one share has under way.
	maxSlow = 4
)

// slowQueue lets only one search of a share wait for the turn.
type slowQueue struct {
	sync.Mutex
	underWay atomic.Int32
}

// slowSearches runs one search at a time, until its context ends.
type slowSearches struct {
	ctx  context.Context //nolint:containedctx // It is the tracker's lifetime.
	turn sync.Mutex
	// queues has one for each share. Only the tracker's goroutine uses the map.
	queues map[string]*slowQueue
	// flags holds the searches for own flights' flags. Only the tracker's goroutine uses the map.
	flags map[index.ID]*slowFlags
	// marking counts the searches for flights under an entry that have begun, and marked those that have ended.
	marking uint64
	marked  atomic.Uint64
}

// slowFlags is a search for the flags of one version of a flight. found may be read once it is done.
type slowFlags struct {
	of    *index.Entry
	began int64
	found []*index.Entry
	done  atomic.Bool
	// outdated says that the flight has gone stale since it began. Only the tracker's goroutine uses it.
	outdated bool
}

func (s *slowSearches) hasRoom(share string) bool {
	return s.queues[share] == nil || s.queues[share].underWay.Load() < maxSlow
}

// quickly reports whether a search finished in time.
func (t *tracker) quickly(search func(*index.Reader) error) bool {
	ctx, cancel := context.WithTimeout(t.slow.ctx, quickSearch)
	defer cancel()
	r := t.p.index.Reader(ctx)
	finished := search(r) == nil
	t.worked += max(r.Cost(), leastWork)
	if !finished {
		t.worked += quickSearch
	}
	return finished
}

func (t *tracker) slowly(share string, search func(*index.Reader)) {
	if t.slow.queues[share] == nil {
		t.slow.queues[share] = new(slowQueue)
	}
	queue := t.slow.queues[share]
	queue.underWay.Add(1)
	go func() {
		queue.Lock()
		defer queue.Unlock()
		t.slow.turn.Lock()
		defer t.slow.turn.Unlock()
		search(t.p.index.Reader(t.slow.ctx))
		queue.underWay.Add(-1)
		signal(t.inbox.wake)
	}()
}

// underneath marks as stale this provider's flights that e overlaps, since it may flag them.
// It returns false if that needs a slow search, and the share has no room for one.
func (t *tracker) underneath(e *index.Entry, share string) bool {
	mark := func(r *index.Reader, stale func(index.ID)) error {
		flights, err := r.FlightsUnder(e)
		for _, flight := range flights {
			stale(flight.ID)
		}
		return err
	}
	r := t.p.index.Glance(quickSearch)
	err := mark(r, t.markStale)
	if t.worked += max(r.Cost(), leastUnderWork); err == nil {
		return true
	}
	if !t.slow.hasRoom(share) {
		return false
	}
	t.slow.marking++
	t.slowly(share, func(r *index.Reader) {
		_ = mark(r, t.inbox.lookAt) // It fails only as the node stops.
		t.slow.marked.Add(1)
	})
	return true
}

// flagFinder returns a flight's flags, or false if it has not found them.
type flagFinder func(e *index.Entry) (flags []*index.Entry, known bool)

// glanceAtFlags is the flagFinder that gives up early.
func (t *tracker) glanceAtFlags(e *index.Entry) ([]*index.Entry, bool) {
	began := t.p.index.Now()
	r := t.p.index.Glance(min(glanceWork+time.Duration(e.Plan.Len())*volumeWork, quickSearch))
	standing, err := r.Standing(e)
	t.worked += max(r.Cost(), leastWork)
	t.lapses.expect(e, standing.Flags, began)
	return standing.Flags, err == nil
}

// searchForFlags returns a flight's flags, or false if it has had to begin a slow search for them.
func (t *tracker) searchForFlags(e *index.Entry, share string) (flags []*index.Entry, known bool) {
	began := t.p.index.Now()
	known = t.quickly(func(r *index.Reader) error {
		standing, err := r.Standing(e)
		flags = standing.Flags
		return err
	})
	if known {
		t.lapses.expect(e, flags, began)
	} else {
		search := &slowFlags{of: e, began: began}
		t.slow.flags[e.ID] = search
		t.slowly(share, func(r *index.Reader) {
			standing, err := r.Standing(e)
			search.found = standing.Flags
			search.done.Store(err == nil)
		})
	}
	return flags, known
}

// tellSlowlyFound publishes what the slow searches for flags that have ended have found.
func (t *tracker) tellSlowlyFound() {
	for id, search := range t.slow.flags {
		if !search.done.Load() {
			continue
		}
		told := t.tellOf(id, func(e *index.Entry) ([]*index.Entry, bool) {
			if search.of.Plan != e.Plan || search.of.Priority != e.Priority || e.State.Closed() {
				return nil, false
			}
			t.lapses.expect(e, search.found, search.began)
			return search.found, true
		})
		delete(t.slow.flags, id)
		if !told || search.outdated {
			t.markStale(id)
		}
		if t.waits.name(id) {
			t.stale.hurry(id)
		}
	}
}
