package access

// This file issues and confirms operators' credentials. A token is its id and an HMAC of
// that id, so the book need hold only the id and its rights.

import (
	"cmp"
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/records"
)

const (
	// MaxNameBytes limits a flight's id and an operator's name.
	MaxNameBytes = 128

	// credentialPrefix ends in the records' format version. A revoked credential
	// keeps an empty record, so that its revocation can be repeated.
	credentialPrefix = "c1"
)

// Credential is an issued credential. Only Issue sets its Token, which the book never holds.
type Credential = client.Credential

// credentialID returns the id in a token that this provider made.
func (g *Gate) credentialID(token string) (string, error) {
	id, _, _ := strings.Cut(token, ".")
	if subtle.ConstantTimeCompare([]byte(token), []byte(g.secret.Token(id))) != 1 {
		return "", unauthorized()
	}
	return id, nil
}

// issued returns a credential and its record from the local book, which may be stale. One that is unknown or revoked is nil.
func (g *Gate) issued(id string) (c *Credential, record []byte, err error) {
	record, _, err = g.book.Get(credentialPrefix + id)
	if err == nil && len(record) > 0 && !g.revocations.has(id) {
		err = json.Unmarshal(record, &c)
	}
	if err != nil {
		return nil, nil, fail.Unavailable(fail.TheBook, err)
	}
	return c, record, nil
}

// holder looks in the local book.
func (g *Gate) holder(id string) (Caller, error) {
	c, _, err := g.issued(id)
	switch {
	case err != nil:
		return Caller{}, err
	case c == nil:
		return Caller{}, unauthorized()
	case c.Unconfirmed:
		return Caller{}, fail.New(http.StatusUnauthorized, "unauthorized", "the provider has recovered from a loss of its records, and has yet to confirm the credential")
	}
	caller := Caller{
		Operator: c.Operator, MaxPriority: c.MaxPriority, Authority: c.Authority, ReadOnly: c.ReadOnly, Custody: c.Custody, Regulator: c.Regulator,
		grant: &Grant{Issued: id},
	}
	if !c.Expires.IsZero() {
		caller.until = c.Expires.UnixMicro()
	}
	return caller, nil
}

// Issue makes a credential like want, with its own ID, Issued and Token.
// Credentials of one operator share its flights.
func (g *Gate) Issue(ctx context.Context, c Caller, want Credential) (*Credential, error) {
	if err := c.MustBeProvider(); err != nil {
		return nil, err
	}
	if err := CheckName("operator", want.Operator); err != nil {
		return nil, err
	}
	if want.Operator == "." || want.Operator == ".." {
		return nil, fail.Invalid("operator", `must not be "." or "..", which clients remove from an address`)
	}
	if err := g.logs.Fresh(ctx); err != nil {
		return nil, err
	}
	if !want.Expires.IsZero() && (want.Expires.UnixMicro() <= g.proposer.Time() || want.Expires.Year() > 9999) {
		return nil, fail.Invalid("expires", "must be in the future")
	}
	if err := g.checkRights("", want.MaxPriority, want.Authority); err != nil {
		return nil, err
	}
	if want.Regulator {
		if err := g.checkRegulator(want); err != nil {
			return nil, err
		}
		want.ReadOnly = true
	}
	call, _ := attempts.OriginOf(ctx).Named()
	want.ID, want.Issued = g.secret.NewCredentialID(want.Operator, call), time.UnixMicro(g.proposer.Time()).UTC()
	value, _ := json.Marshal(want) // It holds only strings, numbers and a valid time.
	if err := g.putUnlessRevokedSince(ctx, want.Operator, book.Put{Key: credentialPrefix + want.ID, Value: value}); errors.Is(err, errIssued) {
		return g.issuedBefore(want.ID)
	} else if err != nil {
		return nil, err
	}
	want.Token = g.secret.Token(want.ID)
	return &want, nil
}

func (g *Gate) checkRegulator(want Credential) error {
	switch {
	case want.MaxPriority > 0, want.Authority != "", want.Custody:
		return fail.Invalid("regulator", "goes with no other right")
	case g.book.PoolVersion() < 6: // An earlier release would drop the right from the record.
		return fail.Invalid("regulator", "needs pool version 6")
	}
	return nil
}

