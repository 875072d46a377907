package provider

// This file restores a backup's revocations and rotations.
//
// They come last, since an order for new seals covers every flight that still lacks its name. None reaches
// the book before its order does, since a repeat of the revocation would then find nothing to wait for.

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/airpact/airpact/internal/provider/book"
)

// restoreRevocations writes the orders that were unfinished in a backup, and takes away what that says was
// revoked. A credential that has been in force in this book may have read passes here, so it brings a new order.
func (p *Provider) restoreRevocations(ctx context.Context, backup *book.Backup, contents backupContents, orders []book.Put, done *book.Restored) error {
	for role, hash := range p.callers.Load().Credentials {
		if slices.Contains(contents.settings.Retired, hash) {
			orders = append(orders, orderReseal(builtInCallers[role].Operator)...)
		}
	}
	if err := p.changeSettings(ctx, func(s *settings) error { s.catchUp(contents.settings); return nil }, orders...); err != nil {
		return err
	}
	withdrawn := 0
	for _, key := range slices.Sorted(maps.Keys(contents.revoked)) {
		if record, _, err := p.book.Get(key); err != nil {
			return err
		} else if len(record) == 0 {
			continue
		}
		if err := p.retryBook(ctx, func() (book.Txn, error) { return p.revokeAsBackedUp(key) }); err != nil {
			return err
		}
		withdrawn++
	}
	rest, err := backup.Restore(ctx, nil, func(key string) bool { return contents.revoked[key] }, revokeForGood)
	done.Added, done.Kept = done.Added+rest.Added+withdrawn, done.Kept+rest.Kept-withdrawn
	return err
}

func (p *Provider) revokeAsBackedUp(key string) (book.Txn, error) {
	held, record, err := p.issued(strings.TrimPrefix(key, credentialPrefix))
	txn := book.Txn{Puts: []book.Put{{Key: key}}, Urgent: true}
	if held != nil {
		txn.Conditions = []book.Condition{book.Equals(key, record)}
		if !held.Unconfirmed && !held.ReadOnly {
			txn.Puts = append(txn.Puts, orderReseal(held.Operator)...)
		}
	}
	return txn, err
}

// revokeForGood is a book.Judge. It sets no condition, in case an older backup is being restored too.
func revokeForGood(txn *book.Txn, revocation book.Put, current []byte, found bool) error {
	if !found || len(current) > 0 {
		txn.Puts = append(txn.Puts, revocation)
	}
	return nil
}
