package index

import (
	"crypto/sha256"
	"sync/atomic"
)

// Ids are pool-wide, so two rules keep a provider from taking a rival's.
//
// An id that ends in a provider's Brand is that provider's alone, from before its
// first use and for ever. Every flight's id does.
//
// Other ids are chosen by callers, and belong to the provider that uses them first.
// Once such an entry has gone, or its commit was refused, a deed keeps the id for
// that provider. Each keeps only its own latest deeds, so it can push out no rival's.
// A shift leaves a deed too, which only shows that it has begun.

// maxDeeds is how many deeds a provider has in each of its queues.
const maxDeeds = 1 << 16

// deedQueue is one of a provider's queues. A USS can use maxDeeds ids in minutes, and must not push out the rarer kinds.
type deedQueue uint8

const (
	commonDeeds deedQueue = iota
	restrictionDeeds
	shiftDeeds // from pool version 6
	deedQueues
)

func (k Kind) deedQueue() deedQueue {
	if k == Restriction {
		return restrictionDeeds
	}
	return commonDeeds
}

// Brand is how the ids that are one provider's alone end.
type Brand [4]byte

// BrandOf returns a provider's brand.
func BrandOf(provider string) Brand {
	sum := sha256.Sum256([]byte("airpact brand " + provider))
	return Brand(sum[:])
}

// On returns id with its end replaced by the brand.
func (b Brand) On(id ID) ID {
	copy(id[len(id)-len(b):], b[:])
	return id
}

func (id ID) brand() Brand { return Brand(id[len(id)-len(Brand{}):]) }

// deeds is a queue of ids, the oldest first. It is only ever appended to and
// resliced, so a snapshot can share it.
type deeds struct {
	ids []ID
	// before is a hash chain over the ids that were dropped, and after goes on over the rest.
	before, after [32]byte
}

func chain(sum [32]byte, id ID) [32]byte {
	var link [48]byte
	copy(link[copy(link[:], sum[:]):], id[:])
	return sha256.Sum256(link[:])
}

func (d *deeds) fields(k *codec) {
	k.array(d.before[:])
	if k.hashing {
		k.array(d.after[:])
		return
	}
	list(k, &d.ids, maxDeeds, func(id *ID) { k.array(id[:]) })
	if k.reading {
		d.after = d.before
		for _, id := range d.ids {
			d.after = chain(d.after, id)
		}
	}
}

// deedBook knows whose an id is when no entry has it. It is the ordered step's alone.
type deedBook struct {
	holders  map[ID]*account
	accounts accounts
	// unused is set while a log from before deeds is replayed.
	unused *atomic.Bool
}

// has reports whether any provider has the deed to an id.
func (b *deedBook) has(id ID) bool { return b.holders[id] != nil }

// isRivals reports whether an id that no entry has belongs to a provider other than party.
func (b *deedBook) isRivals(party string, id ID) bool {
	if id.brand() == b.accounts[party].brand || b.unused.Load() {
		return false
	}
	if holder := b.holders[id]; holder != nil {
		return holder.id != party
	}
	for _, a := range b.accounts {
		if a.brand == id.brand() {
			return true
		}
	}
	return false
}

// keep keeps for party an id that is nobody else's.
func (b *deedBook) keep(party string, id ID, queue deedQueue) {
	a := b.accounts[party]
	if id.brand() == a.brand || b.unused.Load() || b.holders[id] != nil {
		return
	}
	d := &a.deeds[queue]
	if len(d.ids) == maxDeeds {
		delete(b.holders, d.ids[0])
		d.before, d.ids = chain(d.before, d.ids[0]), d.ids[1:]
	}
	d.after, d.ids = chain(d.after, id), append(d.ids, id)
	b.holders[id] = a
}

// KeepID gives party the deed to an id whose commit was refused before it came to
// the index, if that id is free. Only a machine that wraps the index may call it, in its ordered step.
func (x *Index) KeepID(party string, id ID) {
	x.ordered.Lock()
	defer x.ordered.Unlock()
	if s := x.state.Load(); s.row(id).entry == nil && !s.deeds.isRivals(party, id) {
		s.deeds.keep(party, id, commonDeeds)
	}
}

// load derives who holds each id from the accounts of a snapshot.
func (b *deedBook) load() {
	for _, a := range b.accounts {
		for _, queue := range a.deeds {
			for _, id := range queue.ids {
				b.holders[id] = a
			}
		}
	}
}

// own returns the id and its entry, if any, unless that is a rival's: then the zero ID and nil.
// A dry run passes over the caller's own plan, and must never pass over a rival's.
func (s *state) own(party string, id ID) (ID, *Entry) {
	e := s.get(id)
	if e != nil && e.Owner != party {
		return ID{}, nil
	}
	return id, e
}
