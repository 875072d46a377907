package access

// This file takes the tokens of the provider's own OpenID Connect issuer as credentials.
// The settings are in the book, so they need no rival's vote and no rival sees them.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/base/issuers"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
)

const (
	// loginsKey holds client.Logins. Turning logins off leaves an empty one.
	loginsKey = "l1"
	maxRoles  = 100
	// discoveryWait leaves a request time to save what it has found.
	discoveryWait = 2 * time.Second
)

// isLogin reports whether a token has the three parts of a JSON Web Token. An issued credential has two.
func isLogin(token string) bool { return strings.Count(token, ".") == 2 }

func (g *Gate) localLogins() (logins client.Logins, err error) {
	err = g.logs.ReadJSON(loginsKey, &logins)
	return logins, err
}

// Logins returns the provider's settings for logins.
func (g *Gate) Logins(ctx context.Context, c Caller) (client.Logins, error) {
	if err := cmp.Or(c.MustBeProvider(), g.logs.FreshBook(ctx)); err != nil {
		return client.Logins{}, err
	}
	return g.localLogins()
}

// SetLogins replaces those settings, and returns them with their defaults filled in.
// Sending back the unconfirmed ones, just as they were read, confirms them.
func (g *Gate) SetLogins(ctx context.Context, c Caller, want client.Logins) (client.Logins, error) {
	err, confirms := c.MustBeProvider(), want.Unconfirmed
	want.Unconfirmed = false
	if confirms && err == nil {
		if err = g.confirmLogins(ctx, want); !errors.Is(err, errOtherLogins) {
			return want, err
		}
		err = nil
	}
	if off := want.Issuer+want.Audience+want.KeysURL+want.OperatorClaim+want.RolesClaim == "" && len(want.Roles) == 0; err == nil && !off {
		err = g.completeLogins(ctx, &want)
	}
	if err == nil {
		err = g.saveLogins(ctx, want)
	}
	return want, err
}

var errOtherLogins = errors.New("the book has other settings for logins")

// confirmLogins sets nothing, so it needs neither the pool nor the issuer.
func (g *Gate) confirmLogins(ctx context.Context, want client.Logins) error {
	if err := g.logs.FreshBook(ctx); err != nil {
		return err
	}
	value, _ := json.Marshal(want) // It holds only strings, numbers and flags.
	return g.logs.RetryBook(ctx, func() (book.Txn, error) {
		record, _, err := g.book.Get(loginsKey)
		if err != nil {
			return book.Txn{}, fail.Unavailable(fail.TheBook, err)
		} else if held, _ := edited(record, func(l *client.Logins) { l.Unconfirmed = false }); !bytes.Equal(held, value) {
			return book.Txn{}, errOtherLogins
		}
		return book.Txn{Conditions: []book.Condition{book.Equals(loginsKey, record)}, Puts: []book.Put{{Key: loginsKey, Value: value}}}, nil
	})
}

func (g *Gate) completeLogins(ctx context.Context, l *client.Logins) error {
	switch err := issuers.CheckURL(l.Issuer); {
	case err != nil:
		return fail.Invalid("issuer", "%v", err)
	case l.Audience == "":
		return fail.Invalid("audience", "is missing; without it, a token that was meant for another service would be taken")
	case len(l.Roles) > maxRoles:
		return fail.Invalid("roles", "may be %d at most", maxRoles)
	}
	if err := g.logs.Fresh(ctx); err != nil {
		return err
	}
	for i, role := range l.Roles {
		field := fmt.Sprintf("roles[%d].", i)
		if role.Name == "" {
			return fail.Invalid(field+"name", "is missing")
		}
		if err := g.checkRights(field, role.MaxPriority, role.Authority); err != nil {
			return err
		}
	}
	if l.KeysURL == "" {
		ctx, cancel := context.WithTimeout(ctx, discoveryWait)
		defer cancel()
		admission.Of(ctx).Rest()
		found, err := issuers.Discover(ctx, l.Issuer)
		if err != nil {
			return fail.Invalid("issuer", "%v", err)
		}
		l.KeysURL = found.KeysURL
	}
	if err := issuers.CheckURL(l.KeysURL); err != nil {
		return fail.Invalid("keys_url", "%v", err)
	}
	l.OperatorClaim, l.RolesClaim = cmp.Or(l.OperatorClaim, "sub"), cmp.Or(l.RolesClaim, "roles")
	return nil
}

