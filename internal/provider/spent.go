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

// errRecordLost answers a read, which has nothing to show.
var errRecordLost = failure(http.StatusNotFound, "not_found", "the flight has closed, and its provider has lost its record")

func spentName(id index.ID) string { return "spent\x00" + string(id[:]) }

// isSpent looks in the local book, for a flight that is not in its archive. An id that still has a cancelled
// drone's hazards is spent whatever the book says, since a new flight would own them, and fly through them.
func (p *Provider) isSpent(id index.ID) (bool, error) {
	if len(p.index.Hazards(id)) > 0 && p.index.Get(id) == nil {
		return true, nil
	}
	_, found, err := p.book.Get(records.NoteKey(spentName(id)))
	if err != nil {
		return false, unavailable(theBook, err)
	}
	return found, nil
}

// refuseSpent gives the 410 for a flight that neither the index nor the archive has, if its id is spent.
func (p *Provider) refuseSpent(id index.ID) error {
	spent, err := p.isSpent(id)
	if spent {
		return errSpent
	}
	return err
}

// noteSpent gives the book the ids that the index remembers and the archive lacks, until each would have expired.
// The steps that the nodes have replayed for such a flight go with its id.
func (p *Provider) noteSpent(ctx context.Context) error {
	var txn book.Txn
	spent, expired := p.index.Spent(p.id), p.index.Now()-p.Access.RetentionUS()
	last := map[index.ID]int64{} // An id that was used again stays spent until its later flight would have expired.
	for _, flight := range spent {
		last[flight.ID] = max(last[flight.ID], flight.Closed)
	}
	for i, flight := range spent {
		flight.Closed = last[flight.ID]
		closed, err := p.records.Archived(flight.ID)
		if err != nil {
			return err
		}
		_, noted, err := p.book.Get(records.NoteKey(spentName(flight.ID)))
		if err != nil {
			return err
		}
		if closed == nil && !noted && flight.Closed >= expired {
			txn.Puts = append(txn.Puts, records.Note(spentName(flight.ID), nil, flight.Closed)...)
			txn.Puts = append(txn.Puts, records.ExpireFlight(flight.ID, flight.Closed))
		}
		if len(txn.Puts) >= 3*spentBatch || len(txn.Puts) > 0 && i == len(spent)-1 {
			if err := p.book.Do(ctx, txn); err != nil {
				return err
			}
			txn = book.Txn{}
		}
	}
	return nil
}
