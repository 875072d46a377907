package index

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// lattice is LtHash, a collision-resistant hash of a set that is updated one
// element at a time: the sum of 1,024 16-bit numbers drawn from each element.
// An element added 65,536 times would vanish, so each must be added only once.
type lattice [256]uint64

const laneTops = 0x8000_8000_8000_8000

// addLanes adds four pairs of 16-bit numbers, with no carry between them.
func addLanes(a, b uint64) uint64 { return (a&^laneTops + b&^laneTops) ^ (a^b)&laneTops }

// hasher is what hashing an element needs, all of which would escape to the heap.
type hasher struct {
	stream rand.ChaCha8
	codec  codec
}

var hashers = sync.Pool{New: func() any { return &hasher{codec: codec{hashing: true}} }}

// The flips that make mix add an element, and take it out.
const adding, removing = 0, ^uint64(0)

func (l *lattice) mix(digest [32]byte, flip uint64) {
	h := hashers.Get().(*hasher)
	defer hashers.Put(h)
	h.stream.Seed(digest)
	for i := range l {
		l[i] = addLanes(l[i]^flip, h.stream.Uint64()) ^ flip
	}
}

// replace takes old out and puts e in. Either may be nil.
func (l *lattice) replace(old, e *Entry) {
	if old != nil {
		l.mix(old.digest(), removing)
	}
	if e != nil {
		l.mix(e.digest(), adding)
	}
}

// laggingSum is a lattice that the ordered step does not wait for: changes
// are mixed in on another goroutine, a few dozen at a time. Entries never change, so it may read them late.
type laggingSum struct {
	sum lattice
	// sum and mixing are the other goroutine's until working is done.
	working        sync.WaitGroup
	busy           atomic.Bool
	queued, mixing []replacement
}

type replacement struct{ old, next *Entry }

func (l *laggingSum) replace(old, next *Entry) {
	const together, most = 64, 1024
	l.queued = append(l.queued, replacement{old, next})
	if len(l.queued) >= most || len(l.queued) >= together && !l.busy.Load() {
		l.takeQueued()
		l.busy.Store(true)
		l.working.Go(l.mix)
	}
}

func (l *laggingSum) takeQueued() {
	l.working.Wait()
	l.queued, l.mixing = l.mixing[:0], l.queued
}

func (l *laggingSum) mix() {
	for _, r := range l.mixing {
		l.sum.replace(r.old, r.next)
	}
	clear(l.mixing)
	l.busy.Store(false)
}

// exact returns the sum with every change in it.
func (l *laggingSum) exact() *lattice {
	l.takeQueued()
	l.mix()
	return &l.sum
}

func (l *lattice) merge(other *lattice) {
	for i := range l {
		l[i] = addLanes(l[i], other[i])
	}
}

func (e *Entry) digest() [32]byte {
	h := hashers.Get().(*hasher)
	defer hashers.Put(h)
	h.codec.buf = h.codec.buf[:0]
	e.fields(&h.codec)
	return sha256.Sum256(h.codec.buf)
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
	for _, word := range s.sum.exact() {
		k.buf = binary.LittleEndian.AppendUint64(k.buf, word)
	}
	return sha256.Sum256(k.buf)
}
