package index

import (
	"crypto/sha256"
	"encoding/binary"
)

// Position names a change, and the history that led to it.
type Position struct {
	// Cursor counts changes from 1, with no gaps, the same on every node.
	Cursor uint64
	// History is a hash of this change and all before it. It tells a reader's place
	// from the one with the same Cursor in a history that was undone or lost.
	// It is 0 in the log of an earlier release.
	History uint64
}

// next returns the position of the change that writes e.
func (p Position) next(e *Entry, legacy bool) Position {
	if legacy {
		return Position{Cursor: p.Cursor + 1}
	}
	var room [64]byte
	text := append(binary.LittleEndian.AppendUint64(room[:0], p.History), byte(e.State))
	sum := sha256.Sum256(append(append(text, e.ID[:]...), e.Token[:]...))
	return Position{p.Cursor + 1, binary.LittleEndian.Uint64(sum[:])}
}

// position needs mu, outside the ordered step.
func (s *state) position() Position { return Position{s.cursor, s.history} }
