// Package feed keeps a provider's subscriptions and turns the index's changes
// into each reader's events.
//
// The index's ordered step only adds a change to a ring. A dispatcher follows
// the ring in batches, finds the subscriptions that each change concerns, and
// leaves their readers a bounded list of hints. A reader that overflows its
// list, or resumes from an old cursor, matches its own subscriptions against
// the ring on its own goroutine. If the ring has moved on, it gets a resync.
// So a slow reader costs the others nothing, and never misses a change silently.
//
// Subscriptions live in the book, a separate log from the index, so a node can
// apply a change before it learns of a subscription that was acknowledged
// earlier at another node. The dispatcher therefore takes a book barrier between
// seeing a batch and matching it.
package feed

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/book"
	"github.com/airpact/airpact/internal/index"
)

const (
	// batchPause spaces batches, to share each barrier and each write to a socket among many changes.
	batchPause = 20 * time.Millisecond
	// chunkChanges is how many changes are matched before their hints are published and the lock is let go.
	chunkChanges  = 128
	barrierWait   = 3 * time.Second
	choreInterval = time.Second
)

// Log is the index's replicated log.
type Log interface {
	Barrier(ctx context.Context) error
	Available() error
}

// Config is what a Feed is made from.
type Config struct {
	Index Log
	Book  *book.Book
	// Now returns pool time.
	Now func() int64
	// Clock is the node's own. The default is time.Now.
	Clock func() time.Time
	// Render appends an entry as events show it.
	Render func(dst []byte, e *index.Entry) []byte
	// RingBytes bounds the history from which readers resume. The default is 32 MiB.
	RingBytes int64
	Logger    *slog.Logger
}

// Feed serves one node's readers. It must Follow the index, and Run.
type Feed struct {
	config Config
	ring   ring
	work   chan struct{}
	waker  waker
	// toWake is the dispatcher's list of readers with new hints.
	toWake []*Reader

	// edits are changes to the book that the table lacks. If stale, it lacks more.
	editsMu sync.Mutex
	edits   []book.Event
	stale   bool

	// mu guards the table of subscriptions and readers. Neither log's ordered step takes it.
	mu        sync.Mutex
	operators map[string]*operator
	matcher   matcher // of the subscriptions that have a reader here
	readers   map[*Reader]struct{}
	hinted    []*Reader
	// firstExpiry is no later than any subscription's.
	firstExpiry int64
	// dispatched is the last change whose hints all readers have. It is written under mu.
	dispatched atomic.Uint64

	streams, count, areaBytes, resyncs atomic.Int64
}

// New returns a feed whose history is empty.
func New(config Config) *Feed {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.Clock == nil {
		config.Clock = time.Now
	}
	f := &Feed{
		config: config, work: make(chan struct{}, 1), stale: true, waker: waker{work: make(chan struct{}, 1)},
		operators: map[string]*operator{}, readers: map[*Reader]struct{}{},
	}
	f.ring.maxBytes = cmp.Or(config.RingBytes, defaultRingBytes)
	return f
}

// Follow makes the feed an observer of an index, which may already be running, until stop is called.
func (f *Feed) Follow(x *index.Index) (stop func()) {
	cursor, stop := x.Observe(f)
	f.ring.head.CompareAndSwap(0, cursor) // Unless a change has come already.
	return stop
}

// Changed takes a change from the index's ordered step. It never blocks.
func (f *Feed) Changed(change index.Change) {
	f.ring.add(change)
	if f.streams.Load() > 0 {
		signal(f.work)
	}
}

// Reset says that the index has jumped to cursor without its changes being seen.
func (f *Feed) Reset(cursor uint64) {
	f.ring.reset(cursor)
	signal(f.work)
}

// Stats counts what a feed holds and has done.
type Stats struct{ Subscriptions, Streams, Resyncs, RingBytes int64 }

// Stats returns the present counts.
func (f *Feed) Stats() Stats {
	return Stats{f.count.Load(), f.streams.Load(), f.resyncs.Load(), f.ring.bytes.Load()}
}

// Run dispatches events and drops expired subscriptions until ctx ends, and then ends all streams.
func (f *Feed) Run(ctx context.Context) {
	defer f.config.Book.Watch(keyPrefix, f.noteEdit)()
	var chores sync.WaitGroup
	defer chores.Wait()
	chores.Go(func() { f.runChores(ctx) })
	chores.Go(func() { f.waker.run(ctx) })
	for {
		select {
		case <-ctx.Done():
			f.failAll(ctx.Err())
			return
		case <-f.work:
		}
		began := time.Now()
		if err := f.dispatch(ctx); err != nil {
			f.failAll(err)
		}
		time.Sleep(batchPause - time.Since(began))
	}
}

func (f *Feed) runChores(ctx context.Context) {
	for tick := time.Tick(choreInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		// A node that is cut off hears of no changes. Its readers must go elsewhere.
		if err := f.config.Index.Available(); err != nil {
			f.failAll(err)
		}
		if f.config.Book.IsLeader() {
			sweepCtx, cancel := context.WithTimeout(ctx, barrierWait)
			if err := f.sweep(sweepCtx); err != nil {
				f.config.Logger.Debug("expired subscriptions stay for now", "error", err)
			}
			cancel()
		}
	}
}

// dispatch hints at every change so far.
func (f *Feed) dispatch(ctx context.Context) error {
	head, streaming := f.ring.head.Load(), f.streams.Load() > 0
	if streaming && head > f.dispatched.Load() {
		ctx, cancel := context.WithTimeout(ctx, barrierWait)
		defer cancel()
		if err := f.config.Book.Barrier(ctx); err != nil {
			return err
		}
	}
	f.mu.Lock()
	err := f.applyEdits()
	f.mu.Unlock()
	for err == nil && streaming && f.dispatched.Load() < head {
		f.dispatchChunk(head)
	}
	f.wakeReaders()
	return err
}

func (f *Feed) wakeReaders() {
	for _, r := range f.toWake {
		r.toWake = false
	}
	f.waker.wake(f.toWake)
	clear(f.toWake)
	f.toWake = f.toWake[:0]
}

func (f *Feed) dispatchChunk(head uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	at := f.dispatched.Load()
	changes := make([]*record, 0, chunkChanges)
	for end := min(head, at+chunkChanges); at < end; {
		at++
		change := f.ring.get(at)
		if change == nil { // Each reader finds the gap for itself, if it has not passed it.
			for r := range f.readers {
				r.fallBehind()
			}
			at = head
			break
		}
		changes = append(changes, change)
	}
	f.matcher.match(changes, f.hint)
	for _, r := range f.hinted {
		if r.publish(); !r.toWake {
			r.toWake, f.toWake = true, append(f.toWake, r)
		}
	}
	clear(f.hinted)
	f.hinted = f.hinted[:0]
	f.dispatched.Store(at)
}

func (f *Feed) hint(m *match) bool {
	var last *Reader
	several := false
	m.visit(func(place Cursor, t *target) {
		for _, readers := range [...][]*Reader{t.followers.readers, t.owner.followers.readers} {
			for _, r := range readers {
				last, several = r, several || last != nil && last != r
				if len(r.staged) == 0 {
					f.hinted = append(f.hinted, r)
				}
				if len(r.staged) <= r.maxHints {
					r.staged = append(r.staged, hint{place, t.ID})
				}
			}
		}
	})
	m.change.lone.Store(last != nil && !several)
	return true
}

func (f *Feed) failAll(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for r := range f.readers {
		r.fail(err)
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
