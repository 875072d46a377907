package provider

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"

	"github.com/airpact/airpact/internal/book"
	"github.com/airpact/airpact/internal/index"
)

// The record of the latest revocation is a nonce, and later also a stamp. The stamp
// needs the pool, and the revocation itself must not wait for that.
const (
	revocationKey        = "v1r"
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
	key, nonce := credentialPrefix+id, make([]byte, revocationNonceBytes)
	_, _ = rand.Read(nonce) // It never fails.
	err := p.writeBook(ctx, book.Txn{
		Conditions: []book.Condition{book.Present(key)}, Puts: []book.Put{{Key: key}, {Key: revocationKey, Value: nonce}}, Urgent: true,
	})
	if errors.Is(err, book.ErrCondition) {
		return notFound("credential")
	}
	return err
}

// stampRevocation stamps the revocation with this nonce, unless another has followed it.
func (p *Provider) stampRevocation(ctx context.Context, nonce []byte) error {
	stamp, err := p.nextStamp(ctx)
	if err != nil {
		return err
	}
	err = p.writeBook(ctx, book.Txn{
		Conditions: []book.Condition{book.Equals(revocationKey, nonce)},
		Puts:       []book.Put{{Key: revocationKey, Value: binary.BigEndian.AppendUint64(nonce, stamp)}}, Urgent: true,
	})
	if err != nil && !errors.Is(err, book.ErrCondition) {
		return unavailable(theBook, err)
	}
	return nil
}

// stampedRevocation returns the local record of the latest revocation, once that has its stamp.
func (p *Provider) stampedRevocation(ctx context.Context) (record []byte, stamp uint64, err error) {
	for {
		record, _, err = p.book.Get(revocationKey)
		switch {
		case err != nil:
			return nil, 0, unavailable(theBook, err)
		case len(record) == revocationNonceBytes+8:
			return record, binary.BigEndian.Uint64(record[revocationNonceBytes:]), nil
		case len(record) == 0:
			return nil, 0, nil
		}
		if err := p.stampRevocation(ctx, record); err != nil {
			return nil, 0, err
		}
	}
}

// putUnlessRevokedSince saves a credential, unless any has been revoked since its request was sent.
func (p *Provider) putUnlessRevokedSince(ctx context.Context, credential book.Put) error {
	return p.retryBook(ctx, func() (book.Txn, error) {
		seen, stamp, err := p.stampedRevocation(ctx)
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
		return book.Txn{Conditions: []book.Condition{book.Unchanged(revocationKey, seen)}, Puts: []book.Put{credential}}, p.admit(ctx, stamp, undoes)
	})
}
