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

// slowSearches runs one search at a time, until its context ends.
type slowSearches struct {
	ctx  context.Context //nolint:containedctx // It is the tracker's lifetime.
	turn sync.Mutex
	// queues let only one search of each share wait for the turn. Only the tracker's goroutine uses the map.
	queues map[string]*sync.Mutex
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

func (t *tracker) slowly(about *index.Entry, search func(*index.Reader)) {
	share := t.workFor(about)
	if t.slow.queues[share] == nil {
		t.slow.queues[share] = new(sync.Mutex)
	}
	queue := t.slow.queues[share]
	go func() {
		queue.Lock()
		defer queue.Unlock()
		t.slow.turn.Lock()
		defer t.slow.turn.Unlock()
		search(t.p.index.Reader(t.slow.ctx))
		signal(t.inbox.wake)
	}()
}

// underneath marks as stale this provider's flights that e overlaps, since it may flag them.
func (t *tracker) underneath(e *index.Entry) {
	mark := func(r *index.Reader, stale func(index.ID)) error {
		others, err := r.Overlapping(e)
		for _, other := range others {
			if t.p.owns(other) {
				stale(other.ID)
			}
		}
		return err
	}
	if !t.quickly(func(r *index.Reader) error { return mark(r, func(id index.ID) { t.stale[id] = struct{}{} }) }) {
		t.slow.marking++
		t.slowly(e, func(r *index.Reader) {
			_ = mark(r, t.inbox.lookAt) // It fails only as the node stops.
			t.slow.marked.Add(1)
		})
	}
}

// flagsOf returns a flight's flags, or false if it has had to begin a slow search for them.
// finished is the last such search, or nil.
func (t *tracker) flagsOf(e *index.Entry, finished *slowFlags) (flags []*index.Entry, known bool) {
	if finished != nil && finished.of.Plan == e.Plan && finished.of.Priority == e.Priority && !e.State.Closed() {
		t.lapses.expect(e, finished.found, finished.began)
		return finished.found, true
	}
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
		t.slowly(e, func(r *index.Reader) {
			standing, err := r.Standing(e)
			search.found = standing.Flags
			search.done.Store(err == nil)
		})
	}
	return flags, known
}
