package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
)

const (
	// MaxStreams is the most readers at one node.
	MaxStreams = 25_000
	// A reader's hints are bounded by how many subscriptions it follows.
	baseHints, hintsPerSubscription, mostHints = 1024, 32, 1 << 17
)

// ErrTooManyStreams means that this node has MaxStreams readers.
var ErrTooManyStreams = errors.New("this node has as many event streams as it can; use another, or share one among subscriptions")

// Options says what a Reader follows.
type Options struct {
	Operator string
	// Subscriptions are ids. None means all of the operator's, present and future.
	Subscriptions []string
	// After is where to resume. Nil means now.
	After *Cursor
}

// Kind is what an Event reports.
type Kind uint8

// The kinds of Event.
const (
	Put Kind = iota
	Removed
	// Resync says that changes before the event's cursor were missed.
	Resync
)

// Event is good until the next call of Next, and read-only.
type Event struct {
	Kind   Kind
	Cursor Cursor
	// Entry is what Config.Render made of the reservation.
	Entry         []byte
	Subscriptions []string
}

// hint says that the event at a place concerns a subscription.
type hint struct {
	place Cursor
	id    string
}

// Reader is one stream of events, for one goroutine.
type Reader struct {
	feed    *Feed
	options Options
	ready   chan struct{}
	// toWake is the dispatcher's: whether the reader is in feed.toWake.
	toWake bool
	// queued is guarded by the waker's lock.
	queued bool

	// Guarded by feed.mu: the hints of the chunk being dispatched, and the bound on hints.
	staged   []hint
	maxHints int

	mu sync.Mutex
	// pending has every hint since the reader last joined, unless it is behind.
	pending []hint
	behind  bool
	err     error

	// The rest is the reading goroutine's. Every event through cursor has been given.
	cursor Cursor
	hints  []hint
	taken  int
	ids    []string
	// encoded is the entry of the change at encodedAt.
	encoded   []byte
	encodedAt uint64
	// backlog matches the changes through backlogEnd, for which there are no hints.
	backlog    *matcher
	backlogEnd uint64
}

// Open starts a reader, which the caller must Close. A named subscription that
// does not exist is ErrNotFound; a reader that resumes needs only one of its own left.
func (f *Feed) Open(ctx context.Context, options Options) (*Reader, error) {
	options.Subscriptions = slices.Compact(slices.Sorted(slices.Values(options.Subscriptions)))
	r := &Reader{feed: f, options: options, ready: make(chan struct{}, 1), behind: true}
	if err := f.countStream(); err != nil {
		return nil, err
	}
	err := f.config.Index.Barrier(ctx)
	if err == nil {
		err = f.config.Book.Barrier(ctx)
	}
	if err == nil {
		err = f.enrol(r)
	}
	if err != nil {
		f.streams.Add(-1)
		return nil, err
	}
	signal(r.ready)
	signal(f.work)
	return r, nil
}

// countStream comes before a reader's barriers, so that whatever the dispatcher
// skipped while idle is older than they are.
func (f *Feed) countStream() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch streams := f.streams.Load(); {
	case streams >= MaxStreams:
		return ErrTooManyStreams
	case streams == 0:
		f.dispatched.Store(max(f.dispatched.Load(), f.ring.head.Load()))
	}
	f.streams.Add(1)
	return nil
}

func (f *Feed) enrol(r *Reader) error {
	r.cursor = After(f.ring.head.Load())
	if after := r.options.After; after != nil {
		if *after > r.cursor {
			return ErrBadCursor
		}
		r.cursor = *after
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.applyEdits(); err != nil {
		return err
	}
	o, ids := f.operator(r.options.Operator), r.options.Subscriptions
	missing := slices.IndexFunc(ids, func(id string) bool { return o.targets[id] == nil })
	if missing >= 0 && (r.options.After == nil || o.known(ids) == 0) {
		f.tidy(r.options.Operator, "")
		return fmt.Errorf("%q: %w", ids[missing], ErrNotFound)
	}
	r.maxHints = min(baseHints+hintsPerSubscription*len(ids), mostHints)
	if len(ids) == 0 {
		r.maxHints = mostHints
		o.followers.readers = append(o.followers.readers, r)
	}
	for _, id := range ids {
		named := o.followersOf(id)
		named.readers = append(named.readers, r)
	}
	f.readers[r] = struct{}{}
	f.review(o, ids)
	return nil
}

// Close ends the reader. Call it once.
func (r *Reader) Close() {
	f := r.feed
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.readers, r)
	f.streams.Add(-1)
	o := f.operator(r.options.Operator)
	o.followers.remove(r)
	for _, id := range r.options.Subscriptions {
		o.named[id].remove(r)
		f.tidy(r.options.Operator, id)
	}
	f.review(o, r.options.Subscriptions)
	f.tidy(r.options.Operator, "")
}

func (s *followers) remove(r *Reader) {
	if at := slices.Index(s.readers, r); at >= 0 {
		s.readers = slices.Delete(s.readers, at, at+1)
	}
}

// Ready receives when Next may have more to give.
func (r *Reader) Ready() <-chan struct{} { return r.ready }

// Wake makes Ready receive, for a caller that stopped before Next ran out.
func (r *Reader) Wake() { signal(r.ready) }

// Cursor is where another reader would carry on. It passes changes that concern nobody here.
func (r *Reader) Cursor() Cursor { return r.cursor }

