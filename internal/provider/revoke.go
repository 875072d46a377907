package provider

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"net/http"

	"github.com/airpact/airpact/internal/book"
	"github.com/airpact/airpact/internal/charter"
	"github.com/airpact/airpact/internal/index"
	"github.com/airpact/airpact/internal/replica"
)

// A revocation must not wait for the pool, so it leaves only a nonce, in two records.
const (
	// unloggedKey has the latest revocation's, until the index has heard of it.
	unloggedKey = "v1r"
	// revokedPrefix and an operator's name have that of its latest. The next issue adds a stamp.
	revokedPrefix        = "v1o"
	revocationNonceBytes = 16
)

// Revoke withdraws an issued credential. Its operator's flights stay.
func (p *Provider) Revoke(ctx context.Context, c Caller, id string) error {
	if err := c.mustBeProvider(); err != nil {
		return err
	}
	if err := CheckName("id", id); err != nil {
		return err
	}
	holder, err := p.holder(id)
	if err != nil {
		if err := p.freshBook(ctx); err != nil {
			return err
		}
		holder, err = p.holder(id)
	}
	key, nonce := credentialPrefix+id, make([]byte, revocationNonceBytes)
	_, _ = rand.Read(nonce) // It never fails.
	puts := []book.Put{{Key: key}, {Key: unloggedKey, Value: nonce}}
	if err == nil { // Otherwise it is unknown, or this is a repeat.
		puts = append(puts, book.Put{Key: revokedPrefix + holder.Operator, Value: nonce})
	}
	err = p.writeBook(ctx, book.Txn{Conditions: []book.Condition{book.Present(key)}, Puts: puts, Urgent: true})
	if errors.Is(err, book.ErrCondition) {
		return notFound("credential")
	}
	if err == nil && p.logRevocation(ctx, nonce) != nil {
		return failure(http.StatusGatewayTimeout, "outcome_unknown",
			"the credential is revoked in the book, and a node that lags may not know yet; repeat the request to be sure")
	}
	return err
}

// finishRevocation returns once the index has heard of every revocation in the local book.
func (p *Provider) finishRevocation(ctx context.Context) error {
	nonce, found, err := p.book.Get(unloggedKey)
	if err != nil {
		return unavailable(theBook, err)
	}
	if !found {
		return nil
	}
	return p.logRevocation(ctx, nonce)
}

// logRevocation tells the index of a revocation that the book has, and so of all before it.
func (p *Provider) logRevocation(ctx context.Context, nonce []byte) error {
	if err := p.Fresh(ctx); err != nil {
		return err
	}
	if p.index.Charter().Edition >= charter.SecondEdition {
		// A provider that has left the pool is refused, and so are all its commands.
		if _, err := p.submit(ctx, replica.Urgent, &index.Revoked{}); err != nil {
			return unavailable(thePool, err)
		}
	}
	return p.unlessFollowed(ctx, unloggedKey, nonce, book.Txn{Deletes: []string{unloggedKey}})
}

// unlessFollowed applies txn, unless another revocation has replaced the nonce at key.
func (p *Provider) unlessFollowed(ctx context.Context, key string, nonce []byte, txn book.Txn) error {
	txn.Conditions, txn.Urgent = []book.Condition{book.Equals(key, nonce)}, true
	if err := p.writeBook(ctx, txn); err != nil && !errors.Is(err, book.ErrCondition) {
		return unavailable(theBook, err)
	}
	return nil
}

// stampedRevocation returns the local record of an operator's latest revocation, once that has its stamp.
func (p *Provider) stampedRevocation(ctx context.Context, key string) (record []byte, stamp uint64, err error) {
	for {
		record, _, err = p.book.Get(key)
		switch {
		case err != nil:
			return nil, 0, unavailable(theBook, err)
		case len(record) == 0:
			return nil, 0, nil
		case len(record) == revocationNonceBytes+8:
			return record, binary.BigEndian.Uint64(record[revocationNonceBytes:]), nil
		}
		if stamp, err = p.nextStamp(ctx); err != nil {
			return nil, 0, err
		}
		stamped := book.Put{Key: key, Value: binary.BigEndian.AppendUint64(record, stamp)}
		if err := p.unlessFollowed(ctx, key, record, book.Txn{Puts: []book.Put{stamped}}); err != nil {
			return nil, 0, err
		}
	}
}

// putUnlessRevokedSince saves a credential, unless one of its operator's has been revoked since its request was sent.
func (p *Provider) putUnlessRevokedSince(ctx context.Context, operator string, credential book.Put) error {
	key := revokedPrefix + operator
	return p.retryBook(ctx, func() (book.Txn, error) {
		seen, stamp, err := p.stampedRevocation(ctx, key)
		if err != nil {
			return book.Txn{}, err
		}
		next, err := p.nextStamp(ctx)
		if err != nil {
			return book.Txn{}, err
		}
		undoes := index.UndoesNothing
		if stamp > next { // It is from an index whose history has been lost.
			stamp = 0
		} else if stamp > p.index.Floor() {
			undoes = index.UndoesRefusal
		}
		return book.Txn{Conditions: []book.Condition{book.Unchanged(key, seen)}, Puts: []book.Put{credential}}, p.admit(ctx, stamp, undoes)
	})
}
