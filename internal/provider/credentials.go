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
		tokens.Operator:  {Operator: "@operator"},
		tokens.Emergency: {Operator: "@emergency", MaxPriority: builtInMaxPriority},
		tokens.Provider:  {Operator: "@provider", MaxPriority: builtInMaxPriority, Provider: true},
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
	if caller, ok := p.builtIn[sha256.Sum256([]byte(token))]; ok {
		return caller, nil
	}
	id, err := p.credentialID(token)
	if err != nil {
		return Caller{}, err
	}
	doubts := p.doubts()
	if err := p.freshBook(ctx); err != nil {
		return Caller{}, err
	}
	p.settled.Store(doubts)
	return p.holder(id)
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
	return list, next, p.finishRevocation(ctx) // So that what the list leaves out is refused everywhere.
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
