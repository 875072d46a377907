package provider

// This file restores a backup's revocations and rotations.
//
// Their credentials are refused first, so that none reads what the backup brings. The orders for new seals come
// last, since one covers every flight that still lacks its name. No revocation reaches the book before its
// order does, since a repeat of it would then find nothing to wait for.

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/airpact/airpact/internal/provider/book"
)

const (
	// owedOrderPrefix and an operator's name are not empty from when a restore retires its built-in credential until there is an order.
	owedOrderPrefix = "v1d"
	// inForcePrefix, a credential's id, a dot and a nonce hold its operator's name. They say that the credential has been in
	// force in a book that may have lacked its revocation. Its own record cannot, since every restore unconfirms it.
	inForcePrefix = "v1f"
	// barredPrefix and a credential's id say that a backup has its revocation, and that this book has ordered no seals for it.
	// So it cannot be confirmed, and revoking it again orders them: it may have been in force in records that are lost.
	barredPrefix = "v1b"
	// barsAtOnce keeps each write of those short.
	barsAtOnce = 1000
)

func noteInForce(c *Credential) []book.Put {
	if c.ReadOnly {
		return nil
	}
	return []book.Put{{Key: inForcePrefix + c.ID + "." + rand.Text(), Value: []byte(c.Operator)}}
}

// bar notes each of a backup's revocations that the book lacks.
func (p *Provider) bar(ctx context.Context, contents backupContents) error {
	var bars []book.Put
	for _, key := range slices.Sorted(maps.Keys(contents.revoked)) {
		if record, found, err := p.book.Get(key); err != nil {
			return err
		} else if !found || len(record) > 0 {
			bars = append(bars, book.Put{Key: barredPrefix + strings.TrimPrefix(key, credentialPrefix), Value: []byte{}})
		}
	}
	for batch := range slices.Chunk(bars, barsAtOnce) {
		if err := p.writeBook(ctx, book.Txn{Puts: batch, Urgent: true}); err != nil {
			return err
		}
	}
	return nil
}

func (p *Provider) isBarred(id string) (bool, error) {
	_, barred, err := p.book.Get(barredPrefix + id)
	if err != nil {
		return false, unavailable(theBook, err)
	}
	return barred, nil
}

// isOwnBar reports whether a key bars a credential whose revocation the backup has too. Only bar writes those.
func (c backupContents) isOwnBar(key string) bool {
	id, isBar := strings.CutPrefix(key, barredPrefix)
	return isBar && c.revoked[credentialPrefix+id]
}

// restoreAccess brings operators' settings, and replaces older ones for logins, so that a suspension or a withdrawal holds while
// the rest comes. The main pass judges them again, nearer to their stamps, in case an older backup is being restored too.
func (p *Provider) restoreAccess(ctx context.Context, backup *book.Backup, contents backupContents) error {
	_, hasLogins, err := p.book.Get(loginsKey)
	if err == nil {
		wanted := func(key string) bool { return key == loginsKey && hasLogins || strings.HasPrefix(key, operatorPrefix) }
		_, err = backup.Restore(ctx, nil, wanted, p.judgeRestored(contents.shelves))
	}
	return err
}

// refuseRevoked retires the built-in credentials that a backup says were replaced, and bars and unconfirms those that it says were revoked.
func (p *Provider) refuseRevoked(ctx context.Context, contents backupContents, more ...book.Put) error {
	if err := p.bar(ctx, contents); err != nil {
		return err
	}
	for role, hash := range p.callers.Load().Credentials {
		if slices.Contains(contents.settings.Retired, hash) {
			more = append(more, book.Put{Key: owedOrderPrefix + builtInCallers[role].Operator, Value: []byte{1}})
		}
	}
	if err := p.changeSettings(ctx, func(s *settings) error { s.catchUp(contents.settings); return nil }, more...); err != nil {
		return err
	}
	return p.changeRevoked(ctx, contents, func(key string) (book.Txn, error) {
		held, record, err := p.issued(strings.TrimPrefix(key, credentialPrefix))
		txn := book.Txn{Conditions: []book.Condition{book.Equals(key, record)}, Puts: []book.Put{{Key: key, Value: record}}, Urgent: true}
		if held != nil && !held.Unconfirmed {
			txn.Puts[0].Value, err = unconfirmed(key, record)
			txn.Puts = append(txn.Puts, noteInForce(held)...)
		}
		return txn, err
	}, new(int))
}

// changeRevoked changes and counts each credential that the book holds although a backup says that it was revoked.
func (p *Provider) changeRevoked(ctx context.Context, contents backupContents, change func(key string) (book.Txn, error), count *int) error {
	for _, key := range slices.Sorted(maps.Keys(contents.revoked)) {
		if record, _, err := p.book.Get(key); err != nil {
			return err
		} else if len(record) == 0 {
			continue
		}
		if err := p.retryBook(ctx, func() (book.Txn, error) { return change(key) }); err != nil {
			return err
		}
		*count++
	}
	return nil
}

// ordersForRevived returns an order for each of a backup's notes that a credential was in force, if the book's
// revocation of it knew nothing of that. The note goes in with its order.
func (p *Provider) ordersForRevived(contents backupContents) (map[string][]book.Put, error) {
	orders := map[string][]book.Put{}
	for key, operator := range contents.inForce {
		id, _, _ := strings.Cut(strings.TrimPrefix(key, inForcePrefix), ".")
		record, found, err := p.book.Get(credentialPrefix + id)
		_, known, noteErr := p.book.Get(key)
		if err := errors.Join(err, noteErr); err != nil {
			return nil, err
		} else if found && len(record) == 0 && !known && !contents.revoked[credentialPrefix+id] {
			orders[key] = append(orderReseal(operator), book.Put{Key: key, Value: []byte(operator)})
		}
	}
	return orders, nil
}

// owedOrder returns the order that a restore has put off for a built-in operator, if there is one.
func (p *Provider) owedOrder(operator string) ([]book.Put, error) {
	owed, _, err := p.book.Get(owedOrderPrefix + operator)
	if len(owed) == 0 {
		return nil, err
	}
	return append(orderReseal(operator), book.Put{Key: owedOrderPrefix + operator}), nil
}

// restoreRevocations writes the orders that were unfinished in a backup, and takes away what that says was
// revoked. A credential that has been in force in this book may have read passes here, so it brings a new order.
func (p *Provider) restoreRevocations(ctx context.Context, backup *book.Backup, contents backupContents, orders []book.Put, done *book.Restored) error {
	for _, role := range slices.Sorted(maps.Keys(builtInCallers)) {
		owed, err := p.owedOrder(builtInCallers[role].Operator)
		if err != nil {
			return err
		}
		orders = append(orders, owed...)
	}
	if len(orders) > 0 {
		if err := p.writeBook(ctx, book.Txn{Puts: orders, Urgent: true}); err != nil {
			return err
		}
	}
	withdrawn := 0
	if err := p.changeRevoked(ctx, contents, p.revokeAsBackedUp, &withdrawn); err != nil {
		return err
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
		inForce := !held.Unconfirmed
		err = p.book.Scan(book.Prefix(inForcePrefix+held.ID+"."), func(string, []byte) bool { inForce = true; return false })
		if inForce && !held.ReadOnly {
			txn.Puts, txn.Deletes = append(txn.Puts, orderReseal(held.Operator)...), []string{barredPrefix + held.ID}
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
