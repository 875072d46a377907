package issuers

// This file reads an issuer's one fixed key. No error repeats any of the text, which may be a private key.

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"strings"
)

// oidRSAPSS marks an RSA key that is meant for PSS alone (RFC 4055). Package x509 does not read such keys.
var oidRSAPSS = asn1.ObjectIdentifier{1, 2, 840, 113549, 1, 1, 10}

var errNoKey = errors.New(`must be one public key in PEM, from "-----BEGIN PUBLIC KEY-----" to its end, and nothing else`)

// CheckKey refuses text that is not just a usable public key, or a certificate of one.
func CheckKey(text string) error {
	if strings.Contains(text, "PRIVATE KEY") {
		return errors.New("is a private key, which must stay with its issuer: give its public half, from 'openssl pkey -pubout'")
	}
	block, rest := pem.Decode([]byte(text))
	switch {
	case block == nil, len(block.Headers) > 0, strings.TrimSpace(string(rest)) != "":
		return errNoKey
	case strings.Count(text, "-----BEGIN") > 1, !strings.HasPrefix(strings.TrimSpace(text), "-----BEGIN"): // Decode skips what it cannot read.
		return errNoKey
	}
	key, err := ParseKey(text)
	if err != nil {
		return err
	}
	return checkStrength(key)
}

// ParseKey returns the public key in the first block of some PEM.
func ParseKey(text string) (crypto.PublicKey, error) {
	block, _ := pem.Decode([]byte(text))
	if block == nil {
		return nil, errNoKey
	}
	der := block.Bytes
	if certificate, err := x509.ParseCertificate(der); err == nil {
		der = certificate.RawSubjectPublicKeyInfo
	}
	if key, err := x509.ParsePKIXPublicKey(der); err == nil {
		return key, nil
	}
	var info struct {
		Algorithm pkix.AlgorithmIdentifier
		Key       asn1.BitString
	}
	if _, err := asn1.Unmarshal(der, &info); err == nil && info.Algorithm.Algorithm.Equal(oidRSAPSS) {
		der = info.Key.Bytes
	}
	if key, err := x509.ParsePKCS1PublicKey(der); err == nil {
		return key, nil
	}
	return nil, errNoKey
}

// checkStrength refuses a key that is weak, or that none of publicKeyMethods can use.
func checkStrength(key any) error {
	switch key := key.(type) {
	case *rsa.PublicKey:
		if key.N.BitLen() >= leastKeyBits {
			return nil
		}
	case *ecdsa.PublicKey:
		if key.Params().BitSize >= 256 {
			return nil
		}
	case ed25519.PublicKey:
		return nil
	}
	return fmt.Errorf("must be RSA of %d bits or more, ECDSA on P-256, P-384 or P-521, or Ed25519", leastKeyBits)
}
