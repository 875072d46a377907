package checked

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var format = Format{Magic: "APTESTER", Version: 1}

func frame(t testing.TB, payload []byte) []byte {
	var out bytes.Buffer
	w := format.NewWriter(&out)
	for piece := range slices.Chunk(payload, 100_000) {
		_, err := w.Write(piece)
		require.NoError(t, err)
	}
	require.NoError(t, w.Close())
	return out.Bytes()
}

func unframe(stream []byte) ([]byte, error) {
	r, err := format.NewReader(bytes.NewReader(stream))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(r)
}

func TestWholeBlocksCannotBeLostOrMoved(t *testing.T) {
	payload := make([]byte, 2*blockBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	for _, size := range []int{0, 1, blockBytes, len(payload)} {
		got, err := unframe(frame(t, payload[:size]))
		require.NoError(t, err)
		require.True(t, bytes.Equal(payload[:size], got))
	}
	stream := frame(t, payload)
	header, blocks := stream[:HeaderBytes], slices.Collect(slices.Chunk(stream[HeaderBytes:], blockHeadBytes+blockBytes))
	for _, damaged := range [][]byte{
		slices.Concat(header, blocks[0], blocks[1]),
		slices.Concat(header, blocks[0], blocks[2]),
		slices.Concat(header, blocks[1], blocks[0], blocks[2]),
	} {
		got, err := unframe(damaged)
		require.ErrorIs(t, err, ErrCorrupt)
		require.True(t, bytes.HasPrefix(payload, got))
	}
}

func FuzzReader(f *testing.F) {
	payload := []byte("some payload")
	stream := frame(f, payload)
	for cut := range len(stream) + 1 {
		f.Add(stream[:cut])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		got, err := unframe(data)
		if err == nil {
			require.True(t, bytes.HasPrefix(data, frame(t, got)))
		} else {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}
