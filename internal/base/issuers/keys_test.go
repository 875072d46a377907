package issuers

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
)

type members = map[string]any

var testKeys = sync.OnceValues(func() (old, fresh *rsa.PrivateKey) {
	old, _ = rsa.GenerateKey(rand.Reader, leastKeyBits)
	fresh, _ = rsa.GenerateKey(rand.Reader, leastKeyBits)
	return old, fresh
})

func jwk(key *rsa.PrivateKey, more members) members {
	k := members{"kty": "RSA", "n": base64.RawURLEncoding.EncodeToString(key.N.Bytes()), "e": "AQAB"}
	maps.Copy(k, more)
	return k
}

// testIssuer stands in for the network, so that a test can run on simulated time.
type testIssuer struct {
	*testing.T
	keys *Keys

	mu        sync.Mutex
	published []any
	failures  int
}

func withIssuer(t *testing.T, test func(*testIssuer)) {
	synctest.Test(t, func(t *testing.T) {
		i := &testIssuer{T: t, keys: NewKeys(slog.New(slog.DiscardHandler), t.TempDir()+"/keys")}
		web.Transport = i
		test(i)
		i.keys.Close()
		time.Sleep(time.Second)
		synctest.Wait()
		web.Transport = nil
	})
}

func (i *testIssuer) RoundTrip(*http.Request) (*http.Response, error) {
	i.mu.Lock()
	defer i.mu.Unlock()
	w := httptest.NewRecorder()
	if i.failures > 0 {
		i.failures--
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	err := json.NewEncoder(w).Encode(members{"keys": i.published})
	return w.Result(), err
}

// publish takes effect once the node has made the readings that it was asked for.
func (i *testIssuer) publish(failures int, keys ...any) {
	time.Sleep(2 * time.Second)
	i.mu.Lock()
	defer i.mu.Unlock()
	i.published, i.failures = keys, failures
}

func (i *testIssuer) verify(key *rsa.PrivateKey, header members) error {
	token := jwt.NewWithClaims(jwt.SigningMethodRS256, jwt.MapClaims{"iss": "auth", "aud": "pool", "exp": time.Now().Add(time.Hour).Unix()})
	maps.Copy(token.Header, header)
	text, err := token.SignedString(key)
	require.NoError(i, err)
	_, err = i.keys.Verify(text, Issuer{Name: "auth", KeysURL: "https://auth.example/keys", Audiences: []string{"pool"}}, jwt.MapClaims{}, time.Now())
	return err
}

func (i *testIssuer) requireRefused(key *rsa.PrivateKey, header members) {
	err := i.verify(key, header)
	require.Error(i, err)
	require.NotErrorIs(i, err, ErrNoKeys)
}

func TestAnOddKeySpoilsNoOther(t *testing.T) {
	old, fresh := testKeys()
	first, second := members{"kid": "first"}, members{"kid": "second"}
	for _, set := range [][]any{
		{jwk(fresh, members{"kid": "second", "x5t": "5F3A", "x5c": []string{"not a certificate"}, "key_ops": "verify"})},
		{jwk(old, members{"kid": "other", "use": "jwt-svid"}), jwk(fresh, second)},
		{members{"kty": "RSA", "n": 7}, members{"kty": "AKP"}, members{"kty": "oct", "k": "AAAA"}, nil, jwk(fresh, second)},
		{jwk(old, members{"kid": "first", "use": "enc"}), jwk(fresh, second)},
		{jwk(old, members{"kid": "first", "key_ops": []string{"encrypt"}}), jwk(fresh, members{"kid": "second", "key_ops": []string{"verify"}})},
	} {
		withIssuer(t, func(i *testIssuer) {
			i.publish(0, jwk(old, first))
			require.NoError(i, i.verify(old, first))
			i.publish(0, set...)
			require.NoError(i, i.verify(fresh, second))
			i.requireRefused(old, first)
		})
	}
}

func TestANewKeyWorksAtOnceWhateverItsID(t *testing.T) {
	old, fresh := testKeys()
	for _, named := range []members{nil, {"kid": "signing"}} {
		withIssuer(t, func(i *testIssuer) {
			i.publish(0, jwk(old, named))
			require.NoError(i, i.verify(old, named))
			i.requireRefused(fresh, named)
			i.publish(0, jwk(fresh, named))
			require.NoError(i, i.verify(fresh, named))
			i.requireRefused(old, named)
		})
	}
}

func TestTwoKeysMayShareAnID(t *testing.T) {
	old, fresh := testKeys()
	withIssuer(t, func(i *testIssuer) {
		named := members{"kid": "signing"}
		i.publish(0, jwk(old, named), jwk(fresh, named))
		require.NoError(i, i.verify(old, named))
		require.NoError(i, i.verify(fresh, named))
	})
}

func TestAWithdrawnKeyStopsInTimeAfterFailedReads(t *testing.T) {
	old, fresh := testKeys()
	withIssuer(t, func(i *testIssuer) {
		i.publish(0, jwk(old, nil), jwk(fresh, nil))
		require.NoError(i, i.verify(old, nil))
		i.publish(10, jwk(fresh, nil))
		time.Sleep(6*time.Minute - recheck)
		i.requireRefused(old, nil)
	})
}

func TestASilentIssuersLastKeysStand(t *testing.T) {
	old, fresh := testKeys()
	withIssuer(t, func(i *testIssuer) {
		i.publish(0, jwk(old, nil))
		require.NoError(i, i.verify(old, nil))
		i.publish(1000)
		require.ErrorIs(i, i.verify(fresh, nil), ErrNoKeys)
		i.publish(0, jwk(fresh, nil))
		require.NoError(i, i.verify(fresh, nil))
		i.publish(1000)
		time.Sleep(10 * time.Minute)
		require.NoError(i, i.verify(fresh, nil))
		i.requireRefused(old, nil)
	})
}

func TestKeysOutlastARestartWhileTheirIssuerIsDown(t *testing.T) {
	old, fresh := testKeys()
	withIssuer(t, func(i *testIssuer) {
		restartAfter := func(down time.Duration, failures int, keys ...any) {
			time.Sleep(time.Second)
			i.keys.Close()
			time.Sleep(down)
			i.publish(failures, keys...)
			i.keys = NewKeys(i.keys.logger, i.keys.stem)
		}
		i.publish(0, jwk(old, nil))
		require.NoError(i, i.verify(old, nil))
		restartAfter(time.Hour, 1<<30)
		require.NoError(i, i.verify(old, nil))

		restartAfter(0, 0, jwk(fresh, nil))
		i.requireRefused(old, nil)
		restartAfter(keepKeys-time.Minute, 1<<30)
		require.Error(i, i.verify(old, nil))
		require.NoError(i, i.verify(fresh, nil))
		restartAfter(time.Minute, 1<<30)
		require.ErrorIs(i, i.verify(fresh, nil), ErrNoKeys)
	})
}
