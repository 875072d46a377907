package records

// This file reads the records of a backup, and makes those that stand in for what a book has lost.

import (
	"encoding/binary"
	"strings"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/rules/index"
)

// Version is a draft or a kept record.
type Version struct {
	ID          index.ID
	Fingerprint index.Fingerprint
	Record
}

// ParseVersion reads a record, if it is a draft or a kept one. The result shares Details with value.
func ParseVersion(key string, value []byte) (v Version, ok bool) {
	if len(key) < draftBasisAt || !strings.HasPrefix(key, keptPrefix) && !strings.HasPrefix(key, draftPrefix) {
		return v, false
	}
	return Version{index.ID([]byte(key[len(draftPrefix):])), index.Fingerprint([]byte(key[draftVersionAt:])), decodeRecord(value)}, true
}

// ParseArchived returns the id in a key, if the key is of the archive.
func ParseArchived(key string) (index.ID, bool) { return parseID(key, archivePrefix) }

// ParseDraftID returns the id in a key, if the key is of a draft.
func ParseDraftID(key string) (id index.ID, ok bool) {
	return parseID(key[:min(len(key), len(draftPrefix)+len(id))], draftPrefix)
}

// ParseRemoved returns the last version of a raw entry, if the record notes that its removal was certified. Otherwise it returns nil.
func ParseRemoved(key string, value []byte) *index.Entry {
	if _, ok := parseID(key, removedPrefix); !ok {
		return nil
	}
	if e, err := index.DecodeEntry(value); err == nil && e.State == index.Cancelled {
		return e
	}
	return nil
}

func parseID(key, prefix string) (index.ID, bool) {
	id, ok := strings.CutPrefix(key, prefix)
	if !ok || len(id) != len(index.ID{}) {
		return index.ID{}, false
	}
	return index.ID([]byte(id)), true
}

// ParseExpiry returns a flight and when it was archived, if the record is the one that makes it expire.
func ParseExpiry(key string, value []byte) (id index.ID, archived int64, ok bool) {
	rest, ok := strings.CutPrefix(key, expiryPrefix)
	if !ok || len(value) > 0 || len(rest) != 8+len(id) {
		return id, 0, false
	}
	return index.ID([]byte(rest[8:])), int64(binary.BigEndian.Uint64([]byte(rest))), true
}

// ParseFlight returns the id in a key, if the key is of one flight's records and has it.
func ParseFlight(key string) (id index.ID, ok bool) {
	for _, prefix := range [...]string{draftPrefix, keptPrefix, archivePrefix, StepPrefix, toldPrefix, unrecordedPrefix} {
		if rest, ok := strings.CutPrefix(key, prefix); ok && len(rest) >= len(id) {
			return index.ID([]byte(rest)), true
		}
	}
	id, _, ok = ParseExpiry(key, nil)
	return id, ok
}

// ParseListed returns the name in a key, if the key is of an operator's list.
func ParseListed(key string) (Name, bool) {
	rest, ok := strings.CutPrefix(key, ListPrefix)
	if !ok {
		return Name{}, false
	}
	return decodeRecord([]byte(rest)).Name, true
}

// Samples visits the flights of the local book, once for each record, until visit returns false.
func (s Store) Samples(visit func(index.ID, Name) bool) error {
	return s.Book.Scan(book.Range{Start: draftPrefix, End: book.Prefix(keptPrefix).End}, func(key string, value []byte) bool {
		v, ok := ParseVersion(key, value)
		return !ok || visit(v.ID, v.Name)
	})
}

// KeepName returns the records that keep a flight in its operator's list when its
// details are lost: a kept record with the zero fingerprint, which no version has.
func KeepName(id index.ID, name Name) []book.Put {
	var none index.Fingerprint
	return []book.Put{{Key: keptPrefix + string(id[:]) + string(none[:]), Value: Record{Name: name}.encode()}, {Key: name.listKey()}}
}

// ArchiveLost returns the records that archive a flight whose tombstone is gone.
func ArchiveLost(e *index.Entry, now int64) []book.Put {
	return []book.Put{{Key: archivePrefix + string(e.ID[:]), Value: e.Append(nil)}, ExpireFlight(e.ID, now)}
}

// ExpireFlight returns the record that makes a closed flight's records go once Expire is given a later time.
func ExpireFlight(id index.ID, closed int64) book.Put {
	return book.Put{Key: expiryKey(closed) + string(id[:])}
}

// NoteUnrecorded returns the records that say, until it expires, that a flight's archived entry was made from a backup's.
func NoteUnrecorded(id index.ID, now int64) []book.Put {
	key := unrecordedPrefix + string(id[:])
	return []book.Put{{Key: key}, {Key: expiryKey(now) + key, Value: []byte(key)}}
}

// Unrecorded reports whether a closed flight has that note.
func (s Store) Unrecorded(id index.ID) (bool, error) {
	_, found, err := s.Book.Get(unrecordedPrefix + string(id[:]))
	return found, err
}
