package access

// This file says whose a bearer token is.
//
// Every credential is checked behind a barrier of the book, so once a revocation or
// a rotation is answered, no node takes the old one. A node that has lost its siblings
// therefore serves no credential. A flight can still be ended there by its end secret.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"hash/maphash"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/base/issuers"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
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
	// Unconfirmed marks a subject that counts as Suspended only until the provider has confirmed its subjects.
	Unconfirmed bool
	// until is when its token must be checked again, or zero.
	until int64
	// grant is what its token rests on. It is nil for a caller that has shown no token.
	grant *Grant
}

// HasRightsOf reports whether two callers differ in nothing but their tokens.
func (c Caller) HasRightsOf(other Caller) bool {
	c.until, c.grant = other.until, other.grant
	return c == other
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
func (g *Gate) watchCallers() (stop func()) {
	forget := func(book.Event) { g.callers.Store(&callers{agreement: g.readAgreement()}) }
	stops := []func(){g.book.Watch(settingsKey, forget), g.book.Watch(credentialPrefix, forget), g.book.Watch(operatorPrefix, forget)}
	stops = append(stops, g.book.Watch(loginsKey, func(e book.Event) {
		forget(e)
		if logins, err := g.localLogins(); err == nil { // A login will meet the same error, and report it.
			g.loginKeys.Only(logins.KeysURL)
		}
	}), g.loginKeys.Close)
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

// Authenticate checks a bearer token.
func (g *Gate) Authenticate(ctx context.Context, token string) (Caller, error) {
	if g.callers.Load().refusal != nil {
		if err := g.CheckSettings(ctx); err != nil {
			return Caller{}, err
		}
	}
	// A made-up token is refused before the barrier, so that it costs the book nothing.
	if _, seen := g.callers.Load().byHash.Load(maphash.String(tokenSeed, token)); !seen && !isLogin(token) {
		if _, forged := g.credentialID(token); forged != nil { // Only a built-in credential may then be good.
			if _, err := g.localCaller(token); err != nil {
				return Caller{}, err
			}
		}
	}
	if err := g.freshAccess(ctx); err != nil {
		return Caller{}, err
	}
	return g.localCaller(token)
}

// AuthenticateMeanwhile is Authenticate for a read, which waits for the index's barrier anyway.
// If this node already knows the token, it only begins the book's barrier, so that the two run
// side by side. It then returns confirm: show the caller nothing until that has returned nil.
func (g *Gate) AuthenticateMeanwhile(ctx context.Context, token string) (_ Caller, confirm func(context.Context) error, _ error) {
	known := g.callers.Load()
	seen := g.remembered(known, token)
	if seen == nil || known.refusal != nil {
		caller, err := g.Authenticate(ctx, token)
		return caller, nil, err
	}
	wait := g.book.BeginBarrier()
	return seen.caller, func(ctx context.Context) error {
		if err := admission.Await(ctx, admission.Book, wait); err != nil {
			return fail.Unavailable(fail.TheBook, err)
		}
		if err := g.settleAside(ctx); err != nil {
			return err
		}
		if g.callers.Load() == known && g.stillGood(seen) { // The book says of tokens what it said before.
			return nil
		}
		caller, err := g.localCaller(token)
		if was := &seen.caller; err == nil && (caller.Operator != was.Operator || caller.MaxPriority != was.MaxPriority || caller.ReadOnly != was.ReadOnly) {
			return fail.New(http.StatusServiceUnavailable, "no_majority", "this node was behind a change of the settings for logins; try again")
		}
		return err
	}, nil
}

// RefuseLocally returns the 401 that the local book gives a token, or nil. It needs no majority.
// It is only for a token that this node has taken before, since the local book may lack a new one.
func (g *Gate) RefuseLocally(token string) error {
	_, err := g.localCaller(token)
	if refusal, ok := errors.AsType[*fail.Error](err); ok && refusal.Status == http.StatusUnauthorized {
		return refusal
	}
	return nil
}

// localCaller says whose a token is according to the local book, which may be stale.
func (g *Gate) localCaller(token string) (Caller, error) {
	known := g.callers.Load()
	if seen := g.remembered(known, token); seen != nil {
		return seen.caller, nil
	}
	caller, err := g.bearer(known.Credentials, token)
	if err != nil {
		return Caller{}, err
	}
	if caller, err = g.WithStanding(caller); err != nil {
		return Caller{}, err
	}
	if known.bytes.Add(int64(len(token))+seenTokenBytes) > maxCallersBytes { // Logins come and go, and leave their tokens behind.
		known.bytes.Store(0)
		known.byHash.Clear()
	}
	known.byHash.Store(maphash.String(tokenSeed, token), &seenToken{strings.Clone(token), caller})
	return caller, nil
}

// remembered returns nil unless a token has been seen and is still good.
func (g *Gate) remembered(known *callers, token string) *seenToken {
	found, _ := known.byHash.Load(maphash.String(tokenSeed, token))
	if seen, ok := found.(*seenToken); ok && seen.token == token && g.stillGood(seen) {
		return seen
	}
	return nil
}

func (g *Gate) stillGood(seen *seenToken) bool {
	expired := seen.caller.until != 0 && g.expiryTime() >= seen.caller.until
	return !expired && !g.revocations.has(seen.caller.grant.Issued)
}

// expiryTime is the time by which tokens expire, which is the latest that it can be.
// The pool's stands still at a node that is cut off, so the node's own then counts too.
func (g *Gate) expiryTime() int64 {
	if g.log.Available() != nil {
		return max(g.proposer.Latest(), g.clock().UnixMicro())
	}
	return g.proposer.Latest()
}

// TakenFor returns for how much longer a caller's token is sure to be taken, unless it is revoked. That is at most limit.
func (g *Gate) TakenFor(c Caller, limit time.Duration) time.Duration {
	if c.until == 0 {
		return limit
	}
	until := c.until
	if c.grant != nil && c.grant.Issuer != "" {
		until += issuers.Leeway.Microseconds()
	}
	return time.Duration(min(max(0, until-g.expiryTime()), limit.Microseconds())) * time.Microsecond
}

// expired returns the refusal of a token that was judged by an expiryTime, unless the node could not be sure of that time.
// A second reading would not do, since expiryTime falls back when a doubt ends.
func (g *Gate) expired(judgedBy int64, refusal error) error {
	if err := g.log.Available(); err != nil {
		return fail.Unavailable(fail.ThePool, err)
	}
	if judgedBy > g.proposer.Earliest()+index.ClockLead {
		return fail.New(http.StatusServiceUnavailable, "no_majority", "the pool's time is in doubt, so this node cannot tell whether the credential has expired; try again")
	}
	return refusal
}

func (g *Gate) bearer(builtIn map[string]string, token string) (Caller, error) {
	hash := hashText(sha256.Sum256([]byte(token)))
	for role, caller := range builtInCallers {
		if builtIn[role] == hash {
			caller.grant = &Grant{BuiltIn: hash}
			return caller, nil
		}
	}
	if isLogin(token) {
		return g.login(token)
	}
	id, err := g.credentialID(token)
	if err != nil {
		return Caller{}, err
	}
	caller, err := g.holder(id)
	if latest := g.expiryTime(); caller.until != 0 && latest >= caller.until {
		at := time.UnixMicro(caller.until).UTC().Format(time.RFC3339)
		return Caller{}, g.expired(latest, fail.New(http.StatusUnauthorized, "unauthorized", "the credential expired at %s", at))
	}
	return caller, err
}

func unauthorized() *fail.Error {
	return fail.New(http.StatusUnauthorized, "unauthorized", "the credential is unknown here or has been revoked")
}

// As returns the caller with which a provider reads one of its operators' flights.
func (c Caller) As(operator string) (Caller, error) {
	return Caller{Operator: operator}, cmp.Or(c.MustBeProvider(), checkOperator(operator))
}

// WithStanding returns a caller with the limits and the suspension that the local book now gives its operator.
func (g *Gate) WithStanding(c Caller) (Caller, error) {
	operator, err := g.LocalOperator(c.Operator)
	c.Limits, c.Suspended = operator.Limits, operator.Suspended
	return c, err
}

// MustHaveCustody refuses a caller that may not watch the flights in custody.
func (c Caller) MustHaveCustody() error {
	if !c.Provider && !c.Custody {
		return fail.Forbidden("this needs a credential for custody, or the provider's own")
	}
	return nil
}