// login verifies a token by the local book's settings, which may be stale.
func (g *Gate) login(token string) (Caller, error) {
	l, err := g.localLogins()
	switch {
	case err != nil:
		return Caller{}, err
	case l.Issuer == "":
		return Caller{}, badLogin("this provider takes no logins")
	case l.Unconfirmed:
		return Caller{}, badLogin("the provider has recovered from a loss of its records, and has yet to confirm the settings for logins")
	}
	claims := jwt.MapClaims{}
	by := issuers.Issuer{Name: l.Issuer, KeysURL: l.KeysURL, Audiences: []string{l.Audience}, IDTokens: l.IDTokens}
	latest := g.expiryTime()
	until, err := g.loginKeys.Verify(token, by, claims, time.UnixMicro(latest))
	switch {
	case errors.Is(err, issuers.ErrNoKeys):
		return Caller{}, fail.New(http.StatusServiceUnavailable, "no_issuer", "the login cannot be judged yet: %v", issuers.ErrNoKeys)
	case errors.Is(err, issuers.ErrIDToken):
		return Caller{}, badLogin("%v, unless the provider sets id_tokens for its logins", issuers.ErrIDToken)
	case errors.Is(err, jwt.ErrTokenExpired):
		return Caller{}, g.expired(latest, badLogin("%v", err))
	case err != nil:
		return Caller{}, badLogin("%v", err)
	}
	name, _ := claim(claims, l.OperatorClaim).(string)
	if !issuers.IsName(name) {
		return Caller{}, badLogin("its %s must be a text of valid Unicode", l.OperatorClaim)
	}
	name = operatorName(name)
	var role client.Role
	if len(l.Roles) > 0 {
		named := rolesOf(claims, l.RolesClaim)
		i := slices.IndexFunc(l.Roles, func(r client.Role) bool { return slices.Contains(named, r.Name) })
		if i < 0 {
			return Caller{}, fail.Forbidden("the login's %s names no role that this provider takes", l.RolesClaim)
		}
		role = l.Roles[i]
	}
	user, _ := claims["sub"].(string)
	return Caller{
		Operator: name, MaxPriority: role.MaxPriority, Authority: role.Authority, ReadOnly: role.ReadOnly, Custody: role.Custody, until: until.UnixMicro(),
		grant: &Grant{Issuer: l.Issuer, User: shortHash(cmp.Or(user, token)), Role: role.Name, Terms: termsOf(l, role.Name)},
	}, nil
}

func badLogin(format string, args ...any) *fail.Error {
	return fail.New(http.StatusUnauthorized, "unauthorized", "the login is no good: "+format, args...)
}

// claim finds a claim by its name, or else by a path of names with dots between them.
func claim(claims map[string]any, path string) any {
	value, found := claims[path]
	if outer, rest, nested := strings.Cut(path, "."); !found && nested {
		inner, _ := claims[outer].(map[string]any)
		return claim(inner, rest)
	}
	return value
}

// rolesOf returns the roles that a claim lists. Some issuers write a lone role as a text, and a "trainee medic"
// is no "medic". So only a scope is split, and only at the spaces that OAuth puts between its names.
func rolesOf(claims map[string]any, path string) (roles []string) {
	switch named := claim(claims, path).(type) {
	case string:
		if path == "scope" || path == "scp" {
			return strings.Split(named, " ")
		}
		return []string{named}
	case []any:
		for _, item := range named {
			if role, isText := item.(string); isText {
				roles = append(roles, role)
			}
		}
	}
	return roles
}

// operatorName writes each byte that a name may not have as "~" and its hex. It does
// the same to "~" itself, so two logins never share a name, and to a leading dot.
// A name that is too long ends in "~~", which no other has, and the SHA-256 of the whole claim.
func operatorName(claimed string) string {
	var name []byte
	for i, b := range []byte(claimed) {
		if isUnsafe(rune(b)) || b == '~' || b == '.' && i == 0 {
			name = fmt.Appendf(name, "~%02X", b)
		} else {
			name = append(name, b)
		}
	}
	if len(name) > MaxNameBytes {
		digest := fmt.Sprintf("~~%x", sha256.Sum256([]byte(claimed)))
		return string(name[:MaxNameBytes-len(digest)]) + digest
	}
	return string(name)
}
