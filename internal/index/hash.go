package index

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
)

// lattice is LtHash, a collision-resistant hash of a set that is updated one
// element at a time: the sum of 1,024 16-bit numbers drawn from each element.
// An element added 65,536 times would vanish, so each must be added only once.
type lattice [256]uint64

const laneTops = 0x8000_8000_8000_8000

// addLanes adds four pairs of 16-bit numbers, with no carry between them.
func addLanes(a, b uint64) uint64 { return (a&^laneTops + b&^laneTops) ^ (a^b)&laneTops }

// replace takes old out and puts e in. Either may be nil.
func (l *lattice) replace(old, e *Entry) {
	if old != nil {
		stream := rand.NewChaCha8(old.digest())
		for i := range l {
			l[i] = ^addLanes(^l[i], stream.Uint64())
		}
	}
	if e != nil {
		stream := rand.NewChaCha8(e.digest())
		for i := range l {
			l[i] = addLanes(l[i], stream.Uint64())
		}
	}
}

func (l *lattice) merge(other *lattice) {
	for i := range l {
		l[i] = addLanes(l[i], other[i])
	}
}

func (e *Entry) digest() [32]byte {
	k := codec{buf: make([]byte, 0, 256), hashing: true}
	e.fields(&k)
	return sha256.Sum256(k.buf)
}

// Hash returns a collision-resistant hash of the whole state. Its cost does not
// grow with the number of entries.
func (x *Index) Hash() [32]byte {
	x.ordered.Lock()
	defer x.ordered.Unlock()
	return x.state.Load().hash()
}

func (s *state) hash() [32]byte {
	k := &codec{hashing: true}
	s.fields(k)
	for _, word := range s.sum {
		k.buf = binary.LittleEndian.AppendUint64(k.buf, word)
	}
	return sha256.Sum256(k.buf)
}
