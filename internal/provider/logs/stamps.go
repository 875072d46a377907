package logs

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
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/provider/secret"
	"github.com/airpact/airpact/internal/rules/index"
)

// WriteRecord puts a record in the book, or deletes it if value is nil, unless a request that
// was sent later has written it. Each attempt first goes to amend, with whether it would add a record, unless that is nil.
func (p *Pair) WriteRecord(ctx context.Context, key string, value []byte, amend func(txn *book.Txn, adds bool) error) (existed bool, err error) {
	err = p.RetryBook(ctx, func() (txn book.Txn, err error) {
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
func (p *Pair) buildRecordWrite(ctx context.Context, key string, value []byte) (txn book.Txn, exists bool, err error) {
	shelfKey, name := records.ShelfOf(key)
	seen, _, shelfErr := p.book.Get(shelfKey)
	_, exists, err = p.book.Get(key)
	if err := errors.Join(shelfErr, err); err != nil {
		return txn, false, fail.Unavailable(fail.TheBook, err)
	}
	// This early check spares a request whose basis is too old the barrier in nextStamp.
	if shelf, err := records.DecodeShelf(seen, p.index.Seq()+1); err == nil {
		stamp, _ := shelf.Get(name)
		if err := p.proposer.GuardRecord(ctx, attempts.OriginOf(ctx), stamp.Basis, index.UndoesNothing); err != nil {
			return txn, false, fail.Explain(err)
		}
	}
	next, err := p.NextStamp(ctx)
	if err != nil {
		return txn, false, err
	}
	shelf, err := records.DecodeShelf(seen, next)
	if err != nil {
		return txn, false, fail.Unavailable(fail.TheBook, err)
	}
	if call, repeats := attempts.OriginOf(ctx).Named(); call != "" {
		callName := p.secret.CallName(call)
		callsKey := records.ShelfOfCall(callName)
		callsSeen, calls, err := p.readShelf(callsKey, math.MaxUint64) // It may have gained a stamp since next was taken.
		if err != nil {
			return txn, false, err
		}
		own, written := calls.Get(callName)
		switch {
		case repeats != 0 && written:
			return txn, !own.Deleted, errWritten
		case secret.CoversRequest(call) && calls.HasOtherCall(callName):
			return txn, false, fail.ErrNameTaken
		case repeats != 0 && own.Basis > repeats:
			return txn, false, fail.ErrCallForgotten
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
	if err := p.proposer.GuardRecord(ctx, attempts.OriginOf(ctx), stamp.Basis, undoes); err != nil {
		return txn, false, fail.Explain(err)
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
func (p *Pair) readShelf(key string, highest uint64) (seen []byte, shelf records.Shelf, err error) {
	if seen, _, err = p.book.Get(key); err == nil {
		shelf, err = records.DecodeShelf(seen, highest)
	}
	if err != nil {
		return nil, shelf, fail.Unavailable(fail.TheBook, err)
	}
	return seen, shelf, nil
}

// NextStamp is above any basis that any node has given out, and no lower than any stamp read before.
func (p *Pair) NextStamp(ctx context.Context) (uint64, error) {
	err := p.Fresh(ctx)
	return p.index.Seq() + 1, err
}

// RetryBook builds and proposes transactions until one's conditions hold. Each
// failure leaves the local book showing why.
func (p *Pair) RetryBook(ctx context.Context, build func() (book.Txn, error)) error {
	for tries := range attempts.Limit {
		txn, err := build()
		if err == nil {
			err = p.WriteBook(ctx, txn)
		}
		switch {
		case errors.Is(err, book.ErrCondition):
		case tries == 0:
			return err
		default:
			return fail.AfterProposal(err)
		}
	}
	return fail.UnknownOutcome()
}

// WriteBook returns book.ErrCondition, or else a *fail.Error, if it fails.
func (p *Pair) WriteBook(ctx context.Context, txn book.Txn) error {
	if err := aboutToWrite(ctx); err != nil {
		return err
	}
	pending, err := p.book.Submit(txn)
	if err != nil {
		return fail.Unavailable(fail.TheBook, err)
	}
	err = pending.Wait(ctx)
	if err != nil && !errors.Is(err, book.ErrCondition) {
		return fail.UnknownOutcome()
	}
	return err
}
