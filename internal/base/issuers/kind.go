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

// kindClaims are where issuers name a token's kind: Keycloak, Cognito, Casdoor, ForgeRock and common libraries.
var kindClaims = []string{"typ", "token_use", "tokenType", "tokenName", "token_type", "type"}

// checkKind refuses a token that shows itself to be no bearer's access token. Few issuers use RFC 9068's
// type "at+jwt", so a token that says nothing of its kind is taken.
//
// A refresh token may say both "refresh_token" and "Bearer". So any mark of another kind outweighs all marks of an access token.
func checkKind(header map[string]any, claims jwt.MapClaims, takesIDTokens bool) error {
	has := func(claim string) bool { return claims[claim] != nil }
	says := func(in []string, kinds ...string) bool {
		return slices.ContainsFunc(in, func(claim string) bool { return slices.Contains(kinds, kindNamed(claims[claim])) })
	}
	typ, _ := header["typ"].(string)
	typ = strings.TrimPrefix(strings.ToLower(typ), "application/")
	if _, critical := header["crit"]; critical {
		return errors.New("its crit names extensions, and none is understood here") // RFC 7515, 4.1.11
	}
	isID := false
	switch {
	case !slices.Contains([]string{"", "jwt", "jose", "jws", "at+jwt", "id+jwt", "id_token+jwt"}, typ):
		return errors.New("its typ is not that of an access token")
	case has("events"), says(kindClaims, "refresh", "offline", "logout"):
		return errors.New("its claims are not those of an access token")
	case has("cnf"): // Its issuer counts on a stolen copy being useless, as with DPoP or a client certificate.
		return errors.New("its cnf binds it to a key, and only bearer tokens are taken here")
	case typ == "id+jwt", typ == "id_token+jwt", says(kindClaims, "id"):
		isID = true
	case typ == "at+jwt", says([]string{"typ", "token_use"}, "bearer", "access"): // These may have a nonce too.
	default:
		isID = slices.ContainsFunc([]string{"at_hash", "c_hash", "s_hash", "nonce"}, has)
	}
	if isID && !takesIDTokens {
		return ErrIDToken
	}
	return nil
}

// kindNamed gives "refresh" for "Refresh", "refresh-token", "refresh_token" and "RefreshToken".
func kindNamed(claim any) string {
	text, _ := claim.(string)
	return strings.TrimRight(strings.TrimSuffix(strings.ToLower(text), "token"), "-_ ")
}
