package simulation

import (
	"crypto/ed25519"

	"github.com/airpact/airpact/internal/replica/ledger"
)

// verdicts spares a world's nodes the work of checking signatures, which would be over a third of all its work.
// What a node has just signed is valid under its key, as package ledger tests. Any other key, statement and
// signature are really checked once. So every answer is the one that a node would get alone.
type verdicts map[[3]string]bool

func (v verdicts) Made(key ed25519.PrivateKey, s ledger.Statement, signature []byte) {
	v[[3]string{string(key[ed25519.SeedSize:]), string(s[:]), string(signature)}] = true
}

func (v verdicts) Verify(key ed25519.PublicKey, s ledger.Statement, signature []byte) bool {
	if valid, known := v[[3]string{string(key), string(s[:]), string(signature)}]; known {
		return valid
	}
	valid := ed25519.Verify(key, s[:], signature)
	v[[3]string{string(key), string(s[:]), string(signature)}] = valid
	return valid
}
