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
	"sync/atomic"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/secret"
	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

// Pair is the two logs at one node. It is safe for concurrent use.
type Pair struct {
	proposer *attempts.Proposer
	log      attempts.Log
	index    *index.Index
	book     *book.Book
	secret   *secret.Secret

	enacting        chan enactments
	enactmentsBegun atomic.Uint64
}

// New returns the pair of a proposer's log and a book.
func New(proposer *attempts.Proposer, b *book.Book, s *secret.Secret) *Pair {
	p := &Pair{proposer: proposer, log: proposer.Log, index: proposer.Index, book: b, secret: s, enacting: make(chan enactments, 1)}
	p.enacting <- enactments{}
	return p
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
	return freshAfter(ctx, p.log.Barrier)
}

// JoinRound begins Fresh, for a caller that does not wait at once.
func (p *Pair) JoinRound() replica.Round { return p.log.JoinRound() }

// FreshAfter ends it. The local index then shows all that was acknowledged before JoinRound.
func (p *Pair) FreshAfter(ctx context.Context, round replica.Round) error {
	return freshAfter(ctx, round.Wait)
}

// AwaitRound is FreshAfter for a caller that takes its own turn afterwards.
func (*Pair) AwaitRound(ctx context.Context, round replica.Round) error {
	return awaitPool(ctx, round.Wait)
}

func freshAfter(ctx context.Context, barrier func(context.Context) error) error {
	if err := awaitPool(ctx, barrier); err != nil {
		return err
	}
	return fail.Explain(admission.Of(ctx).Work())
}

func awaitPool(ctx context.Context, barrier func(context.Context) error) error {
	if err := admission.Await(ctx, admission.Pool, barrier); err != nil {
		return fail.Unavailable(fail.ThePool, err)
	}
	return nil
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
