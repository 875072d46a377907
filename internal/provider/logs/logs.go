// Package logs is how each part of a provider reads the pool's index and the provider's book, and writes the book.
//
// A node's copy of either log may be behind. An answer from it could then admit a credential that has
// been revoked, or miss a flight that has been cleared. So a read first takes a barrier, which waits until
// the copy shows all that was acknowledged before. A write to the book names what it has read
// as its conditions, and is built again if any has changed (stamps.go).
package logs

import (
	"context"
	"encoding/json"
	"sync"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/secret"
	"github.com/airpact/airpact/internal/rules/index"
)

// Pair is the two logs at one node. It is safe for concurrent use.
type Pair struct {
	proposer *attempts.Proposer
	log      attempts.Log
	index    *index.Index
	book     *book.Book
	secret   *secret.Secret
}

// New returns the pair of a proposer's log and a book.
func New(proposer *attempts.Proposer, b *book.Book, s *secret.Secret) *Pair {
	return &Pair{proposer, proposer.Log, proposer.Index, b, s}
}

// Writable reports why either log would refuse a write from this node now, if one would.
func (p *Pair) Writable() error {
	if err := p.PoolReady(); err != nil {
		return err
	}
	if err := p.book.Available(); err != nil {
		return fail.Unavailable(fail.TheBook, err)
	}
	return nil
}

// PoolReady is Writable for the pool's log alone.
func (p *Pair) PoolReady() error { return fail.Explain(p.proposer.Ready()) }

// Fresh returns once the local index shows all that was acknowledged before.
func (p *Pair) Fresh(ctx context.Context) error {
	barrier := p.log.Barrier
	if shared, ok := ctx.Value(sharedKey{}).(*sharedBarrier); ok && shared.undos == p.log.Undos() {
		barrier = shared.wait
	}
	if err := admission.Await(ctx, admission.Pool, barrier); err != nil {
		return fail.Unavailable(fail.ThePool, err)
	}
	return fail.Explain(admission.Of(ctx).Work())
}

type sharedKey struct{}

// sharedBarrier is taken by the first call that needs it. It says nothing once entries have been undone.
type sharedBarrier struct {
	undos int
	once  func() error
}

func (b *sharedBarrier) wait(ctx context.Context) error {
	admission.Of(ctx).Rest()
	return b.once()
}

// FreshOnce returns the context for all the calls that one request carries, which share one barrier.
// In it, Fresh promises only what was acknowledged before FreshOnce.
func (p *Pair) FreshOnce(ctx context.Context) context.Context {
	return context.WithValue(ctx, sharedKey{}, &sharedBarrier{p.log.Undos(), sync.OnceValue(func() error { return p.log.Barrier(ctx) })})
}

// FreshBook is Fresh for the book.
func (p *Pair) FreshBook(ctx context.Context) error {
	if err := p.book.Barrier(ctx); err != nil {
		return fail.Unavailable(fail.TheBook, err)
	}
	return nil
}

// FreshLogs returns once the local index and book both show all that was acknowledged before.
func (p *Pair) FreshLogs(ctx context.Context) error {
	if err := p.Fresh(ctx); err != nil {
		return err
	}
	return p.FreshBook(ctx)
}

// ReadJSON decodes a record of the local book. It leaves into as it is if there is none.
func (p *Pair) ReadJSON(key string, into any) error {
	value, found, err := p.book.Get(key)
	if found {
		err = json.Unmarshal(value, into)
	}
	if err != nil {
		return fail.Unavailable(fail.TheBook, err)
	}
	return nil
}

// Present returns the time from which a lifetime counts, once the pool has heard it since any stall. That is the
// pool's, or up to a day later while slow clocks may be holding it back. No one clock can move it far.
func (p *Pair) Present(ctx context.Context) (int64, error) {
	err := p.proposer.AwaitPresent(ctx)
	now := p.proposer.Time()
	if latest := p.index.Latest(); latest > now+index.ClockLead {
		now = min(latest, now+index.MaxWindow)
	}
	return now, fail.Explain(err)
}
