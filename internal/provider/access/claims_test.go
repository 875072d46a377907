package access_test

import (
	"encoding/json"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/attempts"
)

// loginsBy returns a function that signs in with some claims, under the given settings.
func loginsBy(t *testing.T, settings client.Logins) func(jwt.MapClaims) (access.Caller, error) {
	n, _, issuer, _ := twoNodesAndALogin(t)
	ctx := attempts.AsDuty(t.Context())
	settings.Issuer, settings.Audience = issuer.Issuer(), "airpact"
	require.NoError(t, errorOf(n.SetLogins(ctx, admin, settings)))
	return func(more jwt.MapClaims) (access.Caller, error) {
		claims := jwt.MapClaims{"iss": issuer.Issuer(), "aud": "airpact", "sub": "ann", "exp": time.Now().Add(time.Hour).Unix()}
		maps.Copy(claims, more)
		token, err := issuer.Keypair.SignJWT(claims)
		require.NoError(t, err)
		return n.Authenticate(ctx, token)
	}
}

func TestOnlyAScopeIsSplitIntoRoles(t *testing.T) {
	roles := []client.Role{{Name: "medic", MaxPriority: 100}, {Name: "trainee medic", ReadOnly: true}}
	byRole := loginsBy(t, client.Logins{RolesClaim: "role", Roles: roles})
	for _, role := range []any{"trainee medic", []any{7, "trainee medic"}} {
		caller, err := byRole(jwt.MapClaims{"role": role})
		require.NoError(t, err)
		require.True(t, caller.ReadOnly)
	}
	require.ErrorContains(t, errorOf(byRole(jwt.MapClaims{"role": "former medic"})), "names no role")

	byScope := loginsBy(t, client.Logins{RolesClaim: "scope", Roles: roles})
	require.NoError(t, errorOf(byScope(jwt.MapClaims{"scope": "openid medic"})))
	require.ErrorContains(t, errorOf(byScope(jwt.MapClaims{"scope": "former\u00a0medic"})), "names no role")
}

func TestEverySubjectIsAnOperatorOfItsOwn(t *testing.T) {
	login, seen := loginsBy(t, client.Logins{}), map[string]bool{}
	operatorOf := func(sub string) string {
		caller, err := login(jwt.MapClaims{"sub": sub})
		require.NoError(t, err)
		require.NoError(t, access.CheckName("", caller.Operator))
		require.False(t, seen[caller.Operator])
		seen[caller.Operator] = true
		return caller.Operator
	}
	require.ErrorContains(t, errorOf(login(jwt.MapClaims{"sub": json.RawMessage(`"ann\ud800"`)})), "valid Unicode")
	longest := strings.Repeat("a", access.MaxNameBytes)
	require.Equal(t, longest, operatorOf(longest))
	for _, sub := range []string{longest + "b", longest + "c", strings.Repeat("я", 24)} {
		operatorOf(operatorOf(sub))
	}
}
