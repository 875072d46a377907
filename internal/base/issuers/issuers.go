// Package issuers verifies signed tokens by the keys that their issuers publish, so that
// an issuer can change its keys and tell nobody. It knows nothing of what the tokens are for.
package issuers

import (
	"cmp"
	"crypto"
	"errors"
	"fmt"
	"net"
	"net/url"
	"runtime"
	"slices"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

const (
	maxTokenBytes = 8 << 10
	// Leeway allows for the difference between an issuer's clock and the node's.
	Leeway       = 5 * time.Second
	leastKeyBits = 2048
	// recheck is how long a verified token is taken without another look at its key.
	recheck = time.Minute
)

// publicKeyMethods leaves out those of a shared secret, which a published key must never serve as.
var publicKeyMethods = []string{"RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512", "EdDSA"}

// Issuer is one whose tokens are taken.
type Issuer struct {
	// Name is the "iss" of its tokens.
	Name string
	// KeysURL is where it publishes its keys. Without one, Key is its only key.
	KeysURL string
	Key     crypto.PublicKey
	// Audiences has at least one name, and a token's "aud" must include one of them.
	Audiences []string
	// IDTokens takes its ID tokens, as well as its access tokens.
	IDTokens bool
}

// checking holds an item for each token that is being checked. Anyone can send one, and its operator
// is not yet known, so all the checks together get only a quarter of the processors.
var checking = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/4))

// Verify checks a token and fills in its claims. The caller may remember the outcome until the time that it returns.
// It waits for its turn, and for keysWait at most if no key that is known yet has signed the token.
func (k *Keys) Verify(text string, by Issuer, claims jwt.Claims, now time.Time) (until time.Time, err error) {
	if len(text) > maxTokenBytes {
		return until, fmt.Errorf("it is over %d bytes", maxTokenBytes)
	}
	checking <- struct{}{}
	defer func() { <-checking }()
	_, err = jwt.ParseWithClaims(text, claims, func(t *jwt.Token) (any, error) { return k.keyFor(by, t) },
		jwt.WithValidMethods(publicKeyMethods), jwt.WithExpirationRequired(), jwt.WithLeeway(Leeway), jwt.WithTimeFunc(func() time.Time { return now }))
	if err != nil {
		return until, err
	}
	audiences, _ := claims.GetAudience()
	if !slices.ContainsFunc(audiences, func(name string) bool { return slices.Contains(by.Audiences, name) }) {
		return until, fmt.Errorf("its aud must include one of %q", by.Audiences)
	}
	expires, _ := claims.GetExpirationTime() // The parser has required it.
	return now.Add(min(expires.Sub(now), recheck)), nil
}

// keyFor returns the key to verify a token with.
func (k *Keys) keyFor(by Issuer, t *jwt.Token) (key jwt.VerificationKey, err error) {
	if name, _ := t.Claims.GetIssuer(); name != by.Name {
		return nil, fmt.Errorf("its iss must be %q", by.Name)
	}
	all := jwt.MapClaims{}
	_, _, _ = jwt.NewParser().ParseUnverified(t.Raw, all) // It has just been parsed into the caller's claims.
	if err := cmp.Or(checkKind(t.Header, all, by.IDTokens), checkDates(all)); err != nil {
		return nil, err
	}
	key = by.Key
	if by.KeysURL != "" {
		if key, err = k.follow(by.KeysURL).signer(t); err != nil {
			return nil, err
		}
	}
	if err := checkStrength(key); err != nil {
		return nil, fmt.Errorf("its issuer's key %w", err)
	}
	return key, nil
}

// CheckURL refuses a URL that would carry tokens or keys in the clear.
func CheckURL(text string) error {
	u, err := url.Parse(text)
	if err != nil || u.Hostname() == "" || u.User != nil {
		return errors.New("must be a URL with a host, and no user or password")
	}
	if u.Scheme != "https" && u.Hostname() != "localhost" && !net.ParseIP(u.Hostname()).IsLoopback() {
		return errors.New("must be https, unless it is on loopback")
	}
	return nil
}