// errIssued means that an earlier try of the same call has issued the credential.
var errIssued = errors.New("the call has issued its credential already")

// issuedBefore answers the repeat of the call that issued a credential.
func (g *Gate) issuedBefore(id string) (*Credential, error) {
	issued, _, err := g.issued(id)
	if issued == nil {
		return nil, cmp.Or[error](err, fail.New(http.StatusGone, "gone", "this call has issued a credential, which has been revoked since; to issue another, use a new key"))
	}
	issued.Token = g.secret.Token(id)
	return issued, nil
}

// checkRights refuses what the charter does not let this provider give. Its errors name fields that start with prefix.
func (g *Gate) checkRights(prefix string, maxPriority int, authority string) error {
	pact := g.index.Charter()
	switch self, a := pact.Provider(g.id), pact.Authority(authority); {
	case maxPriority < 0:
		return fail.Invalid(prefix+"max_priority", "must not be negative")
	case self == nil || maxPriority > self.MaxPriority:
		return fail.Forbidden("%smax_priority: the charter does not let this provider use priority %d", prefix, maxPriority)
	case authority != "" && (a == nil || a.Provider != g.id):
		return fail.Forbidden("%sauthority: the charter names no such authority for this provider", prefix)
	}
	return nil
}

// Confirm puts in force a credential that came from a backup, or else all subjects. It never undoes a revocation.
func (g *Gate) Confirm(ctx context.Context, c Caller, id string) error {
	if err := cmp.Or(c.MustBeProvider(), CheckName("id", id)); err != nil {
		return err
	}
	if err := g.logs.FreshBook(ctx); err != nil {
		return err
	}
	return g.logs.RetryBook(ctx, func() (book.Txn, error) {
		if id == client.AllSubjects {
			return book.Txn{Deletes: []string{subjectsWaitKey}}, nil
		}
		issued, record, err := g.issued(id)
		if issued == nil {
			return book.Txn{}, cmp.Or[error](err, fail.NotFound("credential"))
		}
		key := credentialPrefix + id
		value, err := edited(record, func(c *Credential) { c.Unconfirmed = false })
		return book.Txn{Conditions: []book.Condition{book.Equals(key, record)}, Puts: []book.Put{{Key: key, Value: value}}}, err
	})
}

// Credentials returns one page of issued credentials, and the next page's name if there is one.
func (g *Gate) Credentials(ctx context.Context, c Caller, page string) (list []Credential, next string, err error) {
	if err := c.MustBeProvider(); err != nil {
		return nil, "", err
	}
	if err := g.logs.FreshBook(ctx); err != nil {
		return nil, "", err
	}
	var damage error
	err = g.book.Scan(book.Prefix(credentialPrefix).After(credentialPrefix+page), func(key string, value []byte) bool {
		if len(value) == 0 || g.revocations.has(strings.TrimPrefix(key, credentialPrefix)) {
			return true
		}
		var issued Credential
		if damage = json.Unmarshal(value, &issued); damage != nil {
			return false
		}
		if len(list) == records.PageSize {
			next = list[records.PageSize-1].ID
			return false
		}
		list = append(list, issued)
		return true
	})
	if err := errors.Join(err, damage); err != nil {
		return nil, "", fail.Unavailable(fail.TheBook, err)
	}
	if next != "" {
		return list, next, nil
	}
	subjects, err := g.waitingSubjects()
	return append(list, subjects...), "", err
}

// MustBeProvider refuses any caller but the provider's own credential.
func (c Caller) MustBeProvider() error {
	if !c.Provider {
		return fail.Forbidden("this needs the provider's own credential")
	}
	return nil
}

// CheckName accepts 1 to MaxNameBytes of the characters that RFC 3986 calls unreserved.
func CheckName(field, name string) error {
	if name == "" || len(name) > MaxNameBytes || strings.ContainsFunc(name, isUnsafe) {
		return fail.Invalid(field, "must be 1 to %d of the characters A-Z a-z 0-9 - . _ ~", MaxNameBytes)
	}
	return nil
}

func isUnsafe(r rune) bool {
	return (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') && (r < '0' || r > '9') && !strings.ContainsRune("-._~", r)
}
