package provider

// This file says whose a bearer token is.
//
// Every credential is checked behind a barrier of the book, so once a revocation or
// a rotation is answered, no node takes the old one. A node that has lost its siblings
// therefore serves no credential. A flight can still be ended there by its end secret.

import (
	"context"
	"crypto/sha256"
	"sync"
	"sync/atomic"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/book"
)

const (
	builtInMaxPriority = 100
	// maxCallers bounds callers.
	maxCallers = 1 << 16
)

// builtInCallers are those of the credentials in node.json, by role.
var builtInCallers = map[string]Caller{
	"operator":  {Operator: builtInOperator},
	"emergency": {Operator: builtInEmergency, MaxPriority: builtInMaxPriority},
	"provider":  {Operator: builtInProvider, MaxPriority: builtInMaxPriority, Provider: true},
}

// Caller is whoever showed a valid credential.
type Caller struct {
	// Operator scopes flights and subscriptions. It is stable and has no NUL.
	// The built-in credentials' names start with "@", which no issued one can.
	Operator    string
	MaxPriority int
	// Provider marks the provider's own credential.
	Provider bool
	// Authority is the id of the charter's authority that it speaks for, if any.
	Authority string
	// Limits are the operator's. One that is 0 does not bind.
	Limits    client.Limits
	Suspended bool
}

// callers is what the local book says of tokens. It is replaced whenever that may change.
type callers struct {
	agreement
	// byHash remembers valid tokens. It is keyed by hash, so that a lookup's time says nothing of a token.
	byHash sync.Map
	count  atomic.Int32
}

// watchCallers keeps callers true to the local book until stop is called.
func (p *Provider) watchCallers() (stop func()) {
	forget := func(book.Event) { p.callers.Store(&callers{agreement: p.readAgreement()}) }
	stops := []func(){p.book.Watch(settingsKey, forget), p.book.Watch(credentialPrefix, forget), p.book.Watch(operatorPrefix, forget)}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

// Authenticate checks a bearer token.
func (p *Provider) Authenticate(ctx context.Context, token string) (Caller, error) {
	if p.callers.Load().refusal != nil {
		if err := p.CheckSettings(ctx); err != nil {
			return Caller{}, err
		}
	}
	hash := sha256.Sum256([]byte(token))
	if _, err := p.localCaller(token, hash); err != nil {
		if _, forged := p.credentialID(token); forged != nil {
			return Caller{}, err
		}
	}
	if err := p.freshBook(ctx); err != nil {
		return Caller{}, err
	}
	return p.localCaller(token, hash)
}

// AuthenticateMeanwhile is Authenticate for a request that changes nothing, and waits
// for the index's barrier anyway. The book's barrier then runs beside that one. Show
// the caller nothing until confirm, unless it is nil, has returned nil.
func (p *Provider) AuthenticateMeanwhile(ctx context.Context, token string) (_ Caller, confirm func(context.Context) error, _ error) {
	hash, known := sha256.Sum256([]byte(token)), p.callers.Load()
	seen, ok := known.byHash.Load(hash)
	if !ok || known.refusal != nil {
		caller, err := p.Authenticate(ctx, token)
		return caller, nil, err
	}
	wait := p.book.BeginBarrier()
	return seen.(Caller), func(ctx context.Context) error {
		if err := admission.Await(ctx, admission.Book, wait); err != nil {
			return unavailable(theBook, err)
		}
		_, err := p.localCaller(token, hash)
		return err
	}, nil
}

// AuthenticateWithoutBook is Authenticate for the calls that bring back a book that has
// stopped. For the provider's own credential it falls back on what this node last knew,
// so use it only for a call that shows nothing of flights and changes nothing without
// the provider's signature.
func (p *Provider) AuthenticateWithoutBook(ctx context.Context, token string) (Caller, error) {
	caller, err := p.Authenticate(ctx, token)
	if err != nil && p.book.Available() != nil {
		if known, _ := p.localCaller(token, sha256.Sum256([]byte(token))); known.Provider {
			return known, nil
		}
	}
	return caller, err
}

// localCaller says whose a token is according to the local book, which may be stale.
func (p *Provider) localCaller(token string, hash [sha256.Size]byte) (Caller, error) {
	known := p.callers.Load()
	if caller, ok := known.byHash.Load(hash); ok {
		return caller.(Caller), nil
	}
	caller, err := p.bearer(known.Credentials, token, hash)
	if err != nil {
		return Caller{}, err
	}
	operator, err := p.localOperator(caller.Operator)
	if err != nil {
		return Caller{}, err
	}
	caller.Limits, caller.Suspended = operator.Limits, operator.Suspended
	if known.count.Add(1) <= maxCallers {
		known.byHash.Store(hash, caller)
	}
	return caller, nil
}

func (p *Provider) bearer(builtIn map[string]string, token string, hash [sha256.Size]byte) (Caller, error) {
	for role, caller := range builtInCallers {
		if builtIn[role] == hashText(hash) {
			return caller, nil
		}
	}
	id, err := p.credentialID(token)
	if err != nil {
		return Caller{}, err
	}
	return p.holder(id)
}
