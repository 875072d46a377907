package token

import (
	"crypto"
	"errors"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/airpact/airpact/internal/base/issuers"
	"github.com/airpact/airpact/internal/rules/charter"
)

// cached is how many verified tokens are remembered.
const cached = 4096

// Caller is the bearer of a good token.
type Caller struct {
	// Provider is the member whose issuer vouches for Subject.
	Provider, Subject string
	// Priority is the one that the charter binds to Subject, or nil.
	Priority *uint32
	scopes   []string
	// recheck is when the token must be verified again.
	recheck time.Time
}

// May reports whether the caller has any of the scopes.
func (c *Caller) May(scopes ...string) bool {
	return slices.ContainsFunc(scopes, func(scope string) bool { return slices.Contains(c.scopes, scope) })
}

// Verifier checks tokens at one provider's node, under one version of the charter.
type Verifier struct {
	// Charter is that version.
	Charter   *charter.Charter
	keys      []crypto.PublicKey // beside its issuers; nil for one that has no usable key in the charter
	published *issuers.Keys
	hosts     []string // of the provider's nodes
	good      *lru.Cache[string, *Caller]
}

// NewVerifier returns a verifier for a node of the provider.
func NewVerifier(c *charter.Charter, provider string, published *issuers.Keys) *Verifier {
	v := &Verifier{Charter: c, published: published}
	v.good, _ = lru.New[string, *Caller](cached) // Only a size below 1 is an error.
	for _, issuer := range c.Standard.Issuers {
		key, _ := issuers.ParseKey(issuer.PublicKeyPEM)
		v.keys = append(v.keys, key)
	}
	if p := c.Provider(provider); p != nil {
		for _, n := range p.Nodes {
			if u, err := url.Parse(n.URL); err == nil {
				v.hosts = append(v.hosts, u.Hostname())
				if addr, err := netip.ParseAddr(u.Hostname()); err == nil && addr.IsLoopback() {
					v.hosts = append(v.hosts, "localhost")
				}
			}
		}
	}
	return v
}

// Verify returns a token's bearer, or says what is wrong with it.
func (v *Verifier) Verify(text string, now time.Time) (*Caller, error) {
	if caller, ok := v.good.Get(text); ok && now.Before(caller.recheck) {
		return caller, nil
	}
	var said claims
	if _, _, err := jwt.NewParser().ParseUnverified(text, &said); err != nil {
		return nil, err
	}
	err := errors.New("the charter names no such issuer for its subject")
	for i, issuer := range v.Charter.Standard.Issuers {
		if issuer.Name != said.Issuer || !v.vouches(issuer, said.Subject) {
			continue
		}
		var caller *Caller
		caller, err = v.check(text, i, now)
		if err == nil {
			v.good.Add(strings.Clone(text), caller)
			return caller, nil
		}
	}
	return nil, err
}

// vouches lets an issuer with no list of subjects speak for any that no rival lists.
func (v *Verifier) vouches(issuer charter.Issuer, subject string) bool {
	if len(issuer.Subjects) > 0 {
		return slices.Contains(issuer.Subjects, subject)
	}
	return !slices.ContainsFunc(v.Charter.Standard.Issuers, func(other charter.Issuer) bool {
		return other.Provider != issuer.Provider && slices.Contains(other.Subjects, subject)
	})
}

func (v *Verifier) check(text string, i int, now time.Time) (*Caller, error) {
	issuer := v.Charter.Standard.Issuers[i]
	var c claims
	recheck, err := v.published.Verify(text, issuers.Issuer{
		Name: issuer.Name, KeysURL: issuer.KeysURL, Key: v.keys[i],
		Audiences: slices.Concat(v.hosts, issuer.Audiences),
	}, &c, now)
	if err != nil {
		return nil, err
	} else if c.ExpiresAt.Sub(now) > MaxLife+issuers.Leeway {
		return nil, errors.New("it must expire within an hour")
	}
	caller := &Caller{Provider: issuer.Provider, Subject: c.Subject, scopes: strings.Fields(c.Scope), recheck: recheck}
	if priority, bound := issuer.Priorities[c.Subject]; bound {
		caller.Priority = new(uint32(priority))
	}
	return caller, nil
}
