// Package shipping keeps a backup of a provider's book in a store far away, never more than seconds old.
//
// A backup by hand loses all that came after it. So a node ships a run of objects: the whole book, and
// then every few seconds the changes since the object before. Fetch puts a run together as an ordinary
// backup, so a restore has no rule of its own for one that was shipped.
//
// Each node ships its own runs, and the nodes agree on nothing. If one shipped for all, its
// successor would have to send the whole book first, and nothing new would be safe meanwhile.
//
// A node holds only public keys, so it cannot read what it has shipped (store.go).
// It lists the store to learn what a restore would get, and begins again if that falls short (check.go).
// It deletes what a later whole book has made needless (prune.go).
package shipping

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"filippo.io/age"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/provider/backup"
	"github.com/airpact/airpact/internal/provider/book"
)

const (
	// Interval is the time between two objects of changes. It leaves 7 s of MostLost for sending one.
	Interval = 3 * time.Second
	// MostLost is how far a shipped backup may be behind while the store is well.
	MostLost = 10 * time.Second
	// wholeEvery bounds the objects that Fetch reads, and how long the store keeps what the book has dropped.
	wholeEvery = 12 * time.Hour
	// readyInterval is short, so that a run has opened before a rolling restart stops the next node.
	readyInterval = 50 * time.Millisecond
	// lastMoments is how many a node ships as it stops. A run can be joined only at a moment that has another after it.
	lastMoments = 2
	// wholeRetry is the wait after a whole book could not be shipped.
	wholeRetry = 15 * time.Second
)

var errLate = fmt.Errorf("the store has not taken an object within %v", MostLost)

// Config describes one node's shipping.
type Config struct {
	Store      *Store
	Recipients []age.Recipient
	Node       string
	Keeper     *backup.Keeper
	// Ready reports whether the book is open, and agrees with this node's settings.
	Ready func() bool
	// Retention is how long the provider keeps its records.
	Retention func() time.Duration
	Logger    *slog.Logger
}

// Shipper ships one node's copy of the book. It is a prometheus.Collector.
type Shipper struct {
	config     Config
	wholeEvery time.Duration
	// Finish closes finishing, and the shipper then calls finish once it has no more to ship.
	finishing chan struct{}
	finished  context.Context
	finish    context.CancelFunc
	*progress
}

// New returns a Shipper that has yet to Run.
func New(config Config) *Shipper {
	s := &Shipper{config: config, wholeEvery: wholeEvery, finishing: make(chan struct{}), progress: newProgress(config.Logger)}
	s.finished, s.finish = context.WithCancel(context.Background())
	return s
}

// Finish has Run ship its last changes at once, and waits for that or for ctx. It is called once, as the node stops.
func (s *Shipper) Finish(ctx context.Context) {
	close(s.finishing)
	select {
	case <-s.finished.Done():
	case <-ctx.Done():
	}
}

// awaitTurn also ends once Finish has been called, and reports that.
func (s *Shipper) awaitTurn(ctx context.Context, due <-chan time.Time) (finishing bool) {
	select {
	case <-s.finishing:
		return true
	case <-due:
	case <-ctx.Done():
	}
	return false
}

// Run ships until ctx ends. It then lets go of the book at once, though a folder that hangs can keep it from returning.
func (s *Shipper) Run(ctx context.Context) {
	defer s.finish()
	for ctx.Err() == nil {
		wait := readyInterval
		if s.config.Ready() {
			s.note(ctx, reading, s.shipRun(ctx))
			wait = time.Second
		}
		if s.awaitTurn(ctx, time.After(wait)) {
			return
		}
	}
}

func await(ctx context.Context, due <-chan time.Time) {
	select {
	case <-due:
	case <-ctx.Done():
	}
}

