package api

import (
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/versions"
	"github.com/airpact/airpact/internal/provider"
)

func TestALoginsStreamIsCheckedAsItsTokenRunsOut(t *testing.T) {
	t.Parallel()
	s := newStay(t, versions.Newest)
	expires := time.Now().Add(50 * time.Second).Truncate(time.Second)
	token, err := s.issuer.Keypair.SignJWT(jwt.MapClaims{"iss": s.issuer.Issuer(), "aud": "airpact", "org": "acme", "roles": "pilot", "exp": expires.Unix()})
	require.NoError(t, err)
	caller, err := s.Authenticate(t.Context(), token)
	require.NoError(t, err)
	l := &lease{call: &Call{server: &Server{provider: s.Provider}}}
	left := time.Until(expires.Add(5 * time.Second))
	require.LessOrEqual(t, l.nextCheck(caller, time.Hour), left+time.Second)
	require.Equal(t, time.Hour, l.nextCheck(provider.Caller{}, time.Hour))
}
