package provider

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"encoding/json"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/book"
)

const (
	// MaxNameBytes limits a flight's id and an operator's name.
	MaxNameBytes = 128
	// PageSize is the most flights or credentials in one page.
	PageSize = 500

	builtInMaxPriority = 100
	// credentialPrefix ends in the records' format version. A revoked credential
	// keeps an empty record, so that restoring a backup cannot bring it back.
	credentialPrefix = "c1"
)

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

// Credential is an issued credential.
type Credential struct {
	ID          string    `json:"id"`
	Operator    string    `json:"operator"`
	MaxPriority int       `json:"max_priority"`
	Authority   string    `json:"authority,omitempty"`
	Issued      time.Time `json:"issued"`
	// Token is set only by Issue. The book never holds it.
	Token string `json:"-"`
}

// builtInCallers is keyed by hash, so that a lookup's time says nothing of a token.
func builtInCallers(tokens client.PoolCredentials) map[[sha256.Size]byte]Caller {
	callers := map[[sha256.Size]byte]Caller{}
	for token, caller := range map[string]Caller{
		tokens.Operator:  {Operator: builtInOperator},
		tokens.Emergency: {Operator: builtInEmergency, MaxPriority: builtInMaxPriority},
		tokens.Provider:  {Operator: builtInProvider, MaxPriority: builtInMaxPriority, Provider: true},
	} {
		if token != "" {
			callers[sha256.Sum256([]byte(token))] = caller
		}
	}
	return callers
}

// Authenticate checks a bearer token. An issued one is checked behind a book
// barrier, so a revoked one is refused at every node at once.
func (p *Provider) Authenticate(ctx context.Context, token string) (Caller, error) {
	hash := sha256.Sum256([]byte(token))
	if _, ok := p.builtIn[hash]; ok {
		return p.localCaller(token, hash)
	}
	if _, seen := p.callers.Load().byHash.Load(hash); !seen {
		if _, err := p.credentialID(token); err != nil {
			return Caller{}, err
		}
	}
	if err := p.freshBook(ctx); err != nil {
		return Caller{}, err
	}
	return p.localCaller(token, hash)
}

// maxCallers bounds callers.
const maxCallers = 1 << 16

// callers remembers what the local book says of tokens. It is replaced whenever that may change.
type callers struct {
	byHash sync.Map
	count  atomic.Int32
}

// watchCallers keeps callers true to the local book until stop is called.
func (p *Provider) watchCallers() (stop func()) {
	forget := func(book.Event) { p.callers.Store(new(callers)) }
	credentials, operators := p.book.Watch(credentialPrefix, forget), p.book.Watch(operatorPrefix, forget)
	return func() { credentials(); operators() }
}

