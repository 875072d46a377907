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
// some of their changes (undone.go, successor.go). So a backup also lists what the provider holds there (listing.go).
// Flights' details are all that a book in use takes from a backup (details.go).
// One backup after another can be given as the changes between them (follow.go), for package shipping.
package backup

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// extraPrefix starts the keys that are in a backup only. They sort after every key of the book.
	extraPrefix = "z"
	// heldPrefix and the key of a step, or of a piece of a track, hold one that the book had yet to get.
	heldPrefix = extraPrefix + "2"
	// poolPatience is how long a backup waits for the pool, which it can do without.
	poolPatience = time.Second
	// BookPatience is how long a backup that accepts loss waits for each answer from the book.
	BookPatience = 2 * time.Second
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
	// Stored lists what the provider holds at the end of its nodes' furthest log, for use while the pool is away.
	// It fails if it could not read every node's log, and then returns the best listing that it has, or nil.
	Stored(ctx context.Context) (*Listing, error)
	// Owns reports whether an entry is one of the provider's flights.
	Owns(*index.Entry) bool
	// FlightIDs returns the ids that a flight with this name may have.
	FlightIDs(records.Name) []index.ID
	// Unsaved returns the changes of flights that this node has seen in the pool's log, and the book may lack.
	Unsaved() []Change
	// HeldSteps returns the records of the timelines' steps that the book may have yet to get.
	HeldSteps() []book.Put
	// HeldTracks returns those of the position reports that wait in memory.
	HeldTracks() []book.Put
	// Descends reports whether e is the same version of a flight as was, or followed from it.
	Descends(e, was *index.Entry) bool
	// FlagFlight returns the records that flag a flight as undone, whose operator was told of another version than the one that stands.
	FlagFlight(told, stands *index.Entry) []book.Put
	// FlagRaw returns those that flag a raw entry, and FlagSet those that flag the import of its set.
	FlagRaw(Raw) []book.Put
	FlagSet(Raw) []book.Put
	// FlagTerms returns those that flag the provider's terms, since the index lacks these.
	FlagTerms([]index.Closure) []book.Put
	// HasLost reports whether v has the details of e, and the local book does not.
	HasLost(e *index.Entry, v records.Version) (bool, error)
	// Retention is how long a closed flight's records are kept.
	Retention() time.Duration
	// Event returns the record that tells the provider of a backup or a restore.
	Event(kind, what string) book.Put
	// Cuts returns the records of which the book gains one whenever its log is cut short.
	Cuts() book.Range

	// Spared returns the prefixes of the records that outlast a restore.
	Spared() []string
	// Recognise refuses a backup that is not this provider's. Otherwise it returns the
	// function that builds the provider's part of the transaction which opens the book.
	Recognise(Source) (opening func() (book.Txn, error), err error)
	// Distrust returns a backup's record as the book is to have it, or false if it is to be left out.
	Distrust(key string, value []byte) (_ []byte, keep bool, _ error)
	// OrderPasses returns the records that order a new pass and end secret for every flight. A duty carries that out.
	OrderPasses() []book.Put
	// ReplacePasses returns once the book has no such order left.
	ReplacePasses(context.Context) error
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

// Owner is that of this Keeper's book.
func (k *Keeper) Owner() string { return Owner(k.index.Charter().Pool, k.id) }

// Save writes every record of the book to w, once it has recorded where the request came from.
// While the pool has no majority, it lists the index as this node last saw it, and as the provider's logs go on from there.
// It then refuses unless it can read the log of every node, since any of them may have given a clearance that the rest lack.
func (k *Keeper) Save(ctx context.Context, from string, w io.Writer) error {
	if err := k.record(ctx, from); err != nil {
		return err
	}
	read, err := k.beginExtras(ctx)
	if err != nil {
		return err
	}
	if read.poolIsAway {
		if read.stored, err = k.provider.Stored(ctx); err != nil {
			return fail.New(http.StatusServiceUnavailable, "not_ready", "the pool is away, and %v", Unread(err))
		}
	}
	return k.book.Backup(ctx, k.Owner(), func() []book.Put { return k.finishExtras(ctx, read).all() }, w)
}

// SaveAcceptingLoss is Save for a provider that lacks a node. A book that loses one while the pool is away takes no writes,
// and may pass no barrier. So this then writes the local copy, and claims nothing after that was last known to be whole.
func (k *Keeper) SaveAcceptingLoss(ctx context.Context, from string, w io.Writer) error {
	tryBook := func(try func(context.Context) error) {
		ctx, cancel := context.WithTimeout(ctx, BookPatience)
		defer cancel()
		_ = try(ctx) // The backup does without.
	}
	tryBook(func(ctx context.Context) error { return k.record(ctx, from) })
	read, err := k.beginExtras(ctx)
	if err != nil {
		return err
	}
	if read.poolIsAway {
		read.stored, _ = k.provider.Stored(ctx) // It gives the best that it has.
	}
	tryBook(k.book.Barrier)
	read.before.Reach = min(read.before.Reach, k.book.FreshAt())
	return k.book.BackupLocal(k.Owner(), func() []book.Put { return k.finishExtras(ctx, read).all() }, w)
}

func (k *Keeper) record(ctx context.Context, from string) error {
	return k.book.Do(ctx, book.Txn{Puts: []book.Put{k.provider.Event(client.EventBackup, "downloaded from "+from)}})
}

// Unread explains the refusal of a backup for which some nodes' logs could not be read.
func Unread(why error) error {
	return fmt.Errorf("a backup could lack the last clearances, since not every node's log of the index can be read: %w\n"+
		"Bring those nodes back. If their logs are lost for good, use 'airpact backup --accept-loss'", why)
}

// SaveStopped is Save for a book and listings that have been read from the folders of a provider's stopped nodes.
func SaveStopped(owner string, b *book.Machine, committed, stored *Listing, w io.Writer) error {
	return b.Backup(owner, newExtras(committed, stored, nil).all, w)
}

// outside returns the ranges of keys that have none of some prefixes.
func outside(prefixes []string) (ranges []book.Range) {
	start := ""
	for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
		ranges, start = append(ranges, book.Range{Start: start, End: prefix}), book.Prefix(prefix).End
	}
	return append(ranges, book.Range{Start: start})
}
