package simulation

import "crypto/ed25519"

// verdicts lets a world's nodes share the work of checking signatures, which would
// be over a third of all its work. Each distinct key, message and signature is
// really checked once, so every answer is the one that a node would get alone.
type verdicts map[[3]string]bool

func (v verdicts) verify(key ed25519.PublicKey, message, signature []byte) bool {
	question := [3]string{string(key), string(message), string(signature)}
	valid, known := v[question]
	if !known {
		valid = ed25519.Verify(key, message, signature)
		v[question] = valid
	}
	return valid
}
