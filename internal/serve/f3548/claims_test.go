package f3548

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
)

func TestNoTokenNamesAnothersManager(t *testing.T) {
	r := newRig(t)
	bearerOf := func(pairs ...any) client {
		claims := with(object{"iss": "alpha", "aud": "pool.example", "scope": allScopes, "exp": time.Now().Add(time.Hour / 2).Unix()}, pairs...)
		text, err := jwt.NewWithClaims(jwt.SigningMethodRS256, jwt.MapClaims(claims)).SignedString(issuerKeys()["alpha"].Key)
		require.NoError(t, err)
		return client{r, "alpha", text}
	}
	require.Equal(t, "one", bearerOf("sub", "one", "ſub", "two").create(r.intent(spot{})).Get("manager").String())
	bearerOf("sub", json.RawMessage(`"one\ud800"`)).refused(401, r.intent(spot{eastM: 5000}))
}
