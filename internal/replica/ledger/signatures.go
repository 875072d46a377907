package ledger

// This file makes and checks Ed25519 signatures, of which a busy seat handles over 2,000 a second.
// The library takes little over half of the standard one's time (journal/node-cpu.md).
//
// Invariant: verify accepts exactly what crypto/ed25519 does, odd keys and encodings included.
// Stored logs were judged by that, and a liar must not find a batch on which two releases differ.

import (
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
)

// expandedKeys is how many keys are kept ready for use, at under 2 kB each.
const expandedKeys = 1024

var (
	verifier   = cache.NewVerifier(cache.NewLRUCache(expandedKeys))
	asStandard = &ed25519.Options{Verify: ed25519.VerifyOptionsStdLib}
)

func sign(key, message []byte) []byte { return ed25519.Sign(key, message) }

func verify(key, message, signature []byte) bool {
	return verifier.VerifyWithOptions(key, message, signature, asStandard)
}