// Next returns the next event without waiting; ok is false if there is none
// yet. After an error the stream should be resumed at another node.
func (r *Reader) Next() (event Event, ok bool, err error) {
	for {
		switch {
		case r.taken < len(r.hints):
			if event, ok = r.takeEvent(); ok {
				return event, true, nil
			}
		case r.backlog != nil:
			if !r.matchBacklog() {
				return r.resync(), true, nil
			}
		default:
			if more, err := r.refill(); !more {
				r.encoded, r.encodedAt = nil, 0
				return Event{}, false, err
			}
		}
	}
}

// takeEvent joins the hints for one place into an event, unless it was given already.
func (r *Reader) takeEvent() (Event, bool) {
	place := r.hints[r.taken].place
	r.ids = r.ids[:0]
	for ; r.taken < len(r.hints) && r.hints[r.taken].place == place; r.taken++ {
		r.ids = append(r.ids, r.hints[r.taken].id)
	}
	if place <= r.cursor {
		return Event{}, false
	}
	change := r.feed.ring.get(place.change())
	if change == nil {
		return r.resync(), true
	}
	r.cursor = place
	event := Event{Kind: Put, Cursor: place, Entry: r.encode(change), Subscriptions: r.ids}
	if place.isRemoval() {
		event.Kind = Removed
	}
	return event, true
}

// encode keeps out of the ring what no other reader waits for. It would take
// twice the room of the history there.
func (r *Reader) encode(change *record) []byte {
	if r.backlog != nil || !change.lone.Load() {
		return r.feed.ring.encode(change, r.feed.config.Render)
	}
	if r.encodedAt != change.cursor {
		r.encoded, r.encodedAt = change.render(r.encoded[:0], r.feed.config.Render), change.cursor
	}
	return r.encoded
}

// matchBacklog makes the hints for some more changes, and reports whether the ring still had them.
func (r *Reader) matchBacklog() bool {
	next := (r.cursor + 1).change()
	if next > r.backlogEnd {
		r.backlog = nil
		return true
	}
	count := uint64(1)
	if r.maxHints == mostHints { // With so many subscriptions, one processor might never catch up.
		count = min(chunkChanges, r.backlogEnd+1-next)
	}
	changes := make([]*record, count)
	for k := range changes {
		if changes[k] = r.feed.ring.get(next + uint64(k)); changes[k] == nil {
			return false
		}
	}
	r.hints, r.taken = r.hints[:0], 0
	r.backlog.match(changes, func(m *match) bool {
		m.visit(func(place Cursor, t *target) {
			if place > r.cursor {
				r.hints = append(r.hints, hint{place, t.ID})
			}
		})
		if len(r.hints) == 0 {
			r.cursor = After(m.change.cursor)
		}
		return len(r.hints) < r.maxHints
	})
	return true
}

// resync skips to the present. A query made after the event shows all that was skipped.
func (r *Reader) resync() Event {
	r.feed.resyncs.Add(1)
	r.cursor = max(r.cursor, After(r.feed.ring.head.Load()))
	r.hints, r.taken, r.backlog = r.hints[:0], 0, nil
	return Event{Kind: Resync, Cursor: r.cursor}
}

// refill takes the dispatcher's hints, and reports whether there is more to do.
func (r *Reader) refill() (bool, error) {
	dispatched := r.feed.dispatched.Load()
	r.mu.Lock()
	r.hints, r.pending, r.taken = r.pending, r.hints[:0], 0
	behind, err := r.behind, r.err
	r.mu.Unlock()
	switch {
	case len(r.hints) > 0:
		return true, nil
	case err != nil:
		return false, err
	case behind:
		r.join()
		return true, nil
	}
	r.cursor = max(r.cursor, After(dispatched))
	return false, nil
}

// join asks for hints from the dispatcher's place on, and prepares to match what lies before it.
func (r *Reader) join() {
	f := r.feed
	f.mu.Lock()
	r.mu.Lock()
	r.behind = false
	r.mu.Unlock()
	r.backlogEnd = f.dispatched.Load()
	if r.cursor >= After(r.backlogEnd) {
		f.mu.Unlock()
		return
	}
	followed := r.followed()
	f.mu.Unlock()
	r.backlog = new(matcher)
	for _, s := range followed {
		r.backlog.add(&target{Subscription: s})
	}
}

// followed lists the reader's subscriptions. The caller holds feed.mu.
func (r *Reader) followed() (found []*Subscription) {
	o := r.feed.operators[r.options.Operator]
	if len(r.options.Subscriptions) == 0 {
		for _, t := range o.targets {
			found = append(found, t.Subscription)
		}
	}
	for _, id := range r.options.Subscriptions {
		if t := o.targets[id]; t != nil {
			found = append(found, t.Subscription)
		}
	}
	return found
}

// publish hands over the staged hints. The caller holds feed.mu.
func (r *Reader) publish() {
	r.mu.Lock()
	if r.behind || len(r.pending)+len(r.staged) > r.maxHints {
		r.behind, r.pending = true, nil
	} else {
		r.pending = append(r.pending, r.staged...)
	}
	r.mu.Unlock()
	r.staged = r.staged[:0]
}

func (r *Reader) fallBehind() {
	r.mu.Lock()
	r.behind, r.pending = true, nil
	r.mu.Unlock()
	signal(r.ready)
}

func (r *Reader) fail(err error) {
	r.mu.Lock()
	r.err = err
	r.mu.Unlock()
	signal(r.ready)
}
