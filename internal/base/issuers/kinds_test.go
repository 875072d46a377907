package issuers

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"log/slog"
	"maps"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func asPEM(kind string, der []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}

func publicPEM(key crypto.Signer) string {
	return asPEM("PUBLIC KEY", must(x509.MarshalPKIXPublicKey(key.Public())))
}

func verifyBy(by Issuer, method jwt.SigningMethod, key crypto.Signer, header, more members) error {
	claims := jwt.MapClaims{"iss": "auth", "aud": "pool", "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(claims, more)
	token := jwt.NewWithClaims(method, claims)
	maps.Copy(token.Header, header)
	by.Name, by.Audiences = "auth", []string{"pool"}
	_, err := NewKeys(slog.New(slog.DiscardHandler), "").Verify(must(token.SignedString(key)), by, new(jwt.RegisteredClaims), time.Now())
	return err
}

func TestEveryKeyThatIsTakenVerifiesItsTokens(t *testing.T) {
	rsaKey, other := testKeys()
	_, edKey, _ := ed25519.GenerateKey(rand.Reader)
	p256, p521 := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), must(ecdsa.GenerateKey(elliptic.P521(), rand.Reader))
	bare := x509.MarshalPKCS1PublicKey(&rsaKey.PublicKey)
	forPSS := must(asn1.Marshal(struct {
		Algorithm pkix.AlgorithmIdentifier
		Key       asn1.BitString
	}{pkix.AlgorithmIdentifier{Algorithm: oidRSAPSS}, asn1.BitString{Bytes: bare, BitLength: 8 * len(bare)}}))
	certificate := must(x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), p256.Public(), p256))
	for _, c := range []struct {
		text   string
		method jwt.SigningMethod
		key    crypto.Signer
	}{
		{publicPEM(rsaKey), jwt.SigningMethodRS256, rsaKey}, {asPEM("RSA PUBLIC KEY", bare), jwt.SigningMethodRS512, rsaKey},
		{publicPEM(rsaKey), jwt.SigningMethodPS256, rsaKey}, {asPEM("PUBLIC KEY", forPSS), jwt.SigningMethodPS256, rsaKey},
		{publicPEM(p256), jwt.SigningMethodES256, p256}, {publicPEM(p521), jwt.SigningMethodES512, p521},
		{publicPEM(edKey), jwt.SigningMethodEdDSA, edKey}, {asPEM("CERTIFICATE", certificate), jwt.SigningMethodES256, p256},
	} {
		require.NoError(t, CheckKey(c.text))
		by := Issuer{Key: must(ParseKey(c.text))}
		require.NoError(t, verifyBy(by, c.method, c.key, nil, nil), c.method.Alg())
		require.Error(t, verifyBy(by, jwt.SigningMethodRS256, other, nil, nil))
	}
}

func TestOnlyAUsablePublicKeyIsTakenAndNoneIsRepeated(t *testing.T) {
	key, _ := testKeys()
	secret := must(x509.MarshalPKCS8PrivateKey(key))
	public, private := publicPEM(key), asPEM("PRIVATE KEY", secret)
	weak := must(rsa.GenerateKey(rand.Reader, 1024))
	for i, text := range []string{
		"some words that are no key at all", private, public + private, private + public, asPEM("PUBLIC KEY", secret),
		private[28:200] + "\n" + public, public + private[28:200], public + public, public[:100],
		publicPEM(weak), publicPEM(must(ecdsa.GenerateKey(elliptic.P224(), rand.Reader))),
	} {
		err := CheckKey(text)
		require.Error(t, err, i)
		require.NotContains(t, err.Error(), private[28:48])
	}
	require.Error(t, verifyBy(Issuer{Key: weak.Public()}, jwt.SigningMethodRS256, weak, nil, nil))
	require.Error(t, verifyBy(Issuer{}, jwt.SigningMethodRS256, key, nil, nil))
}

func TestOnlyAccessTokensAreTaken(t *testing.T) {
	_, key, _ := ed25519.GenerateKey(rand.Reader)
	verify := func(idTokens bool, token [2]members) error {
		return verifyBy(Issuer{Key: key.Public(), IDTokens: idTokens}, jwt.SigningMethodEdDSA, key, token[0], token[1])
	}
	for _, access := range [][2]members{
		{}, {{"typ": nil}}, {{"typ": "application/AT+JWT"}, {"nonce": "n"}}, {nil, {"typ": "Bearer", "nonce": "n"}}, {nil, {"token_use": "access"}},
	} {
		require.NoError(t, verify(false, access), access)
	}
	for _, id := range [][2]members{
		{{"typ": "id_token+jwt"}}, {nil, {"typ": "ID"}}, {nil, {"token_use": "id"}}, {nil, {"at_hash": "h"}}, {nil, {"c_hash": "h"}}, {nil, {"nonce": "n"}},
		{nil, {"s_hash": "h"}}, {nil, {"tokenName": "id_token", "tokenType": "JWTToken"}}, {nil, {"token_type": "id_token"}},
	} {
		require.ErrorIs(t, verify(false, id), ErrIDToken, id)
		require.NoError(t, verify(true, id), id)
	}
	for _, other := range [][2]members{
		{{"crit": []string{"exp"}}}, {{"typ": "at+jwt", "crit": []string{}}}, {{"typ": "logout+jwt"}}, {{"typ": "dpop+jwt"}},
		{nil, {"typ": "Refresh"}}, {nil, {"events": members{}}},
		{nil, {"tokenType": "refresh-token"}}, {nil, {"token_type": "refresh"}}, {nil, {"tokenName": "refresh_token", "typ": "Bearer"}},
		{{"typ": "at+jwt"}, {"type": "RefreshToken"}}, {{"typ": "at+jwt"}, {"cnf": members{"jkt": "thumb"}}}, {nil, {"nbf": 1e19}},
	} {
		require.Error(t, verify(true, other), other)
	}
}

func TestASilentIssuersKeysLapseAndComeBack(t *testing.T) {
	old, _ := testKeys()
	withIssuer(t, func(i *testIssuer) {
		i.publish(0, jwk(old, nil))
		require.NoError(i, i.verify(old, nil))
		i.publish(1 << 30)
		time.Sleep(keepKeys - time.Minute)
		require.NoError(i, i.verify(old, nil))
		time.Sleep(time.Minute)
		require.ErrorIs(i, i.verify(old, nil), ErrNoKeys)
		i.publish(0, jwk(old, nil))
		require.NoError(i, i.verify(old, nil))
	})
}
