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

// The record of the latest revocation is a nonce, and also a stamp once the index has
// heard of it. That needs the pool, and the revocation itself must not wait for that.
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
	if err == nil && p.logRevocation(ctx, nonce) != nil {
		return failure(http.StatusGatewayTimeout, "outcome_unknown",
			"the credential is revoked in the book, and a node that lags may not know yet; repeat the request to be sure")
	}
	return err
}

// lastRevocation reads the local book. A record with no stamp yet gives 0, as does none.
func (p *Provider) lastRevocation() (record []byte, stamp uint64, err error) {
	if record, _, err = p.book.Get(revocationKey); err != nil {
		return nil, 0, unavailable(theBook, err)
	}
	if len(record) == revocationNonceBytes+8 {
		stamp = binary.BigEndian.Uint64(record[revocationNonceBytes:])
	}
	return record, stamp, nil
}

// finishRevocation returns once the index has heard of every revocation in the local book.
func (p *Provider) finishRevocation(ctx context.Context) error {
	nonce, stamp, err := p.lastRevocation()
	if err != nil || len(nonce) == 0 || stamp != 0 {
		return err
	}
	return p.logRevocation(ctx, nonce)
}

// logRevocation tells the index of a revocation that the book has, and of all before it.
// It then stamps that one, unless another has followed.
func (p *Provider) logRevocation(ctx context.Context, nonce []byte) error {
	stamp, err := p.nextStamp(ctx)
	if err != nil {
		return err
	}
	if p.index.Charter().Edition >= charter.SecondEdition {
		// A provider that has left the pool is refused, and so are all its commands.
		if _, err := p.submit(ctx, replica.Urgent, &index.Revoked{}); err != nil {
			return unavailable(thePool, err)
		}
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

// putUnlessRevokedSince saves a credential, unless any has been revoked since its request was sent.
func (p *Provider) putUnlessRevokedSince(ctx context.Context, credential book.Put) error {
	return p.retryBook(ctx, func() (book.Txn, error) {
		seen, stamp, err := p.lastRevocation()
		for err == nil && len(seen) > 0 && stamp == 0 {
			if err = p.finishRevocation(ctx); err == nil {
				seen, stamp, err = p.lastRevocation()
			}
		}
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
