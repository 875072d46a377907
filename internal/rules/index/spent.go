package index

import (
	"crypto/sha256"
	"encoding/binary"
)

// A provider's book keeps a closed flight's id from being used again, once the index has dropped its
// tombstone. If the book is lost, a backup lacks the latest of those, and a repeat of a cancelled
// filing would reserve its sky again. So the index keeps each provider's latest ids, for a new book to take.

// maxSpent is how many a provider has: about five days of them in the busiest pool that is planned for.
const maxSpent = 1 << 16

// Spent is the id of a flight whose tombstone has been dropped, and when it closed.
type Spent struct {
	ID     ID
	Closed int64
}

// spent is a queue, the oldest first, which a snapshot can share as it does deeds.
type spent struct {
	flights []Spent
	// before is a hash chain over those that were dropped, and after goes on over the rest.
	before, after [32]byte
}

func (f Spent) chain(sum [32]byte) [32]byte {
	var link [56]byte
	return sha256.Sum256(binary.BigEndian.AppendUint64(append(append(link[:0], sum[:]...), f.ID[:]...), uint64(f.Closed)))
}

func (q *spent) add(f Spent) {
	if len(q.flights) == maxSpent {
		q.before, q.flights = q.flights[0].chain(q.before), q.flights[1:]
	}
	q.after, q.flights = f.chain(q.after), append(q.flights, f)
}

func (q *spent) fields(k *codec) {
	k.array(q.before[:])
	if k.hashing {
		k.array(q.after[:])
		return
	}
	list(k, &q.flights, maxSpent, func(f *Spent) {
		k.array(f.ID[:])
		number(k, &f.Closed)
	})
	if k.reading {
		q.after = q.before
		for _, f := range q.flights {
			q.after = f.chain(q.after)
		}
	}
}

// Spent returns an owner's latest flights whose tombstones have been dropped, the oldest first. They must not be modified.
func (x *Index) Spent(owner string) []Spent {
	x.ordered.Lock()
	defer x.ordered.Unlock()
	if a := x.state.Load().accounts[owner]; a != nil {
		return a.spent.flights
	}
	return nil
}
