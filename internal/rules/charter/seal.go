package charter

// A node that is behind may learn of a sibling's new key from a peer, before its log shows it.
// The provider's signature is not enough for that, since the key that made it may have been
// stolen and replaced since. A seal shows that whoever listed the node had the provider's
// secret too. It means nothing to rivals, and the index does not check it.

import (
	"crypto/hmac"
	"crypto/sha256"
)

// Sealed returns n with the seal that its provider's secret gives its name and key.
func (n Node) Sealed(secret []byte) Node {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte("airpact node seal 1\n" + n.Name + "\n"))
	mac.Write(n.Key)
	n.Seal = mac.Sum(nil)
	return n
}

// HasSeal reports whether n was sealed with a secret.
func (n Node) HasSeal(secret []byte) bool { return hmac.Equal(n.Seal, n.Sealed(secret).Seal) }
