package access

// This file keeps in a node's folder what a book cannot say once it has lost writes: that it has, and
// who was suspended. A node that starts, or hears of a cut (cuts.go), puts that into the book before it lets any caller in.

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/provider/records"
)

const (
	// cutPrefix and the name of a cut say that the credentials which it left have been unconfirmed.
	cutPrefix = SettingsPrefix + "c"
	// suspendedFile has a JSON object with the Revision of each suspended operator.
	suspendedFile = "suspended.json"
	// suspendedSumFile has that file's checksum. It stands apart, since 89deb96 takes each key of the object for an operator.
	suspendedSumFile = "suspended.sum"
)

type aside struct {
	folder string
	cuts   *Cuts
	// turn is held to use suspended, which is what its file says.
	turn      chan struct{}
	suspended map[string]uint64
	// unproved says that the file lacks its checksum, and must be written again.
	unproved bool
	// doubted says that it fails a checksum that it has. It is damaged, or else 89deb96 has written it since.
	doubted bool
	// recalled is the era of the book (package backup) in which it was last given what the folder says, or 0.
	recalled atomic.Uint64
	// changed is set if the book's suspensions may differ from the file's.
	changed atomic.Bool
}

// operatorRecord is what the book holds of an operator.
type operatorRecord struct {
	client.OperatorSettings
	// Revision rises with each write, and is above the pool's position then, so it does even if the book loses writes.
	Revision uint64 `json:"revision,omitempty"`
}

func (a *aside) open(folder string, cuts *Cuts, logger *slog.Logger) error {
	a.folder, a.cuts, a.turn = folder, cuts, make(chan struct{}, 1)
	if folder == "" {
		return nil
	}
	text, err := os.ReadFile(filepath.Join(folder, suspendedFile))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%s: %w; remove it, and the node writes it again", suspendedFile, err)
	}
	// One flipped bit turns fleet-1 into fleet-3, who would then be suspended at every node. A list of 89deb96 has no checksum yet.
	sum, err := os.ReadFile(filepath.Join(folder, suspendedSumFile))
	a.unproved = string(sum) != hashText(sha256.Sum256(text))
	a.doubted = a.unproved && !errors.Is(err, os.ErrNotExist)
	if json.Unmarshal(text, &a.suspended) != nil {
		a.suspended, a.doubted = nil, true
	}
	if a.doubted {
		logger.Warn(suspendedFile + " fails its check, so it will be written again from the book")
	}
	return nil
}

// settled reports whether the book of an era has all that the folder says.
func (a *aside) settled(era uint64) bool {
	return (a.folder == "" || a.recalled.Load() == era) && len(a.cuts.names()) == 0
}

// MayShip reports whether the book is fit to be shipped as a backup. A book that has just been cut short still has
// its old name, and would take the place of the backup that has what it lost. So it must first record the cut.
func (g *Gate) MayShip() bool {
	return !g.backups.Closed() && g.Unsettled() == nil && len(g.aside.cuts.names()) == 0
}

// Cuts returns the records of which the book gains one whenever its log is cut short.
func (Restorer) Cuts() book.Range { return book.Prefix(cutPrefix) }

// keepAside keeps the folder level with the book, until ctx ends and stop has been called.
func (g *Gate) keepAside(ctx context.Context) (stop func()) {
	a := &g.aside
	g.duties.Every(ctx, settingsInterval, func() {
		if a.folder == "" || a.settled(g.backups.Era()) && !a.changed.Load() {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, attempts.DutyTimeout)
		defer cancel()
		if g.Unsettled() != nil || g.backups.Closed() || g.freshAccess(ctx) != nil {
			return
		}
		a.changed.Store(false)
		g.keepSuspended()
	})
	return g.book.Watch(operatorPrefix, func(book.Event) { a.changed.Store(true) })
}

// keepSuspended gives the folder the book's suspensions. They hold without that, so a failure is only logged.
func (g *Gate) keepSuspended() {
	if g.aside.folder == "" {
		return
	}
	if err := g.saveSuspended(); err != nil {
		g.logger.Warn("cannot keep the list of suspended operators outside the book", "error", err)
	}
}

func (g *Gate) saveSuspended() error {
	a, names := &g.aside, map[string]uint64{}
	a.turn <- struct{}{}
	defer func() { <-a.turn }()
	err := g.book.Scan(book.Prefix(operatorPrefix), func(key string, value []byte) bool {
		var set operatorRecord
		if json.Unmarshal(value, &set) == nil && set.Suspended {
			names[strings.TrimPrefix(key, operatorPrefix)] = set.Revision
		}
		return true
	})
	if g.backups.Closed() || !a.settled(g.backups.Era()) { // A restore may have emptied the book before that scan.
		a.changed.Store(true)
		return nil
	}
	if err != nil || maps.Equal(names, a.suspended) && !a.unproved {
		return err
	}
	a.suspended, a.doubted = names, false
	err = writeSuspended(a.folder, names)
	a.unproved = err != nil
	return err
}

