package webhooks

// This file holds the flights that one receiver has yet to be told of. Each is there once, however often it changes.

import (
	"cmp"
	"container/list"
	"errors"
	"sync"

	"github.com/airpact/airpact/internal/provider/news"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// maxBacklog is the most flights that a queue holds for having changed. Past that, its sender starts over.
	maxBacklog = 10_000
)

// line is one of a queue's three.
type line int

const (
	urgentLine   line = iota // The flights that are in the news, so that a flag never waits behind a fleet's filings.
	ordinaryLine             // The rest.
	crowdedLine              // Those with many flags, so that a flag never waits behind a swarm's.
)

// batchFlights is the most flights that are taken at once from each line.
var batchFlights = [...]int{urgentLine: 50, ordinaryLine: 50, crowdedLine: 5}

var errLost = errors.New("changes have been missed")

// cause is a set of reasons for which a flight waits.
type cause uint8

const (
	inTheIndex cause = 1 << iota // Its state, token or custodian has changed.
	inTheNews                    // See news.News.
	catchingUp                   // Nobody knows what the receiver has heard of it.
	overtaken                    // It has changed again while it waited.
)

// waiting is a flight in a queue.
type waiting struct {
	id     index.ID
	flight string
	why    cause
	// version and told are what it waits for, if it is inTheIndex and if it is inTheNews.
	version version
	told    summary
	// crowded says that its latest news has many flags.
	crowded bool
}

// queue is safe for concurrent use.
type queue struct {
	operator string
	news     *news.Watcher
	// ready gets a value at a turn of the router that leaves the sender something to do.
	ready chan struct{}
	// started is the router's own.
	started bool

	mu     sync.Mutex
	lines  [len(batchFlights)]list.List // of waiting
	places map[index.ID]*list.Element
	// changes counts those that are not catchingUp.
	changes int
	// through is a time of the pool before which every change has been added, or 0 before the first turn.
	through int64
	// Once it is lost, it holds nothing. dropped is how many it held then.
	lost    bool
	dropped int
}

func newQueue(operator string, watcher *news.Watcher) *queue {
	return &queue{operator: operator, news: watcher, ready: make(chan struct{}, 1), places: map[index.ID]*list.Element{}}
}

func (q *queue) lineOf(w waiting) *list.List {
	switch {
	case w.crowded:
		return &q.lines[crowdedLine]
	case w.why&inTheNews != 0:
		return &q.lines[urgentLine]
	}
	return &q.lines[ordinaryLine]
}

func (q *queue) count(w waiting, by int) {
	if w.why&catchingUp == 0 {
		q.changes += by
	}
}

// after returns a flight that waits for its own causes, and for those that it was waiting for already.
func (w waiting) after(was waiting) waiting {
	if w.why&was.why != 0 {
		w.why |= overtaken
	}
	if w.why&inTheNews == 0 { // Only news says that a flight has lost its flags.
		w.crowded = w.crowded || was.crowded
	}
	w.why, w.version, w.told = w.why|was.why, cmp.Or(w.version, was.version), cmp.Or(w.told, was.told)
	return w
}

func (q *queue) add(w waiting) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.lost {
		return
	}
	place := q.places[w.id]
	if place != nil {
		was := place.Value.(waiting)
		w = w.after(was)
		q.count(was, -1)
		if q.lineOf(was) != q.lineOf(w) {
			q.lineOf(was).Remove(place)
			place = nil
		}
	}
	if place == nil {
		place = q.lineOf(w).PushBack(nil)
	}
	place.Value, q.places[w.id] = w, place
	if q.count(w, 1); q.changes > maxBacklog {
		q.drop()
	}
}

func (q *queue) lose() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.drop()
}

// drop needs mu.
func (q *queue) drop() {
	q.lost, q.dropped, q.places = true, q.dropped+len(q.places), nil
	clear(q.lines[:])
}

func (q *queue) filledThrough(through int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.through == 0 || q.lost || len(q.places) > 0 {
		signal(q.ready)
	}
	q.through = through
}

// take removes the next flights. Every change before through has then been taken. That is 0 if more flights wait.
func (q *queue) take() (batch []waiting, through int64, _ error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.lost {
		return nil, 0, errLost
	}
	for i, most := range batchFlights {
		line := &q.lines[i]
		for range min(line.Len(), most) {
			w := line.Remove(line.Front()).(waiting)
			delete(q.places, w.id)
			q.count(w, -1)
			batch = append(batch, w)
		}
	}
	if len(q.places) > 0 {
		return batch, 0, nil
	}
	return batch, q.through, nil
}

func (q *queue) backlog() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.places) + q.dropped
}
