// Package backup saves a provider's book, and brings it back after every copy was lost.
//
// A backup knows nothing of what came after it. A credential in it may have been revoked since, and a
// pass may have been read by a thief. Nor can it be mixed with a book that has gone on without it,
// since nothing says which of two records is the later. So there is one rule:
//
// A restore fills a book that nobody has used, all or nothing, and trusts nothing from before.
//
// The book serves nobody while it is filled (state.go). The last step replaces every pass and end secret,
// retires the built-in credentials, and opens the book (restore.go). Flights are the one thing
// that a restore can learn more of, since the index has moved on without the book (flights.go), or lacks
// some of their changes (undone.go, successor.go). Their details are all that a book in use takes from a backup (details.go).
package backup

import (
	"context"
	"io"
	"math"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// extraPrefix starts the keys that are in a backup only. They sort after every key of the book.
	extraPrefix = "z"
	// entryPrefix and an id hold an entry of the index. The book has a flight's plan only once the
	// flight has closed, so without these a flight that closed after the backup could not be read.
	entryPrefix = extraPrefix + "1"
	// heldPrefix and the key of a step hold one that the book had yet to get.
	heldPrefix = extraPrefix + "2"
	// poolPatience is how long a backup waits for the pool, which it can do without.
	poolPatience = time.Second
)

// Source is a whole backup, from a file or from anywhere else.
type Source interface {
	// Each visits the records in key order until visit fails. A value is valid only during its visit.
	// Each is called several times, and must give the same records every time.
	Each(visit func(key string, value []byte) error) error
}

// Provider is what a Keeper needs of the provider whose book it keeps.
type Provider interface {
	// Fresh returns once the local index shows all that was acknowledged before.
	Fresh(ctx context.Context) error
	// Owns reports whether an entry is one of the provider's flights.
	Owns(*index.Entry) bool
	// FlightIDs returns the ids that a flight with this name may have.
	FlightIDs(records.Name) []index.ID
	// Unsaved returns the changes of flights that this node has seen in the pool's log, and the book may lack.
	Unsaved() []Change
	// HeldSteps returns the records of the timelines' steps that the book may have yet to get.
	HeldSteps() []book.Put
	// Descends reports whether e is the same version of a flight as was, or followed from it.
	Descends(e, was *index.Entry) bool
	// FlagFlight returns the records that flag a flight as undone, whose operator was told of another version than the one that stands.
	FlagFlight(told, stands *index.Entry) []book.Put
	// FlagRaw returns those that flag a raw entry, and FlagSet those that flag the import of its set.
	FlagRaw(Raw) []book.Put
	FlagSet(Raw) []book.Put
	// HasLost reports whether v has the details of e, and the local book does not.
	HasLost(e *index.Entry, v records.Version) (bool, error)
	// Retention is how long a closed flight's records are kept.
	Retention() time.Duration
	// Event returns the record that tells the provider of a backup or a restore.
	Event(kind, what string) book.Put

	// Spared returns the prefixes of the records that outlast a restore.
	Spared() []string
	// Unfinished returns the prefixes of the records from which ReplacePasses goes on, after a restore that was cut short.
	Unfinished() []string
	// Recognise refuses a backup that is not this provider's. Otherwise it returns the
	// function that builds the provider's part of the transaction which opens the book.
	Recognise(Source) (opening func() (book.Txn, error), err error)
	// Distrust returns a backup's record as the book is to have it, or false if it is to be left out.
	Distrust(key string, value []byte) (_ []byte, keep bool, _ error)
	// ReplacePasses gives every flight a new pass and end secret. It begins only if the condition holds.
	ReplacePasses(context.Context, book.Condition) error
	// Describe adds to the answer of a restore what its administrator must do or check.
	Describe(*client.Restored)
}

// Change is one change of a flight in the index.
type Change struct {
	Entry *index.Entry
	// Filed says that it is the flight's first.
	Filed bool
}

