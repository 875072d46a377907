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
	// Ended or Cancelled says how. Version 4 noted neither.
	Ended, Cancelled bool
}

// spent is a queue, the oldest first, which a snapshot can share as it does deeds.
type spent struct {
	flights []Spent
	// before is a hash chain over those that were dropped, and after goes on over the rest.
	before, after [32]byte
}

func (f Spent) chain(sum [32]byte) [32]byte {
	var room [57]byte
	link := binary.BigEndian.AppendUint64(append(append(room[:0], sum[:]...), f.ID[:]...), uint64(f.Closed))
	if state, known := f.State(); known {
		link = append(link, byte(state))
	}
	return sha256.Sum256(link)
}

// State returns the state in which the flight closed.
func (f Spent) State() (_ State, known bool) {
	if f.Cancelled {
		return Cancelled, true
	}
	return Ended, f.Ended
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
		if k.gated >= 5 {
			k.flag(&f.Ended)
			k.flag(&f.Cancelled)
		}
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

// Dropped is what the index remembers of an owner's flights whose tombstones it has dropped.
type Dropped struct {
	byID map[ID][]Spent
	// through is the cursor of the last. If the oldest have been lost, since is when the first of the rest closed.
	through uint64
	since   int64
}

// Dropped takes time in proportion to Spent.
func (x *Index) Dropped(owner string) Dropped {
	d, flights := Dropped{byID: map[ID][]Spent{}, through: x.Forgotten(owner)}, x.Spent(owner)
	for _, f := range flights {
		d.byID[f.ID] = append(d.byID[f.ID], f)
	}
	if len(flights) == maxSpent {
		d.since = flights[0].Closed
	}
	return d
}

// Closing returns how a flight that was open has closed, or nothing. An earlier or a later flight may have had its id.
func (d Dropped) Closing(open *Entry) Spent {
	flights := d.byID[open.ID]
	for _, f := range flights {
		if f.Closed >= open.StateSince || len(flights) == 1 {
			return f
		}
	}
	return Spent{}
}

// Excludes reports whether a flight that was open is surely not among them.
func (d Dropped) Excludes(open *Entry) bool {
	switch {
	case d.through <= open.Cursor:
		return true
	case open.former: // Its release noted no ids.
		return false
	}
	return len(d.byID[open.ID]) == 0 && d.since < open.StateSince
}
