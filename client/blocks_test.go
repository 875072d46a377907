package client

import (
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestBlocksDoNotDependOnHowTheyArrive(t *testing.T) {
	var want []string
	for _, size := range []int{1, 3994, 1, 3999, 4000, 100_000, 7, 40_000, 0} {
		want = append(want, strings.Repeat("x", size)+"\ny")
	}
	text := strings.Join(want, "\n\n") + "\n\ncut short\n"
	for _, through := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.HalfReader, iotest.DataErrReader} {
		b := &blocks{from: through(strings.NewReader(text))}
		for _, text := range want {
			block, err := b.next()
			require.NoError(t, err)
			require.Equal(t, text, string(block))
		}
		_, err := b.next()
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	}
}

func TestAStreamKeepsNoLongBuffer(t *testing.T) {
	b := &blocks{from: io.MultiReader(strings.NewReader(strings.Repeat("x", 100_000)+"\n\n"), strings.NewReader("y\n\n"))}
	for _, borrowed := range []bool{true, false} {
		_, err := b.next()
		require.NoError(t, err)
		require.Equal(t, borrowed, b.long != nil)
	}
	_, err := (&blocks{from: strings.NewReader(strings.Repeat("x", 2*maxEventBytes))}).next()
	require.ErrorIs(t, err, errLongEvent)
}
