package provider

// This file writes the records that only the book holds, such as subscriptions.
//
// A try that was held up on its way must not undo a later request, just as in the index
// (see package attempts). So each write leaves a stamp: a position of the pool's log that
// is above any basis that a client had heard before it. A request with a basis below the
// stamp is refused here, and one that is held up in the book's log fails its condition there.
// A named call leaves a stamp too, by which a repeat of it knows that it has taken effect.

import (
	"context"
	"errors"
	"math"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// WriteRecord puts a record in the book, or deletes it if value is nil, unless a request that
// was sent later has written it.
func (p *Provider) WriteRecord(ctx context.Context, key string, value []byte) (existed bool, err error) {
	return p.writeRecord(ctx, key, value, nil)
}

// Present returns the time from which a lifetime counts, once the pool has heard it since any stall. That is the
// pool's, or up to a day later while slow clocks may be holding it back. No one clock can move it far.
func (p *Provider) Present(ctx context.Context) (int64, error) {
	err := p.proposer.AwaitPresent(ctx)
	now := p.now()
	if latest := p.index.Latest(); latest > now+index.ClockLead {
		now = min(latest, now+index.MaxWindow)
	}
	return now, Explain(err)
}

// SubscriptionWriter returns WriteRecord for a caller's subscriptions, whose keys start with prefix.
// The book itself counts them, so puts that are under way together cannot pass the caller's limit.
func (p *Provider) SubscriptionWriter(c Caller, prefix string) feed.Writer {
	limit := c.Limits.Subscriptions
	full := func() (bool, error) {
		held := 0
		err := p.book.Scan(book.Prefix(prefix), func(string, []byte) bool { held++; return held < limit })
		return held >= limit, err
	}
	return func(ctx context.Context, key string, value []byte, amend func(*book.Txn) error) (bool, error) {
		return p.writeRecord(ctx, key, value, func(txn *book.Txn, adds bool) error {
			if err := amend(txn); err != nil || !adds || limit == 0 {
				return Explain(err)
			}
			txn.Conditions = append(txn.Conditions, book.Fewer(prefix, uint32(limit)))
			if seems, _ := full(); !seems { // The condition decides.
				return nil
			} else if err := p.freshBook(ctx); err != nil {
				return err
			}
			is, err := full()
			_, exists, getErr := p.book.Get(key)
			if err := errors.Join(err, getErr); err != nil {
				return unavailable(theBook, err)
			} else if is && !exists {
				return OverLimit("subscriptions", limit)
			}
			return nil
		})
	}
}

// writeRecord is WriteRecord. Each attempt first goes to amend, with whether it would add a record, unless that is nil.
func (p *Provider) writeRecord(ctx context.Context, key string, value []byte, amend func(txn *book.Txn, adds bool) error) (existed bool, err error) {
	err = p.retryBook(ctx, func() (txn book.Txn, err error) {
		txn, existed, err = p.buildRecordWrite(ctx, key, value)
		if err == nil && amend != nil {
			err = amend(&txn, !existed && value != nil)
		}
		return txn, err
	})
	if errors.Is(err, errWritten) {
		return existed, nil
	}
	return existed, err
}

// errWritten means that an earlier try of the same call has written the record.
var errWritten = errors.New("the call has taken effect already")

// buildRecordWrite returns one attempt of WriteRecord, whose conditions fail if the record or its
// stamp changes meanwhile.
func (p *Provider) buildRecordWrite(ctx context.Context, key string, value []byte) (txn book.Txn, exists bool, err error) {
	shelfKey, name := records.ShelfOf(key)
	seen, _, shelfErr := p.book.Get(shelfKey)
	_, exists, err = p.book.Get(key)
	if err := errors.Join(shelfErr, err); err != nil {
		return txn, false, unavailable(theBook, err)
	}
	// This early check spares a request whose basis is too old the barrier in nextStamp.
	if shelf, err := records.DecodeShelf(seen, p.index.Seq()+1); err == nil {
		stamp, _ := shelf.Get(name)
		if err := p.proposer.GuardRecord(ctx, stamp.Basis, index.UndoesNothing); err != nil {
			return txn, false, Explain(err)
		}
	}
	next, err := p.nextStamp(ctx)
	if err != nil {
		return txn, false, err
	}
	shelf, err := records.DecodeShelf(seen, next)
	if err != nil {
		return txn, false, unavailable(theBook, err)
	}
	if call, repeats := attempts.CallOf(ctx); call != "" {
		callName := p.secret.callName(call)
		callsKey := records.ShelfOfCall(callName)
		callsSeen, calls, err := p.readShelf(callsKey, math.MaxUint64) // It may have gained a stamp since next was taken.
		if err != nil {
			return txn, false, err
		}
		own, written := calls.Get(callName)
		if repeats != 0 && written {
			return txn, !own.Deleted, errWritten
		} else if repeats != 0 && own.Basis > repeats {
			return txn, false, errCallForgotten
		}
		txn.Conditions = []book.Condition{book.Unchanged(callsKey, callsSeen)}
		txn.Puts = []book.Put{{Key: callsKey, Value: calls.With(records.Stamp{Name: callName, Basis: next, Deleted: !exists})}}
	}
	stamp, known := shelf.Get(name)
	deletes, undoes := value == nil, index.UndoesNothing
	switch {
	case !exists && !deletes && stamp.Deleted:
		undoes = index.UndoesWithdrawal
	case exists && deletes && stamp.Deleted, exists && !deletes && known && stamp.Basis > p.index.Floor():
		undoes = index.UndoesRefusal
	}
	if err := p.proposer.GuardRecord(ctx, stamp.Basis, undoes); err != nil {
		return txn, false, Explain(err)
	}
	stamp.Basis, stamp.Deleted = next, stamp.Deleted || deletes
	asFound := book.Absent(key)
	if exists {
		asFound = book.Present(key)
	}
	txn.Conditions = append(txn.Conditions, book.Unchanged(shelfKey, seen), asFound)
	txn.Puts = append(txn.Puts, book.Put{Key: shelfKey, Value: shelf.With(stamp)})
	if deletes {
		txn.Deletes = []string{key}
	} else {
		txn.Puts = append(txn.Puts, book.Put{Key: key, Value: value})
	}
	return txn, exists, nil
}

// readShelf returns a shelf of the local book, as it is stored and decoded. highest is as for records.DecodeShelf.
func (p *Provider) readShelf(key string, highest uint64) (seen []byte, shelf records.Shelf, err error) {
	if seen, _, err = p.book.Get(key); err == nil {
		shelf, err = records.DecodeShelf(seen, highest)
	}
	if err != nil {
		return nil, shelf, unavailable(theBook, err)
	}
	return seen, shelf, nil
}

// nextStamp is above any basis that any node has given out, and no lower than any stamp read before.
func (p *Provider) nextStamp(ctx context.Context) (uint64, error) {
	err := p.Fresh(ctx)
	return p.index.Seq() + 1, err
}

// retryBook builds and proposes transactions until one's conditions hold. Each
// failure leaves the local book showing why.
func (p *Provider) retryBook(ctx context.Context, build func() (book.Txn, error)) error {
	for tries := range attempts.Limit {
		txn, err := build()
		if err == nil {
			err = p.writeBook(ctx, txn)
		}
		switch {
		case errors.Is(err, book.ErrCondition):
		case tries == 0:
			return err
		default:
			return afterProposal(err)
		}
	}
	return unknownOutcome()
}

// writeBook returns book.ErrCondition, or else an *Error, if it fails.
func (p *Provider) writeBook(ctx context.Context, txn book.Txn) error {
	pending, err := p.book.Submit(txn)
	if err != nil {
		return unavailable(theBook, err)
	}
	err = pending.Wait(ctx)
	if err != nil && !errors.Is(err, book.ErrCondition) {
		return unknownOutcome()
	}
	return err
}
