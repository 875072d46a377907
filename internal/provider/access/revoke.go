package access

// This file revokes credentials, and keeps the book's revocations level with the folder's (revocations.go).

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/fail"
)

// unwrittenWait is how long a revocation that is in force waits for a book that may be taking no writes.
const unwrittenWait = time.Second

// Revoke withdraws an issued credential. Its operator's flights stay, with new passes and end secrets.
// That holds too for one that the book has lost.
func (g *Gate) Revoke(ctx context.Context, c Caller, id string) error {
	if err := c.MustBeProvider(); err != nil {
		return err
	}
	if err := CheckName("id", id); err != nil {
		return err
	}
	if err := g.logs.FreshBook(ctx); err != nil {
		return err
	}
	txn, awaited, err := g.revocation(ctx, id)
	if err != nil {
		return err
	}
	if g.mayTakeNoWrite() {
		err = g.revokeAside(ctx, id, txn)
	} else {
		err = g.logs.WriteBook(ctx, txn)
	}
	if err != nil {
		return err
	}
	_ = g.revocations.advance(written, id) // The book has it, and keepRevocations tries again.
	return g.seals.Finish(ctx, awaited...)
}

// mayTakeNoWrite reports whether the book may be waiting for the pool, and siblings can be told of a revocation without it.
func (g *Gate) mayTakeNoWrite() bool {
	return g.revocations != nil && g.book.PoolVersion() >= 5 && g.log.Available() != nil
}

// revokeAside puts a revocation in force before it tries the book, since a write that waits holds up barriers too.
func (g *Gate) revokeAside(ctx context.Context, id string, txn book.Txn) error {
	if err := g.revocations.advance(unwritten, id); err != nil {
		return fail.Unavailable(fail.TheBook, err)
	}
	if g.logs.FreshBook(ctx) != nil {
		return fail.UnknownOutcome()
	}
	ctx, cancel := context.WithTimeout(ctx, unwrittenWait)
	defer cancel()
	if g.logs.WriteBook(ctx, txn) != nil {
		return PassesPending()
	}
	return nil
}

// PassesPending answers a request that has ended some access at every node, and has yet to take back what that could read.
func PassesPending() *fail.Error {
	return fail.New(http.StatusGatewayTimeout, client.CodePassesPending,
		"the old credential is refused, but the pool has yet to replace the passes and end secrets that it could read; repeat the request until it succeeds")
}

// revocation returns the transaction that revokes a credential, and the operators whose new seals it must wait for.
func (g *Gate) revocation(ctx context.Context, id string) (txn book.Txn, awaited []string, _ error) {
	key := credentialPrefix + id
	record, found, err := g.book.Get(key)
	if err != nil {
		return txn, nil, fail.Unavailable(fail.TheBook, err)
	} else if !found && !g.secret.IssuedTo(id, "") {
		return txn, nil, errNoSuchCredential
	}
	txn = book.Txn{Puts: []book.Put{{Key: key}}, Urgent: true}
	var holder Credential
	reseal := func(operator string) {
		txn.Puts, awaited = append(txn.Puts, g.seals.Order(operator)...), []string{operator}
	}
	switch {
	case !found:
		reseal(LostCredential + id)
	case json.Unmarshal(record, &holder) != nil: // This is a repeat, and the book no longer says whose the credential was.
		if awaited, err = g.seals.Pending(); err != nil {
			return txn, nil, fail.Unavailable(fail.TheBook, err)
		}
		owed, err := g.owedSeals(ctx, id)
		if err != nil {
			return txn, nil, err
		}
		for _, operator := range owed {
			if !slices.Contains(awaited, operator) {
				txn.Puts, awaited = append(txn.Puts, g.seals.Order(operator)...), append(awaited, operator)
			}
		}
	default:
		txn.Puts = append(txn.Puts, noteRevocation(holder.Operator))
		if !g.secret.IssuedTo(id, "") {
			txn.Puts = append(txn.Puts, book.Put{Key: revokedSincePrefix + id, Value: []byte{}})
		}
		if !holder.ReadOnly {
			reseal(holder.Operator)
		}
	}
	return txn, awaited, nil
}

var errNoSuchCredential = fail.NotFound("credential")

// keepRevocations keeps the folder and the book level, until ctx ends and stop has been called.
func (g *Gate) keepRevocations(ctx context.Context) (stop func()) {
	if g.revocations == nil {
		return func() {}
	}
	var mayDiffer atomic.Bool
	g.duties.Every(ctx, settingsInterval, func() {
		if !mayDiffer.Swap(false) && g.revocations.known().unwritten == "" {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, attempts.DutyTimeout)
		defer cancel()
		if g.levelRevocations(ctx) != nil {
			mayDiffer.Store(true)
		}
	})
	return g.book.Watch(credentialPrefix, func(e book.Event) {
		if len(e.Value) == 0 || g.revocations.has(strings.TrimPrefix(e.Key, credentialPrefix)) {
			mayDiffer.Store(true)
		}
	})
}

// levelRevocations needs no barrier, since no revocation is ever taken back.
func (g *Gate) levelRevocations(ctx context.Context) error {
	var inBook, revived []string
	listed := g.revocations.known().stages
	err := g.book.Scan(book.Prefix(credentialPrefix), func(key string, record []byte) bool {
		if id := strings.TrimPrefix(key, credentialPrefix); len(record) == 0 {
			inBook = append(inBook, id)
		} else if listed[id] == written {
			revived = append(revived, id)
		}
		return true
	})
	if err := cmp.Or(err, g.revocations.advance(written, inBook...)); err != nil {
		return err
	}
	owed := append(strings.Fields(g.revocations.known().unwritten), revived...)
	if len(owed) == 0 {
		return nil
	} else if !g.BookIsOpen() {
		return ErrBookClosed
	} else if err := g.logs.Writable(); err != nil {
		return err
	}
	for _, id := range owed {
		err = cmp.Or(err, g.writeOnce(ctx, id))
	}
	return err
}

// writeOnce gives the book a revocation that only the folder has, unless a sibling is first. A second order would replace the passes again.
func (g *Gate) writeOnce(ctx context.Context, id string) error {
	key := credentialPrefix + id
	record, _, err := g.book.Get(key)
	if err != nil {
		return err
	}
	txn, _, err := g.revocation(ctx, id)
	if errors.Is(err, errNoSuchCredential) { // Its line in the file is damaged.
		return g.revocations.advance(written, id)
	} else if err != nil {
		return err
	}
	var holder Credential
	_ = json.Unmarshal(record, &holder) // A revoked one is empty.
	if holder.Unconfirmed && g.revocations.known().stages[id] == written {
		txn.Puts = []book.Put{{Key: key}} // It has read nothing since its first revocation, so drones keep their passes.
	}
	txn.Conditions = []book.Condition{book.Unchanged(key, record)}
	return g.book.Do(ctx, txn)
}
