package api

// This file lends streams the memory for their chunks.
//
// A chunk's size is not known until it is made, and in a burst of changes it is a hundred times the usual. A buffer
// that grew by append each time left nearly half of a node's garbage. One pool of large buffers would not do either,
// since a slow reader keeps its buffer, and is charged only for the chunk. So there is a pool for each power of two.

import (
	"math/bits"
	"sync"
)

// A buffer has from 1<<leastChunkBits to 1<<mostChunkBits bytes.
const leastChunkBits, mostChunkBits = 12, 20

// eventBytes is usually enough for an event, apart from its reservation.
const eventBytes = 512

var chunkBuffers [mostChunkBits + 1]sync.Pool

// chunk is a part of a stream. Its zero value is empty.
type chunk struct {
	bytes []byte
	// lent is the buffer that it has from a pool, or nil. An append may have moved bytes out of that.
	lent *[]byte
}

// withRoom returns the chunk's bytes, with room to append so many more unless that is beyond every buffer.
func (c *chunk) withRoom(more int) []byte {
	need := len(c.bytes) + more
	if need <= cap(c.bytes) || need > 1<<mostChunkBits {
		return c.bytes
	}
	sizeBits := max(leastChunkBits, bits.Len(uint(need-1)))
	larger, _ := chunkBuffers[sizeBits].Get().(*[]byte)
	if larger == nil {
		larger = new(make([]byte, 0, 1<<sizeBits))
	}
	moved := append(*larger, c.bytes...)
	c.release()
	c.bytes, c.lent = moved, larger
	return moved
}

// release gives its buffer back.
func (c *chunk) release() {
	if c.lent != nil {
		chunkBuffers[bits.TrailingZeros(uint(cap(*c.lent)))].Put(c.lent)
	}
	*c = chunk{}
}
