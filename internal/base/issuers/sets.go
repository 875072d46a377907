package issuers

// This file reads a JSON Web Key Set.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"
)

const maxSetBytes = 4 << 20

// publishedKey has the members of a JSON Web Key that decide what it verifies. Issuers
// write the others in many ways, so they are not read.
type publishedKey struct {
	Kty                       jwkset.KTY
	Crv                       jwkset.CRV
	Kid, Alg, Use, N, E, X, Y string
}

// keyring holds the public key that each one stands for.
type keyring map[publishedKey]jwt.VerificationKey

// read fetches a set. It passes over any key that it cannot use, as RFC 7517 asks, so that
// one such key neither keeps a new one out nor a withdrawn one in.
func read(ctx context.Context, setURL string) (keyring, error) {
	if err := CheckURL(setURL); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, fetchWait)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, setURL, nil)
	if err != nil {
		return nil, err
	}
	response, err := web.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("its server answered %s", response.Status)
	}
	var set struct{ Keys []json.RawMessage }
	if err := json.NewDecoder(io.LimitReader(response.Body, maxSetBytes)).Decode(&set); err != nil {
		return nil, err
	} else if set.Keys == nil {
		return nil, errors.New(`it has no list of "keys"`)
	}
	ring := keyring{}
	for _, text := range set.Keys {
		var k struct {
			publishedKey
			Operations any `json:"key_ops"`
		}
		if json.Unmarshal(text, &k) == nil && k.Use != "enc" && allowsSignatures(k.Operations) {
			ring.add(k.publishedKey)
		}
	}
	return ring, nil
}

// allowsSignatures is false for a key whose key_ops lists only other uses.
func allowsSignatures(operations any) bool {
	list, _ := operations.([]any)
	return len(list) == 0 || slices.Contains(list, "verify") || slices.Contains(list, "sign")
}

// add passes over a key that is of no use.
func (r keyring) add(k publishedKey) {
	public := jwkset.JWKMarshal{KTY: k.Kty, CRV: k.Crv, N: k.N, E: k.E, X: k.X, Y: k.Y}
	if key, err := jwkset.NewJWKFromMarshal(public, jwkset.JWKMarshalOptions{}, jwkset.JWKValidateOptions{}); err == nil {
		r[k] = key.Key()
	}
}

// signer returns the key that signed a token, or nil. A token with a kid is tried with each key that has it.
func (r keyring) signer(t *jwt.Token) jwt.VerificationKey {
	id, named := t.Header["kid"]
	signed := t.Raw[:strings.LastIndexByte(t.Raw, '.')]
	for k, key := range r {
		if (!named || id == k.Kid) && (k.Alg == "" || k.Alg == t.Method.Alg()) && t.Method.Verify(signed, t.Signature, key) == nil {
			return key
		}
	}
	return nil
}
