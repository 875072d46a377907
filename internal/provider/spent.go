package provider

// This file keeps the ids of closed flights from being used again, if the book has lost their records.

import (
	"context"
	"net/http"

	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// spentBatch is the most ids in one transaction.
const spentBatch = 1024

var errSpent = failure(http.StatusGone, "gone", "the flight has closed, and its provider has lost its record; file a new one under another id")

func spentName(id index.ID) string { return "spent\x00" + string(id[:]) }

// isSpent looks in the local book, for a flight that is not in its archive.
func (p *Provider) isSpent(id index.ID) (bool, error) {
	_, found, err := p.book.Get(records.NoteKey(spentName(id)))
	if err != nil {
		return false, unavailable(theBook, err)
	}
	return found, nil
}

// noteSpent gives the book the ids that the index remembers and the archive lacks, until each would have expired.
func (p *Provider) noteSpent(ctx context.Context) error {
	var txn book.Txn
	spent, expired := p.index.Spent(p.id), p.index.Now()-p.retentionUS()
	for i, flight := range spent {
		closed, err := p.records.Archived(flight.ID)
		if err != nil {
			return err
		}
		noted, err := p.isSpent(flight.ID)
		if err != nil {
			return err
		}
		if closed == nil && !noted && flight.Closed >= expired {
			txn.Puts = append(txn.Puts, records.Note(spentName(flight.ID), nil, flight.Closed)...)
		}
		if len(txn.Puts) >= 2*spentBatch || len(txn.Puts) > 0 && i == len(spent)-1 {
			if err := p.book.Do(ctx, txn); err != nil {
				return err
			}
			txn = book.Txn{}
		}
	}
	return nil
}
