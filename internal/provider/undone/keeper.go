// Package undone says how far an answer can be relied on, and makes sure that an operator learns when the pool undoes what it was told.
//
// Before any answer shows a version of a flight that is not certified, the book records
// that version. A refused plan leaves no such record. Whoever finds that a fresh index
// neither holds the recorded version nor one that followed from it records the loss, and
// the flight is flagged from then on:
//
//   - A flight that the index has lost is archived as cancelled, so nothing can refile it. The flag is
//     lifted if the branch that lacked it is undone in turn.
//   - A flight with another version in force, or without a take-off, a declaration or an alarm, is flagged until its operator
//     gives it a new token or closes it.
//
// Custodians (custody.go) and authorities (raw.go) have notes of the same kind.
package undone

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/logs"
	"github.com/airpact/airpact/internal/provider/lookup"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// Log is the part of the index's replica that a Keeper uses.
type Log interface {
	attempts.Branches
	// IsCertified and AwaitCertified take a cursor of the index.
	IsCertified(cursor uint64) bool
	AwaitCertified(ctx context.Context, cursor uint64) error
}

// Provider is what a Keeper asks of its provider, and tells it.
type Provider interface {
	// RetentionUS is how long the book keeps a closed flight.
	RetentionUS() int64
	// Removed returns the note of a raw entry's removal, or nil.
	Removed(id index.ID) *index.Entry
	// LookAt says that a flight has become news for being undone, or has ceased to be.
	LookAt(id index.ID)
	// DropNews forgets a flight's news, and tells nobody.
	DropNews(id index.ID)
	// FlagDeclared replaces the set of flights in custody whose declarations are undone.
	FlagDeclared(flights map[index.ID]bool)
}

// Config is what a Keeper works with.
type Config struct {
	// ID is the provider's.
	ID       string
	Provider Provider
	Index    *index.Index
	Log      Log
	Book     *book.Book
	Logs     *logs.Pair
	Flights  *lookup.Finder
	Logger   *slog.Logger
}

// Keeper keeps those records at one node. It is safe for concurrent use.
type Keeper struct {
	id       string
	provider Provider
	index    *index.Index
	log      Log
	book     *book.Book
	records  records.Store
	logs     *logs.Pair
	flights  *lookup.Finder
	logger   *slog.Logger

	resets   resets
	reviewer reviewer
	// reviewingDeclared is held while the flags of the flights in custody are worked out.
	reviewingDeclared *semaphore.Weighted
}

// New returns a Keeper that follows the index until stop is called.
func New(c Config) (k *Keeper, stop func()) {
	k = &Keeper{
		id: c.ID, provider: c.Provider, index: c.Index, log: c.Log, book: c.Book, records: records.Store{Book: c.Book},
		logs: c.Logs, flights: c.Flights, logger: c.Logger, reviewingDeclared: semaphore.NewWeighted(1),
	}
	return k, c.Index.Observe(&k.resets)
}

// resets counts the lineages that have ended. It is an index.Observer.
type resets struct{ atomic.Uint64 }

func (*resets) Changed(index.Change)   {}
func (r *resets) Reset(index.Position) { r.Add(1) }

// ErrIndexReplaced stops a duty whose lineage has ended.
var ErrIndexReplaced = errors.New("the index was replaced during a duty")
