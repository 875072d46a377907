package issuers

import (
	"crypto/rsa"
	"log/slog"
	"math/big"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// slowMethod is an algorithm whose checks take a while, and fail. It notes whether too many run at once.
type slowMethod struct {
	inProgress atomic.Int64
	tooMany    atomic.Bool
}

func (*slowMethod) Alg() string                      { return "SLOW" }
func (*slowMethod) Sign(string, any) ([]byte, error) { return []byte("forged"), nil }

func (m *slowMethod) Verify(string, []byte, any) error {
	if m.inProgress.Add(1) > int64(cap(checking)) {
		m.tooMany.Store(true)
	}
	defer m.inProgress.Add(-1)
	time.Sleep(time.Millisecond)
	return jwt.ErrSignatureInvalid
}

func TestOnlyAFewForgedTokensAreCheckedAtOnce(t *testing.T) {
	method := new(slowMethod)
	jwt.RegisterSigningMethod(method.Alg(), func() jwt.SigningMethod { return method })
	forged, err := jwt.NewWithClaims(method, jwt.MapClaims{"iss": "issuer"}).SignedString(nil)
	require.NoError(t, err)
	by := Issuer{Name: "issuer", Key: &rsa.PublicKey{N: new(big.Int).Lsh(big.NewInt(1), leastKeyBits)}}
	defer func(usual []string) { publicKeyMethods = usual }(publicKeyMethods)
	publicKeyMethods = []string{method.Alg()}
	keys := NewKeys(slog.New(slog.DiscardHandler), "")
	defer keys.Close()
	var flood sync.WaitGroup
	for range 20 * cap(checking) {
		flood.Go(func() {
			_, err := keys.Verify(forged, by, jwt.MapClaims{}, time.Now())
			assert.ErrorIs(t, err, jwt.ErrTokenSignatureInvalid)
		})
	}
	flood.Wait()
	require.False(t, method.tooMany.Load())
}