// shipRun ships one run, until it has missed a write or the store has lost one.
func (s *Shipper) shipRun(ctx context.Context) error {
	starting, cancel := context.WithTimeout(ctx, MostLost)
	defer cancel()
	follower, err := s.config.Keeper.Follow(starting)
	if err != nil {
		return err
	}
	defer follower.Close()
	s.beginRun()
	running, end := context.WithCancel(ctx)
	c := &checker{Shipper: s, follower: follower, landed: make(chan struct{}, 1)}
	var checks sync.WaitGroup
	checks.Go(func() {
		if why := c.watch(running); why != nil {
			s.config.Logger.Warn("the shipped backup falls short", "error", why)
			end()
		}
	})
	defer checks.Wait()
	defer end()
	return s.shipMoments(running, follower, c.noteLanding)
}

// shipMoments calls landed after each object that the store has taken.
func (s *Shipper) shipMoments(ctx context.Context, follower *backup.Follower, landed func()) error {
	var wholes sync.WaitGroup
	defer wholes.Wait()

	// The timer stands still while a whole book is on its way. The changes go on beside that, however long it takes.
	nextWhole := time.NewTimer(s.wholeEvery)
	nextWhole.Stop()
	ticks := time.Tick(Interval)
	next, wholeIsDue := object{run: newRun(follower.Book, s.config.Node)}, true
	hurried := 0
	awaitNext := func() {
		if s.awaitTurn(ctx, ticks) {
			hurried++
		}
	}
	for ; ctx.Err() == nil && hurried <= lastMoments; awaitNext() {
		select {
		case <-nextWhole.C:
			wholeIsDue = true
		default:
		}
		began := time.Now()
		taking, cancel := context.WithTimeout(ctx, MostLost)
		moment, err := follower.Next(taking, wholeIsDue)
		cancel()
		if errors.Is(err, book.ErrTailLost) || errors.Is(err, backup.ErrOtherBook) {
			return err
		}
		if s.note(ctx, reading, err); err != nil {
			continue
		}
		next.position, next.reach = moment.Position, moment.Reach
		this := shipment{next, moment.Version, began}
		if whole := moment.Whole; whole != nil {
			wholes.Go(func() { nextWhole.Reset(s.shipWhole(ctx, this, whole, landed)) })
		}
		s.shipChanges(ctx, this, moment.Changes, landed)
		next.number, wholeIsDue = next.number+1, false
	}
	if hurried > 0 {
		s.finish() // A whole book may still be on its way.
	}
	return nil
}

// shipment is an object on its way.
type shipment struct {
	object
	version versions.Pool
	// began is its reach by this process's stopwatch.
	began time.Time
}

// shipChanges tries until it succeeds, since every later object of the run needs this one. A try that
// seemed to fail may land late, so each has the same content. Later writes wait in the book's Tail, which is bounded.
func (s *Shipper) shipChanges(ctx context.Context, o shipment, changes book.Writes, landed func()) {
	// S3's requests are repeated for a minute before they fail, which is long after the backup has fallen behind.
	defer time.AfterFunc(MostLost, func() { s.note(ctx, sendingChanges, errLate) }).Stop()
	for ; ctx.Err() == nil; await(ctx, time.After(time.Second)) {
		err := s.config.Store.put(ctx, o, s.config.Recipients, func(w io.Writer) error {
			_, err := w.Write(changes)
			return err
		})
		if s.note(ctx, sendingChanges, err); err == nil {
			s.shipped(o)
			landed()
			return
		}
	}
}

// shipWhole tries once, so that a store which is down pins no old tables on the node's disk. It returns the wait until the next.
func (s *Shipper) shipWhole(ctx context.Context, o shipment, write func(io.Writer) error, landed func()) time.Duration {
	o.whole = true
	err := s.config.Store.put(ctx, o, s.config.Recipients, write)
	wait := wholeRetry
	if s.note(ctx, sendingWhole, err); err == nil {
		s.shipped(o)
		landed()
		s.config.Logger.Info("shipped the whole book", "object", o.name(), "took", time.Since(o.began))
		wait = s.wholeEvery
	}
	if ctx.Err() == nil {
		s.note(ctx, pruning, s.prune(ctx, o.object))
	}
	return wait
}
