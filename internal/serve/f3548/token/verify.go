package token

import (
	"crypto/rsa"
	"errors"
	"fmt"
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

const (
	maxBytes = 8 << 10
	// cached is how many verified tokens are remembered.
	cached = 4096
	// leeway allows for the difference between an issuer's clock and the node's.
	leeway = 5 * time.Second
)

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
	keys      []*rsa.PublicKey // beside its issuers; nil for one that has none in the charter
	published *issuers.Keys
	hosts     []string // of the provider's nodes
	good      *lru.Cache[string, *Caller]
}

// NewVerifier returns a verifier for a node of the provider.
func NewVerifier(c *charter.Charter, provider string, published *issuers.Keys) *Verifier {
	v := &Verifier{Charter: c, published: published}
	v.good, _ = lru.New[string, *Caller](cached) // Only a size below 1 is an error.
	for _, issuer := range c.Standard.Issuers {
		key, _ := jwt.ParseRSAPublicKeyFromPEM([]byte(issuer.PublicKeyPEM))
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
	parser := jwt.NewParser(jwt.WithValidMethods([]string{jwt.SigningMethodRS256.Name}), jwt.WithExpirationRequired(),
		jwt.WithLeeway(leeway), jwt.WithTimeFunc(func() time.Time { return now }))
	if len(text) > maxBytes {
		return nil, fmt.Errorf("it is over %d bytes", maxBytes)
	} else if _, _, err := parser.ParseUnverified(text, &said); err != nil {
		return nil, err
	}
	err := errors.New("the charter names no such issuer for its subject")
	for i, issuer := range v.Charter.Standard.Issuers {
		if issuer.Name != said.Issuer || !v.vouches(issuer, said.Subject) {
			continue
		}
		var caller *Caller
		if caller, err = v.check(parser, text, i, now); err == nil {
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

func (v *Verifier) check(parser *jwt.Parser, text string, i int, now time.Time) (*Caller, error) {
	issuer := v.Charter.Standard.Issuers[i]
	var c claims
	if _, err := parser.ParseWithClaims(text, &c, func(t *jwt.Token) (any, error) { return v.keysFor(i, t) }); err != nil {
		return nil, err
	}
	switch ours := func(host string) bool {
		return slices.Contains(v.hosts, host) || slices.Contains(issuer.Audiences, host)
	}; {
	case c.ExpiresAt.Sub(now) > MaxLife+leeway:
		return nil, errors.New("it must expire within an hour")
	case !slices.ContainsFunc(c.Audience, ours):
		return nil, errors.New("its aud is neither a host of this provider's nodes nor one of its issuer's audiences in the charter")
	}
	caller := &Caller{Provider: issuer.Provider, Subject: c.Subject, scopes: strings.Fields(c.Scope), recheck: c.ExpiresAt.Time}
	if issuer.KeysURL != "" && caller.recheck.Sub(now) > issuers.Refresh { // Its key may be withdrawn.
		caller.recheck = now.Add(issuers.Refresh)
	}
	if priority, bound := issuer.Priorities[c.Subject]; bound {
		caller.Priority = new(uint32(priority))
	}
	return caller, nil
}

// keysFor returns the keys of issuer i that may have signed a token.
func (v *Verifier) keysFor(i int, t *jwt.Token) (set jwt.VerificationKeySet, err error) {
	set.Keys = []jwt.VerificationKey{v.keys[i]}
	if published := v.Charter.Standard.Issuers[i].KeysURL; published != "" {
		if set, err = v.published.Find(published, t); err != nil {
			return set, err
		}
	}
	set.Keys = slices.DeleteFunc(set.Keys, func(k jwt.VerificationKey) bool {
		key, _ := k.(*rsa.PublicKey)
		return key == nil || key.N.BitLen() < keyBits
	})
	if len(set.Keys) == 0 {
		return set, fmt.Errorf("its issuer has no RSA key of %d bits or more", keyBits)
	}
	return set, nil
}
