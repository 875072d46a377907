// Package token makes and checks the access tokens of the ASTM F3548 API.
package token

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/golang-jwt/jwt/v5"
)

// The scopes.
const (
	StrategicCoordination = "utm.strategic_coordination"
	ConstraintManagement  = "utm.constraint_management"
	ConstraintProcessing  = "utm.constraint_processing"
	ConformanceMonitoring = "utm.conformance_monitoring_sa"
	Arbitration           = "utm.availability_arbitration"
	ReadVersions          = "interuss.versioning.read_system_versions"
	ReadPool              = "interuss.pool_status.read"
)

// KeyFile is the key in a node's folder with which it signs its notifications' tokens.
const KeyFile = "issuer.key"

// MaxLife is how far ahead a token may expire.
const MaxLife = time.Hour

const keyBits = 2048

type claims struct {
	jwt.RegisteredClaims
	Scope string `json:"scope"`
}

// UnmarshalJSON matches names exactly. Package encoding/json would take a claim "Sub", which a user may be free to set, for "sub".
func (c *claims) UnmarshalJSON(text []byte) error {
	type fields claims
	return json.Unmarshal(text, (*fields)(c), jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true))
}

// NewKey returns a new key, as PEM.
func NewKey() (private []byte, public string, err error) {
	key, err := rsa.GenerateKey(rand.Reader, keyBits)
	if err != nil {
		return nil, "", err
	}
	der, err := x509.MarshalPKIXPublicKey(key.Public())
	private = pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})
	return private, string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: der})), err
}

// Signer mints tokens.
type Signer struct {
	// Issuer is their "iss" claim.
	Issuer string
	Key    *rsa.PrivateKey
}

// ReadSigner reads an RSA private key in PEM.
func ReadSigner(issuer, path string) (*Signer, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	key, err := jwt.ParseRSAPrivateKeyFromPEM(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &Signer{issuer, key}, nil
}

// Mint returns a token for a subject to use at the host audience. Scopes are separated by spaces.
func (s *Signer) Mint(subject, audience, scopes string, expires time.Time) (string, error) {
	return jwt.NewWithClaims(jwt.SigningMethodRS256, jwt.MapClaims{
		"iss": s.Issuer, "sub": subject, "aud": audience, "scope": scopes, "exp": expires.Unix(), "jti": rand.Text(),
	}).SignedString(s.Key)
}
