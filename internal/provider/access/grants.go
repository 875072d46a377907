package access

// This file lets what a caller has left behind, such as a webhook, last only as long as its credential.

import (
	"context"
	"crypto/sha256"
	"net/http"

	"github.com/airpact/airpact/internal/provider/fail"
)

// Grant names a credential without giving it away, so it may be stored. One field is set.
type Grant struct {
	// BuiltIn is the hash of a built-in credential, and Issued the id of an issued one.
	BuiltIn string `json:"built_in,omitempty"`
	Issued  string `json:"issued,omitempty"`
	// Issuer stands for a login. Its token lasts minutes, so the grant lasts while the provider takes that issuer's.
	Issuer string `json:"issuer,omitempty"`
}

// GrantOf returns the grant of a token that has been authenticated.
func (g *Gate) GrantOf(token string) (Grant, error) {
	if hash := hashText(sha256.Sum256([]byte(token))); g.isBuiltIn(hash) {
		return Grant{BuiltIn: hash}, nil
	}
	if isLogin(token) {
		logins, err := g.localLogins()
		if err == nil { // The issuer may have been replaced since the token was checked.
			_, err = g.localCaller(token)
		}
		return Grant{Issuer: logins.Issuer}, err
	}
	id, err := g.credentialID(token)
	return Grant{Issued: id}, err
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

// CheckGrant says why a grant is not in force according to the local book, or returns nil.
func (g *Gate) CheckGrant(grant Grant) error {
	switch {
	case grant.Issued != "":
		caller, err := g.holder(grant.Issued)
		if caller.until != 0 && g.expiryTime() >= caller.until {
			return fail.New(http.StatusUnauthorized, "unauthorized", "the credential has expired")
		}
		return err
	case grant.Issuer != "":
		logins, err := g.localLogins()
		if err == nil && (logins.Issuer != grant.Issuer || logins.Unconfirmed) {
			return badLogin("this provider does not now take its issuer's")
		}
		return err
	case !g.isBuiltIn(grant.BuiltIn):
		return unauthorized()
	}
	return nil
}