// freshAccess is freshBook for a decision on who may do what.
func (g *Gate) freshAccess(ctx context.Context) error {
	if err := g.logs.FreshBook(ctx); err != nil {
		return err
	}
	return g.settleAside(ctx)
}

// settleAside must follow the barrier of a decision on who may do what.
func (g *Gate) settleAside(ctx context.Context) error {
	a, era := &g.aside, g.backups.Era()
	if a.settled(era) {
		return nil
	}
	select {
	case a.turn <- struct{}{}:
		defer func() { <-a.turn }()
	case <-ctx.Done():
		return fail.Unavailable(fail.TheBook, ctx.Err())
	}
	if !a.settled(era) {
		if err := g.recallAside(ctx); err != nil {
			return fail.Unavailable(fail.TheBook, err)
		}
		a.recalled.Store(era)
	}
	return nil
}

// recallAside suspends again each operator whose record in the book is older than its suspension, or missing.
// A book that was cut may also lack revocations, so its credentials and logins must be confirmed.
func (g *Gate) recallAside(ctx context.Context) error {
	cuts := g.aside.cuts.names()
	cut := len(cuts) > 0
	suspended := g.aside.suspended
	// A list that fails its sum may be one that 89deb96 has rewritten, until the gate. Even so, a sound book knows better.
	bookIsSound := !cut && g.backups.IsUsed()
	if g.aside.doubted && (bookIsSound || g.index.Charter().InForce() >= 5) {
		suspended = nil
	}
	for name, revision := range suspended {
		err := g.logs.RetryBook(ctx, func() (book.Txn, error) {
			key := operatorPrefix + name
			was, found, err := g.book.Get(key)
			var record operatorRecord
			if found {
				err = json.Unmarshal(was, &record)
			}
			undated := revision == 0 && record.Revision == 0 // An earlier release wrote both.
			if err == nil && found && record.Revision >= revision && (!undated || !cut || record.Suspended) {
				err = errRecalled
			}
			record.Suspended, record.Revision = true, revision
			value, _ := json.Marshal(record) // It holds only numbers and flags.
			return book.Txn{Conditions: []book.Condition{book.Unchanged(key, was)}, Puts: []book.Put{{Key: key, Value: value}}}, err
		})
		if err != nil && !errors.Is(err, errRecalled) {
			return err
		}
	}
	if !cut {
		return nil
	}
	for _, name := range cuts {
		done := cutPrefix + name
		for _, prefix := range [...]string{credentialPrefix, loginsKey} {
			if err := g.unconfirmAll(ctx, book.Prefix(prefix), done); err != nil {
				return err
			}
		}
		// If a sibling has finished first, the subjects may have been confirmed since.
		last := book.Txn{Conditions: []book.Condition{book.Absent(done)}, Puts: append(g.unconfirmSubjects(), book.Put{Key: done, Value: []byte("true")})}
		if err := g.book.Do(ctx, last); err != nil && !errors.Is(err, book.ErrCondition) {
			return err
		}
	}
	g.logger.Warn("the book was cut short, so issued credentials and logins are refused until 'airpact credentials confirm'")
	return g.aside.cuts.close(cuts)
}

// unconfirmAll stops once the book has the key done, since a sibling has then finished, and some may have been confirmed again.
func (g *Gate) unconfirmAll(ctx context.Context, rest book.Range, done string) error {
	for {
		if _, finished, err := g.book.Get(done); finished || err != nil {
			return err
		}
		txn := book.Txn{Conditions: []book.Condition{book.Absent(done)}}
		var damage error
		err := g.book.Scan(rest, func(key string, value []byte) bool {
			if len(value) == 0 { // It is revoked.
				return true
			}
			var next []byte
			if next, damage = unconfirmed(key, value); !slices.Equal(next, value) {
				txn.Conditions, txn.Puts = append(txn.Conditions, book.Equals(key, slices.Clone(value))), append(txn.Puts, book.Put{Key: key, Value: next})
			}
			return damage == nil && len(txn.Puts) < records.BatchRecords
		})
		if err := errors.Join(err, damage); err != nil || len(txn.Puts) == 0 {
			return err
		}
		if err := g.book.Do(ctx, txn); err == nil {
			rest = rest.After(txn.Puts[len(txn.Puts)-1].Key)
		} else if !errors.Is(err, book.ErrCondition) {
			return err
		}
	}
}

// errRecalled means that the book has a suspension already, or something later.
var errRecalled = errors.New("the book is no older than the folder")
