package ledger

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/stretchr/testify/require"
)

func draw(source *rand.ChaCha8, n int) []byte {
	b := make([]byte, n)
	_, _ = source.Read(b)
	return b
}

// agreed returns the standard library's verdict, and demands the same of verify.
func agreed(t *testing.T, key, message, signature []byte) bool {
	t.Helper()
	want := ed25519.Verify(key, message, signature)
	require.Equal(t, want, verify(key, message, signature), "key %x, message %x, signature %x", key, message, signature)
	return want
}

func TestHonestSignaturesAreTheStandardLibrarys(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	for bit := range 8 * ed25519.SignatureSize {
		private, message := ed25519.NewKeyFromSeed(draw(source, 32)), draw(source, 32)
		public, signature := private.Public().(ed25519.PublicKey), sign(private, message)
		require.Equal(t, ed25519.Sign(private, message), signature)
		require.True(t, agreed(t, public, message, signature))
		require.False(t, agreed(t, public, draw(source, 32), signature))
		require.False(t, agreed(t, public, message, signature[:bit/8]))
		require.False(t, agreed(t, draw(source, 32), message, signature)) // Half of these are no point.
		signature[bit/8] ^= 1 << (bit % 8)
		require.False(t, agreed(t, public, message, signature))
	}
}

// A liar can add a point of small order to its key or to a signature. Libraries differ on which such signatures are valid.
func TestSignaturesWithPointsOfSmallOrderGetTheStandardVerdict(t *testing.T) {
	source := rand.NewChaCha8([32]byte{2})
	twisted := func(by *curve.EdwardsPoint) (secret *scalar.Scalar, encoded []byte) {
		secret, _ = scalar.NewFromBytesModOrderWide(draw(source, 64))
		point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret)
		encoded, _ = point.Add(point, by).MarshalBinary()
		return secret, encoded
	}
	verdicts := map[bool]int{}
	for i := range 512 {
		a, key := twisted(curve.EIGHT_TORSION[i%8])
		r, commitment := twisted(curve.EIGHT_TORSION[i/8%8])
		message := draw(source, 32)
		hash := sha512.Sum512(slices.Concat(commitment, key, message))
		s, _ := scalar.NewFromBytesModOrderWide(hash[:])
		proof, _ := s.Add(s.Mul(s, a), r).MarshalBinary()
		verdicts[agreed(t, key, message, slices.Concat(commitment, proof))]++
	}
	require.Len(t, verdicts, 2)
}

func TestOddEncodingsGetTheStandardVerdict(t *testing.T) {
	var points [][]byte
	for _, p := range curve.EIGHT_TORSION {
		encoded, _ := p.MarshalBinary()
		points = append(points, encoded)
	}
	for _, low := range []byte{0xed, 0xee} { // 0 and 1, not reduced
		points = append(points, slices.Concat([]byte{low}, slices.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	}
	for _, p := range points {
		points = append(points, append(slices.Clone(p[:31]), p[31]^0x80))
	}
	order, _ := hex.DecodeString("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")
	source, verdicts := rand.NewChaCha8([32]byte{3}), map[bool]int{}
	for _, key := range points {
		for _, commitment := range slices.Repeat(points, 4) {
			verdicts[agreed(t, key, draw(source, 32), slices.Concat(commitment, make([]byte, 32)))]++
			require.False(t, agreed(t, key, draw(source, 32), slices.Concat(commitment, order)))
		}
	}
	require.Len(t, verdicts, 2)
}
