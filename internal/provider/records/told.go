package records

// This file keeps what operators have been told of flights on the word of a bare
// majority. The index may lose such a version, and the book must then know that it did.
// A healthy pool writes none of these records.

import (
	"encoding/binary"
	"strings"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	toldPrefix = "f1t" // id: a Loss in one byte, and an entry
	earlyKey   = "f1u" // the highest cursor that was archived before it was certified
)

// Loss says what the index has lost of a flight that its operator was told of.
type Loss uint8

// The losses.
const (
	NothingLost Loss = iota
	VersionLost      // the flight has another version in its place
	FlightLost       // the index knows nothing of the flight
	// openFlightLost is how FlightLost is stored with WasOpen.
	openFlightLost
	// forked is added to a loss that is stored with Forked.
	forked Loss = 0x80
	// based is added to a loss that is followed by a Basis, in eight bytes.
	based Loss = 0x40
)

// Told is the version of a flight that its operator goes by. After a VersionLost
// it is the version that was then in force, and after a FlightLost it is closed.
type Told struct {
	Loss  Loss
	Entry *index.Entry
	// WasOpen says that a flight which is lost was open when its operator was told of it.
	WasOpen bool
	// Forked says that the flight has had a loss since it was last without a record.
	Forked bool
	// Basis is 0 unless the version had a declaration or an alarm that was not certified. It then names the branch that had the last,
	// since a later declaration on another branch would pass for one that followed from it.
	// It may instead name the place of a refusal that was not certified, and left this version in force.
	Basis uint64
	// stored is the record as it was read, so that no transaction replaces a later one.
	stored []byte
}

func toldKey(id index.ID) string { return toldPrefix + string(id[:]) }

// Told returns a flight's record, or nil.
func (s Store) Told(id index.ID) (*Told, error) {
	value, found, err := s.Book.Get(toldKey(id))
	switch {
	case !found:
		return nil, err
	case len(value) <= 8 || Loss(value[0])&^(forked|based) > openFlightLost:
		return nil, ErrDamaged
	}
	head, entry := Loss(value[0]), value[1:]
	loss := head &^ (forked | based)
	told := &Told{Loss: min(loss, FlightLost), WasOpen: loss == openFlightLost, Forked: head&^based != NothingLost, stored: value}
	if head&based != 0 {
		told.Basis, entry = binary.BigEndian.Uint64(entry), entry[8:]
	}
	told.Entry, err = index.DecodeEntry(entry)
	return told, err
}

// Replace returns the transaction that puts a record in the place of t, which may be nil.
func (t *Told) Replace(loss Loss, e *index.Entry) book.Txn { return t.ReplaceOn(0, loss, e) }

// ReplaceOn is Replace for a record with a Basis.
func (t *Told) ReplaceOn(basis uint64, loss Loss, e *index.Entry) book.Txn {
	var stored []byte
	if t != nil {
		stored = t.stored
		if loss == FlightLost && t.Loss == NothingLost && !t.Entry.State.Closed() {
			loss = openFlightLost
		}
		if t.Forked {
			loss |= forked
		}
	}
	head := []byte{byte(loss)}
	if basis != 0 {
		head = binary.BigEndian.AppendUint64([]byte{byte(loss | based)}, basis)
	}
	return book.Txn{
		Urgent: true, Conditions: []book.Condition{book.Unchanged(toldKey(e.ID), stored)},
		Puts: []book.Put{{Key: toldKey(e.ID), Value: e.Append(head)}},
	}
}

// Drop adds the deletion of t to a transaction, and reports whether that has room for more.
func (t *Told) Drop(txn *book.Txn) bool {
	key, size := toldKey(t.Entry.ID), 0
	txn.Conditions, txn.Deletes = append(txn.Conditions, book.Equals(key, t.stored)), append(txn.Deletes, key)
	for _, condition := range txn.Conditions {
		size += condition.SizeBytes()
	}
	return len(txn.Deletes) < BatchRecords && size < batchBytes
}

// ToldAfter returns, in order, up to BatchRecords of the flights above after that have a record.
func (s Store) ToldAfter(after index.ID) (ids []index.ID, err error) {
	err = s.Book.Scan(book.Prefix(toldPrefix).After(toldKey(after)), func(key string, _ []byte) bool {
		ids = append(ids, index.ID([]byte(key[len(toldPrefix):])))
		return len(ids) < BatchRecords
	})
	return ids, err
}

// WatchTold calls changed whenever a flight's record changes, and reset when any may have. Both must be brief.
func (s Store) WatchTold(changed func(index.ID), reset func()) (stop func()) {
	return s.Book.Watch(toldPrefix, func(e book.Event) {
		if e.Reset {
			reset()
		} else {
			changed(index.ID([]byte(strings.TrimPrefix(e.Key, toldPrefix))))
		}
	})
}

// Early returns the highest cursor that was archived before it was certified. Up to there, the
// archive may hold what the pool has since undone.
func (s Store) Early() (uint64, error) { return s.number(earlyKey) }

// NoteEarly returns the record that sets Early.
func NoteEarly(cursor uint64) book.Put { return book.Put{Key: earlyKey, Value: number(cursor)} }
