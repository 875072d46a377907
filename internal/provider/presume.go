package provider

import (
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/airpact/airpact/internal/book"
	"github.com/airpact/airpact/internal/charter"
)

// A request that goes through the index anyway need not also ask the book about
// its credential. A revocation is answered only once the book has it and then the
// index has a Revoked. So if this node has passed a book barrier since it last
// applied one, its own book shows every revocation up to its place in the index.
// A read confirms that after the index's barrier. A write has the index confirm it.

// presumption is a credential that the local book allowed, and that may have been revoked all the same.
type presumption struct {
	token string
	// doubts is the count when the book was read.
	doubts    uint64
	confirmed bool
}

type presumptionKey struct{}

// doubts changes whenever the local book may lack a revocation that the local index is past.
func (p *Provider) doubts() uint64 { return p.index.Revocations() + p.bookResets.Load() }

// maxHolders bounds holders.
const maxHolders = 1 << 16

// holders remembers what the local book says of tokens, by their hashes. It is replaced whenever that may change.
type holders struct {
	callers sync.Map
	count   atomic.Int32
}

func (p *Provider) noteCredential(e book.Event) {
	p.holders.Store(new(holders))
	if e.Reset {
		p.bookResets.Add(1)
	}
}

// localHolder reports whether the local book allows an issued token.
func (p *Provider) localHolder(token string, hash [sha256.Size]byte) (Caller, bool) {
	known := p.holders.Load()
	if caller, ok := known.callers.Load(hash); ok {
		return caller.(Caller), true
	}
	id, err := p.credentialID(token)
	if err != nil {
		return Caller{}, false
	}
	caller, err := p.holder(id)
	if err == nil && known.count.Load() < maxHolders {
		known.count.Add(1)
		known.callers.Store(hash, caller)
	}
	return caller, err == nil
}

// Presume is Authenticate for a request that shows and changes nothing except
// behind the index's barrier or through its verdict. Serve the request with the
// context that this returns, and pass the result through Settle.
func (p *Provider) Presume(ctx context.Context, token string) (context.Context, Caller, error) {
	hash := sha256.Sum256([]byte(token))
	if caller, ok := p.builtIn[hash]; ok {
		return ctx, caller, nil
	}
	if doubts := p.settled.Load(); p.index.Charter().Edition >= charter.SecondEdition && doubts == p.doubts() {
		if caller, ok := p.localHolder(token, hash); ok && p.book.Available() == nil {
			return context.WithValue(ctx, presumptionKey{}, &presumption{token: token, doubts: doubts}), caller, nil
		}
	}
	caller, err := p.Authenticate(ctx, token)
	return ctx, caller, err
}

// Settle returns err, unless the request never reached the index and its credential has been revoked.
func (p *Provider) Settle(ctx context.Context, err error) error {
	if e, ok := errors.AsType[*Error](err); ok {
		switch e.Status {
		case http.StatusUnauthorized, http.StatusTooEarly, http.StatusTooManyRequests, http.StatusServiceUnavailable:
			return err // These refuse it too, and show nothing.
		case http.StatusGatewayTimeout:
			return err // It may have come before the revocation.
		}
	}
	if failure := p.askBook(ctx, unconfirmed(ctx)); failure != nil {
		return failure
	}
	return err
}

func unconfirmed(ctx context.Context) *presumption {
	if m, ok := ctx.Value(presumptionKey{}).(*presumption); ok && !m.confirmed {
		return m
	}
	return nil
}

// askBook confirms a presumption, if there is one, the slow way.
func (p *Provider) askBook(ctx context.Context, m *presumption) error {
	if m == nil {
		return nil
	}
	_, err := p.Authenticate(ctx, m.token)
	m.confirmed = err == nil
	return err
}

// presumedSince returns a Seq up to which the request's credential stands, unless it is confirmed.
func (p *Provider) presumedSince(ctx context.Context) (*presumption, uint64, error) {
	m, seq := unconfirmed(ctx), p.index.Seq()
	if m == nil || m.doubts != p.doubts() {
		return nil, 0, p.askBook(ctx, m)
	}
	return m, seq, nil
}

// Fresh returns once the local index shows all that was acknowledged before, and the request's credential is confirmed.
func (p *Provider) Fresh(ctx context.Context) error {
	if err := p.log.Barrier(ctx); err != nil {
		return unavailable(thePool, err)
	}
	m := unconfirmed(ctx)
	if m == nil || m.doubts != p.doubts() {
		return p.askBook(ctx, m)
	}
	m.confirmed = true
	return nil
}
