package provider

// This file derives ids, fingerprints and tokens from the provider's secret.

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"hash"
	"sync"

	"github.com/airpact/airpact/internal/rules/index"
)

// minSecretBytes is the least length of Config.Secret.
const minSecretBytes = 32

// The first byte of each message keeps the secret's uses apart. These values
// and the layouts below are part of the book's format.
const (
	useFlightID byte = iota + 1
	useFingerprint
	useEndSecret
	useCredential
	usePass
	useCheck
	useCall
	useSeal
	useCredentialID
)

// secret derives everything that must be the same at all of a provider's nodes
// and mean nothing to its rivals.
type secret struct{ macs sync.Pool }

type mac struct {
	hash.Hash
	message []byte
}

func newSecret(key []byte) *secret {
	return &secret{macs: sync.Pool{New: func() any { return &mac{Hash: hmac.New(sha256.New, key)} }}}
}

// sum returns the HMAC of use and whatever build appends.
func (s *secret) sum(use byte, build func([]byte) []byte) [sha256.Size]byte {
	m := s.macs.Get().(*mac)
	defer s.macs.Put(m)
	m.message = build(append(m.message[:0], use))
	m.Reset()
	m.Write(m.message)
	m.message = m.Sum(m.message[:0])
	return [sha256.Size]byte(m.message)
}

func (s *secret) flightID(operator, flight string) index.ID {
	sum := s.sum(useFlightID, func(b []byte) []byte { return append(append(append(b, operator...), 0), flight...) })
	return index.NewID(sum[:])
}

// fingerprint covers the id, so that equal requests for two flights look
// unrelated. The plan's encoding gives its own length.
func (s *secret) fingerprint(id index.ID, r *Request) index.Fingerprint {
	sum := s.sum(useFingerprint, func(b []byte) []byte {
		b = binary.AppendVarint(binary.AppendVarint(append(b, id[:]...), int64(r.Priority)), r.WindowUS)
		b = r.Plan.AppendBinary(b)
		for _, plan := range r.Alternatives { // A plan's first byte is never that of details.
			b = plan.AppendBinary(b)
		}
		return append(b, r.Details...)
	})
	return index.Fingerprint(sum[:])
}

// endSecret differs for each plan that is granted, so one that has been revealed cannot end a later one.
// The fence gives each a basis of its own. A plan of an earlier release has 0, which is left out.
func (s *secret) endSecret(id index.ID, plan index.Fingerprint, seal, basis uint64) index.Secret {
	return s.sum(useEndSecret, func(b []byte) []byte {
		b = appendSeal(append(append(b, id[:]...), plan[:]...), seal)
		if basis != 0 {
			b = binary.BigEndian.AppendUint64(append(b, 0), basis)
		}
		return b
	})
}

// seal returns a new seal, which is never 0. Its upper half is random, and its lower half names an order for
// new seals. That is masked, so that rivals cannot tell which flights are one operator's.
func (s *secret) seal(id index.ID, under orderTag) uint64 {
	var random [4]byte
	_, _ = rand.Read(random[:]) // It never fails.
	upper := binary.BigEndian.Uint32(random[:]) | 1
	return uint64(upper)<<32 | uint64(s.sealMask(id, upper)^uint32(under))
}

// orderOf returns the order that a flight's seal names.
func (s *secret) orderOf(id index.ID, seal uint64) orderTag {
	if seal == 0 {
		return noOrder
	}
	return orderTag(s.sealMask(id, uint32(seal>>32)) ^ uint32(seal))
}

func (s *secret) sealMask(id index.ID, upper uint32) uint32 {
	sum := s.sum(useSeal, func(b []byte) []byte { return binary.BigEndian.AppendUint32(append(b, id[:]...), upper) })
	return binary.BigEndian.Uint32(sum[:])
}

// appendSeal leaves out a seal of 0, so that what an earlier release gave out stays good.
func appendSeal(b []byte, seal uint64) []byte {
	if seal == 0 {
		return b
	}
	return binary.BigEndian.AppendUint64(b, seal)
}

func (s *secret) credentialProof(id string) [sha256.Size]byte {
	return s.sum(useCredential, func(b []byte) []byte { return append(b, id...) })
}

// An issued credential's id is a nonce, and then two tags made with that: one for no operator, and one
// for its own. So the id alone shows that this provider issued it, and to whom, if the book has lost it.
const idNonceChars, idTagChars = 14, 6

func (s *secret) credentialID(nonce, operator string) string {
	tag := func(operator string) string {
		sum := s.sum(useCredentialID, func(b []byte) []byte { return append(append(b, nonce...), operator...) })
		return base32.StdEncoding.EncodeToString(sum[:5])[:idTagChars]
	}
	return nonce + tag("") + tag(operator)
}

// issuedTo reports whether an id was issued to an operator or, for "", to any.
func (s *secret) issuedTo(id, operator string) bool {
	checked := len(id)
	if operator == "" {
		checked -= idTagChars
	}
	return len(id) == idNonceChars+2*idTagChars && id[:checked] == s.credentialID(id[:idNonceChars], operator)[:checked]
}

// callName is the name in the logs of a client's call. It is never 0.
func (s *secret) callName(call string) uint64 {
	sum := s.sum(useCall, func(b []byte) []byte { return append(b, call...) })
	return binary.BigEndian.Uint64(sum[:]) | 1
}
