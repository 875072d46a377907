package access

// This file lets what a caller has left behind, such as a webhook or a request in progress, last only as long as its access.

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"github.com/airpact/airpact/internal/provider/fail"
)

// Grant names a credential without giving it away, so it may be stored. One of BuiltIn, Issued and Issuer is set.
type Grant struct {
	// BuiltIn is the hash of a built-in credential, and Issued the id of an issued one.
	BuiltIn string `json:"built_in,omitempty"`
	Issued  string `json:"issued,omitempty"`
	// Issuer stands for a login. Its token lasts minutes, so the grant lasts while the provider would take another like it.
	Issuer string `json:"issuer,omitempty"`
	// User is a hash of who logged in, Role the name of the role that gave the rights, if there
	// were roles, and Terms those of the settings then. A grant that was stored under pool version 4 has none.
	User  string `json:"user,omitempty"`
	Role  string `json:"role,omitempty"`
	Terms string `json:"terms,omitempty"`
}

// FromBackup is the grant of what a restore has brought back. It is never in force, since that may have been deleted since.
var FromBackup = Grant{BuiltIn: "restored"}

// GrantOf returns the grant to store for a token that has been authenticated.
func (g *Gate) GrantOf(c Caller, token string) (Grant, error) {
	grant, err := g.grantOf(c, token)
	if g.book.PoolVersion() < 5 {
		grant = grant.inVersion4()
	}
	return grant, err
}

func (g *Gate) grantOf(c Caller, token string) (_ Grant, err error) {
	if c.grant == nil {
		if c, err = g.localCaller(token); err != nil {
			return Grant{}, err
		}
	}
	return *c.grant, nil
}

func (g *Gate) isBuiltIn(hash string) bool {
	for _, held := range g.callers.Load().Credentials {
		if held == hash {
			return true
		}
	}
	return false
}

// FreshGrants returns once CheckGrant knows of every revocation that was answered before.
func (g *Gate) FreshGrants(ctx context.Context) error {
	err := g.freshAccess(ctx)
	if err == nil && !g.BookIsOpen() {
		return ErrBookClosed
	}
	return err
}

var errExpired = fail.New(http.StatusUnauthorized, "unauthorized", "the credential has expired")

// CheckGrant says why a grant to write is not in force according to the local book, or returns nil.
func (g *Gate) CheckGrant(grant Grant) error {
	switch {
	case grant == FromBackup:
		return fail.New(http.StatusUnauthorized, "unauthorized", "it came from a backup, and must be put again")
	case grant.Issued != "":
		caller, err := g.holder(grant.Issued)
		if caller.until != 0 && g.expiryTime() >= caller.until {
			return errExpired
		}
		return err
	case grant.Issuer != "":
		return g.checkLogin(grant)
	case grant.BuiltIn == "", !g.isBuiltIn(grant.BuiltIn):
		return unauthorized()
	}
	return nil
}

func (g *Gate) checkLogin(grant Grant) error {
	switch logins, err := g.localLogins(); {
	case err != nil:
		return err
	case logins.Issuer != grant.Issuer, logins.Unconfirmed:
		return badLogin("this provider does not now take its issuer's")
	case grant.Terms == "":
		return g.checkLoginOfVersion4()
	case termsOf(logins, grant.Role) != grant.Terms, !letsWrite(logins, grant.Role):
		return errLoginEnded
	}
	return nil
}

var errLoginEnded = badLogin("the provider has withdrawn its role, or changed the settings by which it was taken")

// IsRevoked reports whether the local book, after freshen, has ended the access of a caller that it let in.
// A credential that has only expired is not revoked.
func (g *Gate) IsRevoked(c Caller, token string, freshen func() error) (bool, error) {
	if err := freshen(); err != nil {
		return true, err
	} else if g.backups.Closed() { // A restore is replacing the passes, and counts on nobody reading the new ones.
		return true, nil
	}
	grant, err := g.grantOf(c, token)
	if now := g.remembered(g.callers.Load(), token); now != nil && *now.caller.grant == grant {
		return now.caller.ReadOnly, nil
	}
	err = cmp.Or(err, g.CheckGrant(grant))
	if err == nil || errors.Is(err, errExpired) {
		return false, nil
	} else if refusal, ok := errors.AsType[*fail.Error](err); ok && refusal.Status == http.StatusUnauthorized {
		return true, nil
	}
	return true, err
}
