package records

// This file keeps notes: small records that expire, which a repeat of a request may need to find.

import "github.com/airpact/airpact/internal/provider/book"

const notePrefix = "f1n" // a name that package provider chooses

// NoteKey returns the key of a note.
func NoteKey(name string) string { return notePrefix + name }

// Note returns the records that keep a note until Expire is given a later time.
func Note(name string, value []byte, expires int64) []book.Put {
	key := NoteKey(name)
	return []book.Put{{Key: key, Value: value}, {Key: expiryKey(expires) + key, Value: []byte(key)}}
}