// localCaller says whose a token is according to the local book, which may be stale.
func (p *Provider) localCaller(token string, hash [sha256.Size]byte) (Caller, error) {
	known := p.callers.Load()
	if caller, ok := known.byHash.Load(hash); ok {
		return caller.(Caller), nil
	}
	caller, ok := p.builtIn[hash]
	if !ok {
		id, err := p.credentialID(token)
		if err == nil {
			caller, err = p.holder(id)
		}
		if err != nil {
			return Caller{}, err
		}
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

// credentialID returns the id in a token that this provider made.
func (p *Provider) credentialID(token string) (string, error) {
	id, _, _ := strings.Cut(token, ".")
	if subtle.ConstantTimeCompare([]byte(token), []byte(p.tokenOf(id))) != 1 {
		return "", unauthorized()
	}
	return id, nil
}

// holder looks in the local book, which may be stale.
func (p *Provider) holder(id string) (Caller, error) {
	value, found, err := p.book.Get(credentialPrefix + id)
	if err != nil {
		return Caller{}, unavailable(theBook, err)
	}
	var c Credential
	if !found || json.Unmarshal(value, &c) != nil {
		return Caller{}, unauthorized()
	}
	return Caller{Operator: c.Operator, MaxPriority: c.MaxPriority, Authority: c.Authority}, nil
}

// tokenOf lets a made-up token be refused without asking the book.
func (p *Provider) tokenOf(id string) string {
	proof := p.secret.credentialProof(id)
	return id + "." + base64.RawURLEncoding.EncodeToString(proof[:])
}

// Issue makes a credential from want's Operator, MaxPriority and Authority.
// Credentials of one operator share its flights.
func (p *Provider) Issue(ctx context.Context, c Caller, want Credential) (*Credential, error) {
	if err := c.mustBeProvider(); err != nil {
		return nil, err
	}
	if err := CheckName("operator", want.Operator); err != nil {
		return nil, err
	}
	if want.MaxPriority < 0 {
		return nil, invalid("max_priority", "must not be negative")
	}
	if err := p.Fresh(ctx); err != nil {
		return nil, err
	}
	pact := p.index.Charter()
	if self := pact.Provider(p.id); self == nil || want.MaxPriority > self.MaxPriority {
		return nil, forbidden("max_priority: the charter does not let this provider use priority %d", want.MaxPriority)
	}
	if a := pact.Authority(want.Authority); want.Authority != "" && (a == nil || a.Provider != p.id) {
		return nil, forbidden("authority: the charter names no such authority for this provider")
	}
	want.ID, want.Issued = rand.Text(), time.UnixMicro(p.now()).UTC()
	value, _ := json.Marshal(want) // It holds only strings, numbers and a valid time.
	if err := p.putUnlessRevokedSince(ctx, want.Operator, book.Put{Key: credentialPrefix + want.ID, Value: value}); err != nil {
		return nil, err
	}
	want.Token = p.tokenOf(want.ID)
	return &want, nil
}

// Revoke withdraws an issued credential. Its operator's flights stay.
func (p *Provider) Revoke(ctx context.Context, c Caller, id string) error {
	if err := c.mustBeProvider(); err != nil {
		return err
	}
	if err := CheckName("id", id); err != nil {
		return err
	}
	if err := p.freshBook(ctx); err != nil {
		return err
	}
	key := credentialPrefix + id
	puts := []book.Put{{Key: key}}
	if holder, err := p.holder(id); err == nil { // Otherwise it is unknown, or this is a repeat.
		puts = append(puts, noteRevocation(holder.Operator))
	}
	err := p.writeBook(ctx, book.Txn{Conditions: []book.Condition{book.Present(key)}, Puts: puts, Urgent: true})
	if errors.Is(err, book.ErrCondition) {
		return notFound("credential")
	}
	return err
}

// Credentials returns one page of issued credentials, and the next page's name if there is one.
func (p *Provider) Credentials(ctx context.Context, c Caller, page string) (list []Credential, next string, err error) {
	if err := c.mustBeProvider(); err != nil {
		return nil, "", err
	}
	if err := p.freshBook(ctx); err != nil {
		return nil, "", err
	}
	var damage error
	err = p.book.Scan(book.Prefix(credentialPrefix).After(credentialPrefix+page), func(_ string, value []byte) bool {
		if len(value) == 0 {
			return true
		}
		if len(list) == PageSize {
			next = list[PageSize-1].ID
			return false
		}
		list = append(list, Credential{})
		damage = json.Unmarshal(value, &list[len(list)-1])
		return damage == nil
	})
	if err := errors.Join(err, damage); err != nil {
		return nil, "", unavailable(theBook, err)
	}
	return list, next, nil
}

func (c Caller) mustBeProvider() error {
	if !c.Provider {
		return forbidden("this needs the provider's own credential")
	}
	return nil
}

// CheckName accepts 1 to MaxNameBytes of the characters that RFC 3986 calls unreserved.
func CheckName(field, name string) error {
	unsafe := func(r rune) bool {
		return (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') && (r < '0' || r > '9') && !strings.ContainsRune("-._~", r)
	}
	if name == "" || len(name) > MaxNameBytes || strings.ContainsFunc(name, unsafe) {
		return invalid(field, "must be 1 to %d of the characters A-Z a-z 0-9 - . _ ~", MaxNameBytes)
	}
	return nil
}
