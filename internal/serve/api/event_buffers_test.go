package api

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAChunkKeepsItsBytesInAtMostTwiceTheRoom(t *testing.T) {
	for _, eventSize := range []int{3 << 20, 70_000, 3000, 100} { // Each may be lent what a larger one gave back.
		var c chunk
		var want []byte
		for n := byte(0); len(want) < mostChunkBytes; n++ {
			event := bytes.Repeat([]byte{n}, eventSize)
			c.bytes, want = append(c.withRoom(eventSize), event...), append(want, event...)
			require.LessOrEqual(t, cap(c.bytes), max(1<<leastChunkBits, 2*len(want)))
		}
		require.Equal(t, want, c.bytes)
		c.release()
	}
}

func TestAChunkThatOutgrowsItsRoomGivesBackOnlyWhatItWasLent(t *testing.T) {
	var c, next chunk
	long := bytes.Repeat([]byte{1}, 5000)
	c.bytes = append(c.withRoom(1), long...)
	require.Equal(t, long, c.withRoom(50_000))
	require.Equal(t, 1<<leastChunkBits, cap(next.withRoom(1)))
	require.Empty(t, next.bytes)
}
