package mesh

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAShortMessageNeverHoldsALongOnesRoom(t *testing.T) {
	for range 20 { // A pool may drop what it is given.
		for _, size := range []int{reusedBytes, reusedBytes - headerBytes, 100_000, 4096, 4096 - headerBytes, 200, 0} {
			message := bytes.Repeat([]byte{byte(size + 1)}, size)
			f := newFrame(0, message)
			require.Equal(t, message, f.bytes[headerBytes:])
			require.Less(t, cap(f.bytes), 2*len(f.bytes))
			f.release()
		}
	}
}
