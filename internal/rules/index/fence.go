package index

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// A try can be delayed on its way to the log until after its retry has been answered. The fence keeps
// it from landing then. Each command carries a Basis: the Seq that its node had applied when it built
// it. The command is Superseded if its provider has had a verdict on the same id since, or if the
// fence no longer remembers that far back.

const (
	fenceLife = 10 * second
	// A generation lasts a second, or until it is full. Past maxGenerations the
	// oldest goes early, which only makes more commands Superseded.
	generationBytes = recordBytes << 16
	maxGenerations  = 16
	recordBytes     = len(ID{}) + 8
)

// fence remembers when each provider last had a verdict on each id. Records
// come and go by the generation, so none is ever deleted or rehashed, and a
// command with a fresh Basis looks only at the newest.
type fence struct {
	// floor is the Seq through which verdicts are forgotten.
	floor       uint64
	generations []generation // oldest first; only the last one grows
}

type generation struct {
	// through is the Seq up to which it holds every verdict since the generation before.
	through uint64
	opened  int64  // steady time
	records []byte // key and Seq; append-only, so a snapshot can share it

	last   map[ID]uint64
	digest [32]byte // of records[:hashed]
	hashed int
}

// scoped is a name for party's dealings with id that no other party can reach.
func scoped(party string, id ID) ID {
	sum := sha256.Sum256(append(append(make([]byte, 0, 128), id[:]...), party...))
	return ID(sum[:len(id)])
}

// clear reports whether key is known to have had no verdict since basis.
func (f *fence) clear(key ID, basis uint64) bool {
	if basis < f.floor {
		return false
	}
	for i := len(f.generations) - 1; i >= 0 && f.generations[i].through > basis; i-- {
		if f.generations[i].last[key] > basis {
			return false
		}
	}
	return true
}

// pass reports whether a command with this basis may be judged, and if so records its verdict at seq.
func (f *fence) pass(key ID, basis, seq uint64, steady int64) bool {
	if !f.clear(key, basis) {
		return false
	}
	g := f.age(seq, steady)
	g.records = binary.LittleEndian.AppendUint64(append(g.records, key[:]...), seq)
	g.last[key] = seq
	return true
}

// age drops old generations, and returns the one that covers seq.
func (f *fence) age(seq uint64, steady int64) *generation {
	n := len(f.generations)
	if n == 0 || steady >= f.generations[n-1].opened+second || len(f.generations[n-1].records) >= generationBytes {
		expected := 0
		if n > 0 {
			expected = len(f.generations[n-1].last)
		}
		f.generations = append(f.generations, generation{
			opened: steady, records: make([]byte, 0, expected*recordBytes), last: make(map[ID]uint64, expected),
		})
	}
	for len(f.generations) > maxGenerations || len(f.generations) > 1 && steady >= f.generations[1].opened+fenceLife {
		f.floor = f.generations[0].through
		f.generations = slices.Delete(f.generations, 0, 1)
	}
	g := &f.generations[len(f.generations)-1]
	g.through = seq
	return g
}

func (f *fence) fields(k *codec) {
	number(k, &f.floor)
	list(k, &f.generations, maxGenerations, func(g *generation) {
		number(k, &g.through)
		number(k, &g.opened)
		switch {
		case k.hashing:
			if g.hashed != len(g.records) {
				g.digest, g.hashed = sha256.Sum256(g.records), len(g.records)
			}
			k.array(g.digest[:])
		case k.reading:
			g.records, g.last = slices.Clone(k.blob(nil)), map[ID]uint64{}
			for b := g.records; len(b) >= recordBytes; b = b[recordBytes:] {
				g.last[ID(b)] = binary.LittleEndian.Uint64(b[len(ID{}):])
			}
		default:
			k.blob(g.records)
		}
	})
}

func (c *Commit) fence() (ID, uint64, bool)   { return c.ID, c.Basis, c.Standard == nil }
func (c *Close) fence() (ID, uint64, bool)    { return c.ID, c.Basis, !c.Standard }
func (c *Activate) fence() (ID, uint64, bool) { return c.ID, c.Basis, true }
func (c *Stray) fence() (ID, uint64, bool)    { return c.ID, c.Basis, true }
func (c *Recover) fence() (ID, uint64, bool)  { return c.ID, c.Basis, true }
func (c *Terms) fence() (ID, uint64, bool)    { return ID{}, c.Basis, true }
