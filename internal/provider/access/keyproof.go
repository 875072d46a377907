package access

// This file lets a provider's administrator be heard while its book has stopped.
//
// Only the book knows whether a credential has been rotated, so none is taken then. But the calls
// that bring a book back must still work. They show the provider's key instead, which the pool's
// charter lists. A proof is a time until which it holds, and signatures over that time.
//
// A proof may be overheard. Changes of the charter bear signatures of their own, but a backup does not. So the
// proof for a restore also names the backup's SHA-256, is good for no other file, and no other proof allows one.

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/airpact/airpact/internal/provider/fail"
)

const (
	// keyProofLife is how long a proof that has been overheard could be used. It allows for a slow clock.
	keyProofLife = time.Hour
	// keyProofKeys is the most keys that one proof tries: the provider's, and its successor during a rotation.
	keyProofKeys = 2
)

// keyProofMessage is for a restore of the backup with that hash, or for the charter's calls if backup is "".
func keyProofMessage(pool, provider, backup string, until int64) []byte {
	if backup != "" {
		return fmt.Appendf(nil, "airpact restore proof 1\n%q\n%q\n%q\n%d", pool, provider, backup, until)
	}
	return fmt.Appendf(nil, "airpact key proof 1\n%q\n%q\n%d", pool, provider, until)
}

// NewKeyProof returns a proof for the charter's calls, which holds if the charter lists one of the keys.
func NewKeyProof(pool, provider string, now time.Time, keys ...ed25519.PrivateKey) string {
	return newProof(pool, provider, "", now, keys)
}

// NewRestoreProof returns a proof for a restore of the backup with this SHA-256.
func NewRestoreProof(pool, provider string, sum []byte, now time.Time, keys ...ed25519.PrivateKey) string {
	backup := hex.EncodeToString(sum)
	return backup + ":" + newProof(pool, provider, backup, now, keys)
}

// AllowsBackup reports whether a proof that AuthenticateForRestore has taken allows the backup with this SHA-256.
func AllowsBackup(proof string, sum []byte) bool {
	backup, _, _ := strings.Cut(proof, ":")
	return backup == hex.EncodeToString(sum)
}

func newProof(pool, provider, backup string, now time.Time, keys []ed25519.PrivateKey) string {
	until := now.Add(keyProofLife).Unix()
	proof := strconv.FormatInt(until, 10)
	for _, key := range keys {
		proof += "." + base64.RawURLEncoding.EncodeToString(ed25519.Sign(key, keyProofMessage(pool, provider, backup, until)))
	}
	return proof
}

// AuthenticateWithoutBook is Authenticate for the calls that bring back a book that has stopped.
// It then takes a proof of the provider's key, which may be "", for the provider's own credential.
//
// This node's charter may list a key that has been replaced, and on slow links a request has no time for a barrier
// besides its handler's. So a proof comes with confirm: call that after the handler's barrier, and before acting on the call.
func (g *Gate) AuthenticateWithoutBook(ctx context.Context, token, proof string) (_ Caller, confirm func(context.Context) error, _ error) {
	caller, refusal := g.Authenticate(ctx, token)
	if refusal == nil || proof == "" || g.book.Available() == nil {
		return caller, nil, refusal
	}
	confirm = func(context.Context) error {
		if !g.provesKey("", proof) {
			return refusal
		}
		return nil
	}
	if !g.provesKey("", proof) && g.log.Barrier(ctx) != nil { // The key may be newer than this node's charter.
		return Caller{}, nil, refusal
	}
	if err := confirm(ctx); err != nil {
		return Caller{}, nil, err
	}
	return builtInCallers["provider"], confirm, nil
}

// AuthenticateLocally is for a backup of a book that has stopped, and waits for neither log. This node may lack the
// news that the provider's credential or its key has been replaced, so the caller must show both.
func (g *Gate) AuthenticateLocally(token, proof string) (Caller, error) {
	if why := g.Unsettled(); why != nil { // An emptied book has no settings.
		return Caller{}, why
	}
	caller, err := g.localCaller(token)
	if err == nil && (!caller.Provider || !g.provesKey("", proof)) {
		return Caller{}, fail.New(http.StatusUnauthorized, "unauthorized", "the book has stopped, so a backup needs the provider's credential and a proof of its key, which 'airpact backup' makes from provider.key")
	}
	return caller, err
}

// AuthenticateForRestore takes only a proof of the provider's key. A new book has the credentials of
// the folder from which its nodes started, which may have been replaced since, and the restore retires them all.
func (g *Gate) AuthenticateForRestore(ctx context.Context, proof string) (Caller, error) {
	refusal := fail.New(http.StatusUnauthorized, "unauthorized", "a restore needs a proof of the key that the charter lists for the provider, which 'airpact restore' makes from provider.key")
	if proof == "" {
		return Caller{}, refusal
	}
	if err := g.log.Barrier(ctx); err != nil { // The key may have been replaced.
		return Caller{}, fail.Unavailable(fail.ThePool, err)
	}
	if !g.allowsRestore(proof) {
		return Caller{}, refusal
	}
	return builtInCallers["provider"], g.CheckSettings(ctx)
}

func (g *Gate) allowsRestore(proof string) bool {
	backup, signed, _ := strings.Cut(proof, ":")
	return backup != "" && g.provesKey(backup, signed)
}

// proofTime is the time by which proofs end. Pool time may lag after an outage, and the fast clocks of a majority
// put the present ahead. So the present counts only as far as this node's own clock bears it out.
func (g *Gate) proofTime() int64 {
	return max(g.index.Now(), min(g.index.Present(), g.clock().UnixMicro()))
}

func (g *Gate) provesKey(backup, proof string) bool {
	parts, pact := strings.SplitN(proof, ".", 1+keyProofKeys), g.index.Charter()
	until, err := strconv.ParseInt(parts[0], 10, 64)
	self := pact.Provider(g.id)
	if err != nil || self == nil || until < time.UnixMicro(g.proofTime()).Unix() {
		return false
	}
	return slices.ContainsFunc(parts[1:], func(text string) bool {
		signature, err := base64.RawURLEncoding.DecodeString(text)
		return err == nil && ed25519.Verify(self.Key, keyProofMessage(pact.Pool, g.id, backup, until), signature)
	})
}
