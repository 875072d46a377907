package issuers

// An issuer signs several kinds of token with one key. An ID token tells a client who signed in, and is
// shown to browsers and written to logs. It must not pass for an access token, which grants something.

import (
	"errors"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"
)

// ErrIDToken is the refusal of an ID token, from an issuer whose ID tokens are not taken.
var ErrIDToken = errors.New("it is an ID token, and an access token is needed")

// checkKind refuses a token that shows itself to be no access token. Few issuers use RFC 9068's
// type "at+jwt", so a token that says nothing of its kind is taken.
func checkKind(header map[string]any, claims jwt.MapClaims, takesIDTokens bool) error {
	lower := func(value any) string { text, _ := value.(string); return strings.ToLower(text) }
	has := func(claim string) bool { return claims[claim] != nil }
	typ := strings.TrimPrefix(lower(header["typ"]), "application/")
	use := lower(claims["typ"]) + lower(claims["token_use"]) // Keycloak's and Cognito's words for it
	if _, critical := header["crit"]; critical {
		return errors.New("its crit names extensions, and none is understood here") // RFC 7515, 4.1.11
	}
	isID := false
	switch {
	case typ == "at+jwt":
	case typ == "id+jwt", typ == "id_token+jwt":
		isID = true
	case !slices.Contains([]string{"", "jwt", "jose", "jws"}, typ):
		return errors.New("its typ is not that of an access token")
	case use == "bearer", use == "access":
	case has("events"), slices.Contains([]string{"refresh", "offline", "logout"}, use):
		return errors.New("its claims are not those of an access token")
	default:
		isID = use == "id" || slices.ContainsFunc([]string{"at_hash", "c_hash", "nonce"}, has)
	}
	if isID && !takesIDTokens {
		return ErrIDToken
	}
	return nil
}
