package node

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"

	"github.com/airpact/airpact/internal/base/durable"
)

// NextSuffix marks a key file that waits for the charter to list it.
const NextSuffix = ".next"

var errUnlistedKey = errors.New("is not the key that the charter lists")

// NewKey saves a new private key, in PEM, and returns its public half.
func NewKey(path string) (ed25519.PublicKey, error) {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	return public, writeKey(path, key)
}

func writeKey(path string, key any) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}))
}

// ReadKey reads a key that NewKey saved.
func ReadKey(path string) (ed25519.PrivateKey, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(data); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); ok {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s is not an Ed25519 private key in PEM", path)
}

// NextKey begins to rotate the key at path, and returns its successor. It keeps
// one that an earlier try made, since that try may yet take effect.
func NextKey(path string) (ed25519.PublicKey, error) {
	key, err := ReadKey(path + NextSuffix)
	if errors.Is(err, os.ErrNotExist) {
		return NewKey(path + NextSuffix)
	} else if err != nil {
		return nil, err
	}
	return key.Public().(ed25519.PublicKey), nil
}

// ListedKey returns the key at path, which must be the one that the charter
// lists. If the charter lists its successor, it first completes the rotation.
func ListedKey(path string, listed ed25519.PublicKey) (ed25519.PrivateKey, error) {
	return listedKey(path, listed, false)
}

func listedKey(path string, listed ed25519.PublicKey, isReadOnly bool) (ed25519.PrivateKey, error) {
	next, nextErr := ReadKey(path + NextSuffix)
	if nextErr == nil && listed.Equal(next.Public()) {
		if isReadOnly {
			return next, nil
		}
		return next, durable.Rename(path+NextSuffix, path)
	}
	key, err := ReadKey(path)
	switch {
	case err != nil || listed.Equal(key.Public()):
		return key, err
	case nextErr != nil && !errors.Is(nextErr, os.ErrNotExist):
		return nil, fmt.Errorf("%s %w, and its successor cannot be read: %w", path, errUnlistedKey, nextErr)
	}
	return nil, fmt.Errorf("%s %w: put the listed one there, or at %[1]s%[3]s", path, errUnlistedKey, NextSuffix)
}
