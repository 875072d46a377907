package provider

// This file says whose a bearer token is.
//
// Every credential is checked behind a barrier of the book, so once a revocation or
// a rotation is answered, no node takes the old one. A node that has lost its siblings
// therefore serves no credential. A flight can still be ended there by its end secret.

import (
	"context"
	"crypto/sha256"
	"hash/maphash"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	builtInMaxPriority = 100
	// callers starts afresh past maxCallersBytes. It counts each token's length, and seenTokenBytes more.
	maxCallersBytes, seenTokenBytes = 64 << 20, 300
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
	// ReadOnly marks a caller that may change nothing but its own subscriptions.
	ReadOnly bool
	// Custody lets it watch the flights in the provider's custody, as Provider does.
	Custody bool
	// Limits are the operator's. One that is 0 does not bind.
	Limits    client.Limits
	Suspended bool
	// until is when its token must be checked again, or zero.
	until int64
}

// Subscriber is whose subscriptions the caller has. An operator's read-only
// credentials have their own, so that they can watch and yet disturb nothing.
func (c Caller) Subscriber() string {
	if c.ReadOnly {
		return c.Operator + " read-only"
	}
	return c.Operator
}

// callers is what the local book says of tokens. It is replaced whenever that may change.
type callers struct {
	agreement
	// byHash remembers valid tokens. Its keys are hashes under a secret seed, so that a lookup's time says nothing of a token.
	byHash sync.Map // of *seenToken
	bytes  atomic.Int64
}

type seenToken struct {
	token  string
	caller Caller
}

var tokenSeed = maphash.MakeSeed()

// watchCallers keeps callers true to the local book until stop is called.
func (p *Provider) watchCallers() (stop func()) {
	forget := func(book.Event) { p.callers.Store(&callers{agreement: p.readAgreement()}) }
	stops := []func(){p.book.Watch(settingsKey, forget), p.book.Watch(credentialPrefix, forget), p.book.Watch(operatorPrefix, forget)}
	stops = append(stops, p.book.Watch(loginsKey, func(e book.Event) {
		forget(e)
		if logins, err := p.localLogins(); err == nil { // A login will meet the same error, and report it.
			p.loginKeys.Only(logins.KeysURL)
		}
	}), p.loginKeys.Close)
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
	// A made-up token is refused before the barrier, so that it costs the book nothing.
	if _, seen := p.callers.Load().byHash.Load(maphash.String(tokenSeed, token)); !seen && !isLogin(token) {
		if _, forged := p.credentialID(token); forged != nil { // Only a built-in credential may then be good.
			if _, err := p.localCaller(token); err != nil {
				return Caller{}, err
			}
		}
	}
	if err := p.freshAccess(ctx); err != nil {
		return Caller{}, err
	}
	return p.localCaller(token)
}

// AuthenticateMeanwhile is Authenticate for a read, which waits for the index's barrier anyway.
// If this node already knows the token, it only begins the book's barrier, so that the two run
// side by side. It then returns confirm: show the caller nothing until that has returned nil.
func (p *Provider) AuthenticateMeanwhile(ctx context.Context, token string) (_ Caller, confirm func(context.Context) error, _ error) {
	known := p.callers.Load()
	seen, ok := p.remembered(known, token)
	if !ok || known.refusal != nil {
		caller, err := p.Authenticate(ctx, token)
		return caller, nil, err
	}
	wait := p.book.BeginBarrier()
	return seen, func(ctx context.Context) error {
		if err := admission.Await(ctx, admission.Book, wait); err != nil {
			return unavailable(theBook, err)
		}
		if err := p.settleAside(ctx); err != nil {
			return err
		}
		caller, err := p.localCaller(token)
		if err == nil && (caller.Operator != seen.Operator || caller.MaxPriority != seen.MaxPriority || caller.ReadOnly != seen.ReadOnly) {
			return failure(http.StatusServiceUnavailable, "no_majority", "this node was behind a change of the settings for logins; try again")
		}
		return err
	}, nil
}

// localCaller says whose a token is according to the local book, which may be stale.
func (p *Provider) localCaller(token string) (Caller, error) {
	known := p.callers.Load()
	if caller, ok := p.remembered(known, token); ok {
		return caller, nil
	}
	caller, err := p.bearer(known.Credentials, token)
	if err != nil {
		return Caller{}, err
	}
	operator, err := p.localOperator(caller.Operator)
	if err != nil {
		return Caller{}, err
	}
	caller.Limits, caller.Suspended = operator.Limits, operator.Suspended
	if known.bytes.Add(int64(len(token))+seenTokenBytes) > maxCallersBytes { // Logins come and go, and leave their tokens behind.
		known.bytes.Store(0)
		known.byHash.Clear()
	}
	known.byHash.Store(maphash.String(tokenSeed, token), &seenToken{strings.Clone(token), caller})
	return caller, nil
}

func (p *Provider) remembered(known *callers, token string) (Caller, bool) {
	found, _ := known.byHash.Load(maphash.String(tokenSeed, token))
	seen, ok := found.(*seenToken)
	if !ok || seen.token != token || seen.caller.until != 0 && p.expiryTime() >= seen.caller.until {
		return Caller{}, false
	}
	return seen.caller, true
}

// expiryTime is the time by which tokens expire, which is the latest that it can be.
// The pool's stands still at a node that is cut off, so the node's own then counts too.
func (p *Provider) expiryTime() int64 {
	if p.log.Available() != nil {
		return max(p.proposer.Latest(), p.clock().UnixMicro())
	}
	return p.proposer.Latest()
}

// expired returns the refusal of a token that was judged by an expiryTime, unless the node could not be sure of that time.
// A second reading would not do, since expiryTime falls back when a doubt ends.
func (p *Provider) expired(judgedBy int64, refusal error) error {
	if err := p.log.Available(); err != nil {
		return unavailable(thePool, err)
	}
	if judgedBy > p.now()+index.ClockLead {
		return failure(http.StatusServiceUnavailable, "no_majority", "the pool's time is in doubt, so this node cannot tell whether the credential has expired; try again")
	}
	return refusal
}

func (p *Provider) bearer(builtIn map[string]string, token string) (Caller, error) {
	hash := hashText(sha256.Sum256([]byte(token)))
	for role, caller := range builtInCallers {
		if builtIn[role] == hash {
			return caller, nil
		}
	}
	if isLogin(token) {
		return p.login(token)
	}
	id, err := p.credentialID(token)
	if err != nil {
		return Caller{}, err
	}
	caller, err := p.holder(id)
	if latest := p.expiryTime(); caller.until != 0 && latest >= caller.until {
		at := time.UnixMicro(caller.until).UTC().Format(time.RFC3339)
		return Caller{}, p.expired(latest, failure(http.StatusUnauthorized, "unauthorized", "the credential expired at %s", at))
	}
	return caller, err
}

func unauthorized() *Error {
	return failure(http.StatusUnauthorized, "unauthorized", "the credential is unknown here or has been revoked")
}
