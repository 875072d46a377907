package index

import (
	"cmp"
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

// Follower is an Observer that is told whole positions.
type Follower interface {
	Changed(Change, Position)
	Reset(Position)
}

// Follow tells f where the index stands, and then of every change, until stop is called.
func (x *Index) Follow(f Follower) (stop func()) {
	x.ordered.Lock()
	defer x.ordered.Unlock()
	o := &following{follower: f, index: x}
	o.Reset(0)
	return x.observe(o)
}

type following struct {
	follower Follower
	index    *Index
	at       Position
}

func (f *following) Changed(change Change) {
	f.at = f.at.next(cmp.Or(change.New, change.Closed), f.index.Legacy())
	f.follower.Changed(change, f.at)
}

func (f *following) Reset(uint64) {
	f.at = f.index.state.Load().position()
	f.follower.Reset(f.at)
}
