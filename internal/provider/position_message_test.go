package provider

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// Earlier releases write and read these messages with encoding/binary.
func TestAPositionsMessageKeepsItsBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sent := rapid.Make[positionMessage]().Draw(t, "message")
		sent.Format = positionFormat
		want, err := binary.Append(nil, binary.BigEndian, sent)
		require.NoError(t, err)
		require.Equal(t, want, sent.encode())
		var got positionMessage
		require.True(t, got.decode(want))
		require.Equal(t, sent, got)
		require.False(t, got.decode(want[:rapid.IntRange(0, len(want)-1).Draw(t, "cut")]))
		want[0]++
		require.False(t, got.decode(want))
	})
}