// Keeper backs up and restores one provider's book, at one node. It is safe for concurrent use.
type Keeper struct {
	id       string
	provider Provider
	index    *index.Index
	book     *book.Book
	records  records.Store
	watched
}

// New returns the Keeper of the provider with this id. Call stop once it is no longer needed.
func New(id string, provider Provider, x *index.Index, b *book.Book) (_ *Keeper, stop func()) {
	k := &Keeper{id: id, provider: provider, index: x, book: b, records: records.Store{Book: b}}
	return k, b.Watch(stateKey, func(book.Event) { k.readState() })
}

// Owner names a book in its backups, so that none is restored at another provider.
func Owner(pool, provider string) string { return pool + "/" + provider }

func (k *Keeper) owner() string { return Owner(k.index.Charter().Pool, k.id) }

// Save writes every record of the book to w, once it has recorded where the request came from.
// While the pool has no majority, it takes the index's entries as this node last saw them.
func (k *Keeper) Save(ctx context.Context, from string, w io.Writer) error {
	if err := k.book.Do(ctx, book.Txn{Puts: []book.Put{k.provider.Event(client.EventBackup, "downloaded from "+from)}}); err != nil {
		return err
	}
	freshen := func() error {
		ctx, cancel := context.WithTimeout(ctx, poolPatience)
		defer cancel()
		return k.provider.Fresh(ctx)
	}
	stale := freshen()
	if stale != nil {
		// An index that was emptied, or is far behind the book, would leave flights out.
		if archived, err := k.records.Watermark(); err != nil || k.index.Cursor() < max(archived, 1) {
			return stale
		}
	}
	// The index is read before the book's moment, for flights that leave it, and after, for those that are filed or changed.
	entries := map[index.ID]*index.Entry{}
	addFlights(entries, k.index, k.id)
	held := map[string][]byte{} // So are the steps that are on their way to the book.
	k.addHeld(held)
	return k.book.Backup(ctx, k.owner(), func() []book.Put {
		if stale == nil {
			_ = freshen() // If the pool has just stopped, this node's copy must do.
		}
		addFlights(entries, k.index, k.id)
		k.addHeld(held)
		extra := append(entryRecords(entries), successorRecords(k.index, k.id)...)
		for key, value := range held {
			extra = append(extra, book.Put{Key: heldPrefix + key, Value: value})
		}
		return extra
	}, w)
}

func (k *Keeper) addHeld(into map[string][]byte) {
	for _, step := range k.provider.HeldSteps() {
		into[step.Key] = step.Value
	}
}

// SaveStopped is Save for a book and an index that have been read from the folder of a provider's stopped node.
func SaveStopped(provider string, b *book.Machine, x *index.Index, w io.Writer) error {
	entries := map[index.ID]*index.Entry{}
	addFlights(entries, x, provider)
	extra := append(entryRecords(entries), successorRecords(x, provider)...)
	return b.Backup(Owner(x.Charter().Pool, provider), func() []book.Put { return extra }, w)
}

func entryRecords(entries map[index.ID]*index.Entry) (extra []book.Put) {
	for id, e := range entries {
		extra = append(extra, book.Put{Key: entryPrefix + string(id[:]), Value: e.Append(nil)})
	}
	return extra
}

// addFlights reads live flights first, so one that closes meanwhile is among the tombstones, or else in the archive.
func addFlights(into map[index.ID]*index.Entry, x *index.Index, provider string) {
	live, _ := x.All()
	for e := range live {
		if records.IsFlightOf(provider, e) {
			into[e.ID] = e
		}
	}
	for _, e := range x.Tombstones(provider, 0, math.MaxInt) {
		into[e.ID] = e
	}
}

// outside returns the ranges of keys that have none of some prefixes.
func outside(prefixes []string) (ranges []book.Range) {
	start := ""
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		ranges, start = append(ranges, book.Range{Start: start, End: prefix}), book.Prefix(prefix).End
	}
	return append(ranges, book.Range{Start: start})
}
