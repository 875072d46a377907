package index

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"lukechampine.com/blake3/guts"

	"github.com/airpact/airpact/internal/base/prefetch"
)

// This file hashes the state, for the checkpoints at which providers compare their copies.
// Entries go into a running sum, so a hash costs the same however many there are.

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

// mixEntry draws an entry's numbers from its digest, in the way of the format that the entry was written in.
// BLAKE3 is four times as fast as ChaCha8, which formats before 6 use.
func (l *lattice) mixEntry(e *Entry, flip uint64) {
	if e.gated < 6 {
		l.mix(e.digest(), flip)
	} else {
		l.mixByBLAKE3(e.digest(), flip)
	}
}

// mixByBLAKE3 draws the extended output for a digest, which is one block. The library's Hasher would allocate, and take the scheduler's lock.
func (l *lattice) mixByBLAKE3(digest [32]byte, flip uint64) {
	root := guts.Node{
		CV: guts.IV, Block: guts.PadBlock(digest[:]), BlockLen: uint32(len(digest)), Flags: guts.FlagChunkStart | guts.FlagChunkEnd | guts.FlagRoot,
	}
	var drawn [guts.MaxSIMD * guts.BlockSize]byte
	const words = len(drawn) / 8
	for rest := l[:]; len(rest) > 0; rest, root.Counter = rest[words:], root.Counter+guts.MaxSIMD {
		guts.CompressBlocks(&drawn, root)
		sum := (*[words]uint64)(rest)
		for i := range sum {
			sum[i] = addLanes(sum[i]^flip, binary.LittleEndian.Uint64(drawn[8*i:8*i+8])) ^ flip
		}
	}
}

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
		l.mixEntry(old, removing)
	}
	if e != nil {
		l.mixEntry(e, adding)
	}
}

// trailingSum is a lattice that another goroutine brings up to date, a few changes at a time.
// Mixing would otherwise be a quarter of the ordered step. Only that step may call its methods.
type trailingSum struct {
	sum lattice // the mixer's while it runs
	// noted are the changes since the mixer was started, and mixing those that it was given.
	noted, mixing [][2]*Entry
	mixer         sync.WaitGroup
	busy          atomic.Bool
}

// The mixer is given trailingChanges at a time. On a busy machine it may be slow to start,
// so the step waits for it only at mostTrailing, which bounds the work that Hash may find undone.
const trailingChanges, mostTrailing = 128, 2048

// replace takes old out and puts e in. Either may be nil.
func (t *trailingSum) replace(old, e *Entry) {
	t.noted = append(t.noted, [2]*Entry{old, e})
	if len(t.noted) >= mostTrailing || len(t.noted) >= trailingChanges && !t.busy.Load() {
		t.mixer.Wait()
		t.noted, t.mixing = t.mixing, t.noted
		t.busy.Store(true)
		t.mixer.Go(func() {
			t.mixing = t.mix(t.mixing)
			t.busy.Store(false)
		})
	}
}

func (t *trailingSum) mix(changes [][2]*Entry) (emptied [][2]*Entry) {
	for n, change := range changes {
		for _, next := range changes[min(n+1, len(changes)-1)] {
			prefetch.Of(next)
		}
		t.sum.replace(change[0], change[1])
	}
	clear(changes)
	return changes[:0]
}

// settled returns the sum of every change so far.
func (t *trailingSum) settled() *lattice {
	t.mixer.Wait()
	t.noted = t.mix(t.noted)
	return &t.sum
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
	for _, word := range s.sum.settled() {
		k.buf = binary.LittleEndian.AppendUint64(k.buf, word)
	}
	return sha256.Sum256(k.buf)
}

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
