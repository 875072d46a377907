package index

import (
	"crypto/sha256"
	"encoding/binary"
)

// SetHash is the index's incremental hash, for a machine that keeps a set of
// records beside it. An element must be removed before it is added again.
type SetHash struct{ sum lattice }

// Add puts in the element with this digest.
func (h *SetHash) Add(digest [32]byte) { h.sum.mix(digest, adding) }

// Remove takes out what Add put in.
func (h *SetHash) Remove(digest [32]byte) { h.sum.mix(digest, removing) }

// Sum returns the hash of the set.
func (h *SetHash) Sum() [32]byte {
	words, _ := binary.Append(nil, binary.LittleEndian, h.sum[:]) // Numbers always encode.
	return sha256.Sum256(words)
}
