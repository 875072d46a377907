package ledger

// This file checks Ed25519 signatures from the few keys that sign thousands of times a second.
//
// A signature (R, s) of a key A is valid if R encodes s·B − k·A, where k is a hash. The
// standard library spends most of its time doubling points. With tables of the multiples
// of B and of −A, the same point is a sum of 86 of their entries. Nothing here is secret.
//
// Invariant: verify accepts exactly what ed25519.Verify does, odd keys and encodings
// included, so it does not matter which of them a node has used.

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"filippo.io/edwards25519"
)

const (
	digitBits = 6
	halfDigit = 1 << (digitBits - 1)
	// usesBeforeTable keeps the cost of making tables far below that of the checks.
	usesBeforeTable = 256
	// maxKeys bounds the tables, of 220 kB each, however often keys are replaced.
	maxKeys = 256
)

// multiples holds, for each place of a scalar's digits, 1 to halfDigit times a point.
type multiples [256/digitBits + 1][halfDigit]edwards25519.Point

func multiplesOf(p *edwards25519.Point) *multiples {
	m, unit := new(multiples), new(edwards25519.Point).Set(p)
	for place := range m {
		row := &m[place]
		row[0].Set(unit)
		for i := 1; i < halfDigit; i++ {
			row[i].Add(&row[i-1], unit)
		}
		unit.Add(&row[halfDigit-1], &row[halfDigit-1])
	}
	return m
}

// addTo adds s times the point to sum. A digit past halfDigit borrows from the next place.
func (m *multiples) addTo(sum *edwards25519.Point, s *edwards25519.Scalar) {
	var padded [33]byte
	copy(padded[:], s.Bytes())
	carry := 0
	for place := range m {
		bit := place * digitBits
		digit := int(binary.LittleEndian.Uint16(padded[bit/8:])>>(bit%8))%(2*halfDigit) + carry
		carry = 0
		if digit > halfDigit {
			digit, carry = digit-2*halfDigit, 1
		}
		if digit > 0 {
			sum.Add(sum, &m[place][digit-1])
		} else if digit < 0 {
			sum.Subtract(sum, &m[place][-digit-1])
		}
	}
}

var baseMultiples = sync.OnceValue(func() *multiples { return multiplesOf(edwards25519.NewGeneratorPoint()) })

// signer is what is kept of one key.
type signer struct {
	uses    atomic.Int64
	negated atomic.Pointer[multiples] // nil until it has had usesBeforeTable, or if it is no point
}

var (
	signers     sync.Map // by key
	signerCount atomic.Int64
)

func signerOf(key [ed25519.PublicKeySize]byte) *signer {
	if s, ok := signers.Load(key); ok {
		return s.(*signer)
	}
	if signerCount.Add(1)%maxKeys == 0 {
		signers.Clear()
	}
	s, _ := signers.LoadOrStore(key, new(signer))
	return s.(*signer)
}

func verify(key ed25519.PublicKey, message, signature []byte) bool {
	if len(key) != ed25519.PublicKeySize || len(signature) != ed25519.SignatureSize {
		return false
	}
	by := signerOf([ed25519.PublicKeySize]byte(key))
	if by.uses.Add(1) == usesBeforeTable {
		if point, err := new(edwards25519.Point).SetBytes(key); err == nil {
			by.negated.Store(multiplesOf(point.Negate(point)))
		}
	}
	negated := by.negated.Load()
	if negated == nil {
		return ed25519.Verify(key, message, signature)
	}
	r := signature[:32]
	s, err := edwards25519.NewScalar().SetCanonicalBytes(signature[32:])
	if err != nil {
		return false
	}
	hash := sha512.Sum512(append(append(append(make([]byte, 0, 96), r...), key...), message...))
	k, _ := edwards25519.NewScalar().SetUniformBytes(hash[:]) // It fails only for another length.
	sum := edwards25519.NewIdentityPoint()
	baseMultiples().addTo(sum, s)
	negated.addTo(sum, k)
	return bytes.Equal(sum.Bytes(), r)
}
