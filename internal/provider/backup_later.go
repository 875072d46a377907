package provider

// This file lets a backup overtake what the restore of an older one has left in the book, where adding records would not.

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/feed"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// overtake must come before the backup's stamps are restored, since it compares them with the book's.
func (p *Provider) overtake(ctx context.Context, backup *book.Backup, contents backupContents, gone map[index.ID]bool) error {
	onlyInBook := map[string]bool{}
	err := p.book.Scan(feed.Records(), func(key string, _ []byte) bool {
		if feed.IsSubscription(key) {
			onlyInBook[key] = true
		}
		return true
	})
	if err != nil {
		return err
	}
	var txns []book.Txn
	look := func(e *index.Entry) error {
		txn, err := p.betterThanUnrecorded(e, e.State.Closed() && !contents.unrecorded[e.ID])
		if len(txn.Puts) > 0 && !gone[e.ID] {
			txns = append(txns, txn)
		}
		return err
	}
	for _, e := range contents.entries {
		if err := look(e); err != nil {
			return err
		}
	}
	err = backup.Each(func(key string, value []byte) error {
		delete(onlyInBook, key)
		if _, ok := records.ParseArchived(key); ok {
			if e, err := index.DecodeEntry(value); err == nil {
				return look(e)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for key := range onlyInBook { // If the backup has seen a later write, that was its removal.
		txn := book.Txn{Deletes: []string{key}}
		if later, err := p.isLaterInBackup(&txn, key, true, contents.shelves); err != nil {
			return err
		} else if later {
			txns = append(txns, txn)
		}
	}
	return p.writeEach(ctx, txns)
}

// betterThanUnrecorded returns the transaction that puts a backup's entry in place of the book's, if
// that is unrecorded and older. recorded says that e is the very entry that closed.
func (p *Provider) betterThanUnrecorded(e *index.Entry, recorded bool) (book.Txn, error) {
	if unrecorded, err := p.records.Unrecorded(e.ID); !unrecorded {
		return book.Txn{}, err
	}
	held, err := p.records.Archived(e.ID)
	if held == nil || e.PlannedOn < held.PlannedOn || e.PlannedOn == held.PlannedOn && e.StateSince <= held.StateSince && !recorded {
		return book.Txn{}, err
	}
	if !e.State.Closed() {
		e, err = p.closedSince(*e)
	}
	return records.ReplaceUnrecorded(e, recorded), err
}

// writeEach passes over a transaction whose conditions fail, since the book has then been told something later.
func (p *Provider) writeEach(ctx context.Context, txns []book.Txn) error {
	var group errgroup.Group
	group.SetLimit(64)
	for _, txn := range txns {
		group.Go(func() error {
			if err := p.book.Do(ctx, txn); !errors.Is(err, book.ErrCondition) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}
