package e2e

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/rules/charter"
)

func TestAnIssuersKeyIsCheckedBeforeAnyoneGetsIt(t *testing.T) {
	t.Parallel()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	der, _ := x509.MarshalPKCS8PrivateKey(key)
	private := string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}))
	der, _ = x509.MarshalPKIXPublicKey(key.Public())
	public := string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: der}))

	p := startPool(t, pool.Options{Nodes: 1, Regions: pool.Larkmoor()[:1], Edit: func(c *charter.Charter) {
		c.Standard.Issuers[0].PublicKeyPEM = "what an earlier release let in"
	}})
	home := p.Describe().Providers[0]
	dir, out := filepath.Join(p.Dir, home.ID), filepath.Join(t.TempDir(), "amendment.json")
	present, err := charter.Parse([]byte(airpact(t, "charter", "show", "--dir", dir, "--json")))
	require.NoError(t, err)
	edited := func(issuer charter.Issuer) (path string, a *charter.Amendment) {
		issuer.Provider, a = home.ID, present.Propose()
		a.Charter.Standard.Issuers = append(a.Charter.Standard.Issuers, issuer)
		text := a.Charter.Clone()
		text.Amendments--
		return savedAs(t, "edited.json", string(text.JSON())), a
	}
	for why, issuer := range map[string]charter.Issuer{
		"public_key_pem: is a private key": {Name: "auth", PublicKeyPEM: private},
		"public_key_pem: must be one":      {Name: "auth", PublicKeyPEM: "some words"},
		"has a private key":                {Name: "auth", PublicKeyPEM: public, Audiences: []string{private}},
	} {
		from, a := edited(issuer)
		text, _ := json.Marshal(a)
		byHand := savedAs(t, "by-hand.json", string(text))
		for _, args := range [][]string{{"propose", "--from", from, "--out", out}, {"show", byHand}, {"show", "--json", byHand}, {"sign", byHand}, {"apply", byHand}} {
			said, err := exec.CommandContext(patient(t), binary(t), append(append([]string{"charter"}, args...), "--dir", dir)...).CombinedOutput()
			require.Error(t, err, args)
			require.Contains(t, string(said), why, args)
			require.NotContains(t, string(said), private[28:90], args)
		}
		require.NoFileExists(t, out)
		owner := operator(t, home).WithToken(home.Credentials.Provider)
		err := owner.Do(patient(t), client.Request{Method: http.MethodPost, Path: "/v1/charter/amendments", Body: json.RawMessage(text)}, nil)
		require.ErrorContains(t, err, why)
	}

	from, _ := edited(charter.Issuer{Name: "auth", PublicKeyPEM: public})
	airpact(t, "charter", "propose", "--dir", dir, "--from", from, "--out", out)
	airpact(t, "charter", "sign", "--dir", dir, out)
	airpact(t, "charter", "apply", "--dir", dir, out)
	bearer, err := jwt.NewWithClaims(jwt.SigningMethodES256, jwt.MapClaims{
		"iss": "auth", "sub": "uss", "aud": "127.0.0.1", "scope": "utm.strategic_coordination", "exp": time.Now().Add(time.Hour / 2).Unix(),
	}).SignedString(key)
	require.NoError(t, err)
	require.NoError(t, operator(t, home).WithToken(bearer).Do(patient(t), client.Request{Method: http.MethodGet, Path: "/aux/v1/validate_oauth"}, nil))
}
