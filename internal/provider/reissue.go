package provider

// This file keeps a request to issue a credential, if it was held up on its way,
// from giving an operator a credential after one of that operator's was revoked.

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// revokedPrefix and an operator's name hold a nonce of its latest revocation. A revocation
	// must not wait for the pool, so it is the next issue that adds a stamp to the nonce.
	revokedPrefix        = "v1o"
	revocationNonceBytes = 16
)

// noteRevocation returns the record that a revocation leaves for putUnlessRevokedSince.
func noteRevocation(operator string) book.Put {
	nonce := make([]byte, revocationNonceBytes)
	_, _ = rand.Read(nonce) // It never fails.
	return book.Put{Key: revokedPrefix + operator, Value: nonce}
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
		stamp, err = p.NextStamp(ctx)
		if err != nil {
			return nil, 0, err
		}
		stamped := book.Put{Key: key, Value: binary.BigEndian.AppendUint64(record, stamp)}
		err = p.WriteBook(ctx, book.Txn{Conditions: []book.Condition{book.Equals(key, record)}, Puts: []book.Put{stamped}, Urgent: true})
		if err != nil && !errors.Is(err, book.ErrCondition) {
			return nil, 0, unavailable(theBook, err)
		}
	}
}

// putUnlessRevokedSince saves a credential, unless one of its operator's has been revoked since its request was sent.
func (p *Provider) putUnlessRevokedSince(ctx context.Context, operator string, credential book.Put) error {
	key := revokedPrefix + operator
	return p.RetryBook(ctx, func() (book.Txn, error) {
		seen, stamp, err := p.stampedRevocation(ctx, key)
		if err != nil {
			return book.Txn{}, err
		}
		next, err := p.NextStamp(ctx)
		if err != nil {
			return book.Txn{}, err
		}
		undoes := index.UndoesNothing
		if stamp > next { // It is from an index whose lineage has been lost.
			stamp = 0
		} else if stamp > p.index.Floor() {
			undoes = index.UndoesRefusal
		}
		return book.Txn{Conditions: []book.Condition{book.Unchanged(key, seen)}, Puts: []book.Put{credential}}, Explain(p.proposer.GuardRecord(ctx, stamp, undoes))
	})
}
