package records

// This file stores stamps. A stamp must outlive its record, and yet their number must be bounded.
// So keys are hashed to a fixed number of shelves. A full shelf drops its oldest stamp and raises
// its floor, which then stands for every key that it lacks. That can refuse a request needlessly,
// but never lets a late one through.

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// stampsPrefix is followed by a shelf's number, in 2 bytes.
	stampsPrefix = "v1s"
	// The book holds at most shelves × shelfStamps stamps of records, and as many of calls, in under 6 MB.
	shelves, shelfStamps = 1 << 14, 8
)

// Stamp dates the latest write of a record, and outlives the record.
type Stamp struct {
	// Name is a hash of the record's key. A call that wrote the record leaves a stamp under its own name too.
	Name uint64
	// Basis is above any that a client had heard when that write was sent.
	Basis uint64
	// Deleted says that one of the writes was a deletion. In a call's stamp, it says that the record was absent.
	Deleted bool
}

// Shelf holds the latest stamps of the keys that hash to it.
type Shelf struct {
	shelfHead
	stamps []Stamp // oldest first
}

type shelfHead struct {
	// Writes keeps a shelf from ever having the same value twice.
	Writes uint64
	// Floor is the highest Basis of the stamps that have been dropped.
	Floor uint64
}

// ShelfOf returns the key of the shelf for a record, and the record's name there.
func ShelfOf(key string) (shelf string, name uint64) {
	sum := sha256.Sum256([]byte(key))
	number := binary.BigEndian.Uint16(sum[:]) % shelves
	return string(binary.BigEndian.AppendUint16([]byte(stampsPrefix), number)), binary.BigEndian.Uint64(sum[2:])
}

// ShelfOfCall returns the key of the shelf for a call's stamp. Calls have shelves
// of their own, so that the writes of one busy record do not push each other out.
func ShelfOfCall(name uint64) string {
	return string(binary.BigEndian.AppendUint16([]byte(stampsPrefix), uint16(shelves+name>>1%shelves)))
}

// DecodeShelf reads a shelf, which is empty if value is. It leaves out any basis
// above highest: that is from an index whose lineage has been lost.
func DecodeShelf(value []byte, highest uint64) (s Shelf, err error) {
	if len(value) == 0 {
		return s, nil
	}
	n, err := binary.Decode(value, binary.BigEndian, &s.shelfHead)
	size := binary.Size(Stamp{})
	if err != nil || (len(value)-n)%size != 0 {
		return s, ErrDamaged
	}
	s.stamps = make([]Stamp, (len(value)-n)/size)
	_, err = binary.Decode(value[n:], binary.BigEndian, s.stamps)
	s.stamps = slices.DeleteFunc(s.stamps, func(stamp Stamp) bool { return stamp.Basis > highest })
	if s.Floor > highest {
		s.Floor = 0
	}
	return s, err
}

// Get returns a record's stamp, and whether the shelf has it. If not, the Basis is the floor.
func (s Shelf) Get(name uint64) (Stamp, bool) {
	for _, stamp := range s.stamps {
		if stamp.Name == name {
			return stamp, true
		}
	}
	return Stamp{Name: name, Basis: s.Floor}, false
}

// With returns the shelf's value after a write that leaves some stamps.
func (s Shelf) With(added ...Stamp) []byte {
	stamps := slices.Clone(s.stamps)
	for _, stamp := range added {
		stamps = append(slices.DeleteFunc(stamps, func(old Stamp) bool { return old.Name == stamp.Name }), stamp)
	}
	s.Writes++
	for len(stamps) > shelfStamps {
		s.Floor, stamps = max(s.Floor, stamps[0].Basis), stamps[1:]
	}
	value, _ := binary.Append(nil, binary.BigEndian, s.shelfHead) // Both are of fixed size.
	value, _ = binary.Append(value, binary.BigEndian, stamps)
	return value
}

// HasOtherCall reports whether a shelf of calls has a stamp with the stem of a name, for another request. One stem has one shelf.
func (s Shelf) HasOtherCall(name uint64) bool {
	return slices.ContainsFunc(s.stamps, func(stamp Stamp) bool {
		return stamp.Name != name && index.CallStem(stamp.Name) == index.CallStem(name)
	})
}
