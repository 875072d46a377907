package ledger

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
)

func TestVerifyAgreesWithTheStandardLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	draw := func(n int) []byte {
		b := make([]byte, n)
		_, _ = source.Read(b)
		return b
	}
	agree := func(key, message, signature []byte) bool {
		want := ed25519.Verify(key, message, signature)
		require.Equal(t, want, verify(key, message, signature), "key %x, message %x, signature %x", key, message, signature)
		return want
	}
	private := ed25519.NewKeyFromSeed(draw(32))
	public := private.Public().(ed25519.PublicKey)
	for range 3 * usesBeforeTable {
		message := draw(32)
		signature := ed25519.Sign(private, message)
		require.True(t, agree(public, message, signature))
		require.False(t, agree(public, draw(32), signature))
		require.False(t, agree(public, message, signature[:random.IntN(64)]))
		signature[random.IntN(64)] ^= 1 << random.IntN(8)
		require.False(t, agree(public, message, signature))
	}
	require.NotNil(t, signerOf([32]byte(public)).negated.Load())

	// With a key of small order, (s·B, s) is valid for just those messages whose hash cancels it.
	for name, text := range map[string]string{
		"order 8":              "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
		"order 4, not reduced": "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"order 2, with a −0 x": "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
	} {
		key, _ := hex.DecodeString(text)
		valid := map[bool]int{}
		for range 2 * usesBeforeTable {
			s, _ := edwards25519.NewScalar().SetUniformBytes(draw(64))
			valid[agree(key, draw(32), append(new(edwards25519.Point).ScalarBaseMult(s).Bytes(), s.Bytes()...))]++
		}
		require.Len(t, valid, 2, name)
	}

	// The neutral key takes (0, 0), but not with the group's order in place of 0.
	neutral := edwards25519.NewIdentityPoint().Bytes()
	order, _ := hex.DecodeString("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")
	noPoint := append([]byte{2}, make([]byte, 31)...)
	for range usesBeforeTable {
		require.True(t, agree(neutral, draw(32), append(bytes.Clone(neutral), make([]byte, 32)...)))
		require.False(t, agree(neutral, draw(32), append(bytes.Clone(neutral), order...)))
		require.False(t, agree(noPoint, draw(32), append(bytes.Clone(neutral), make([]byte, 32)...)))
	}
}

func BenchmarkVerify(b *testing.B) {
	public, private, _ := ed25519.GenerateKey(nil)
	var messages, signatures [512][]byte
	for i := range messages {
		messages[i] = bytes.Repeat([]byte{byte(i), byte(i >> 8)}, 16)
		signatures[i] = ed25519.Sign(private, messages[i])
	}
	for name, check := range map[string]func(ed25519.PublicKey, []byte, []byte) bool{"tables": verify, "standard": ed25519.Verify} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				check(public, messages[i%len(messages)], signatures[i%len(messages)])
			}
		})
	}
}
