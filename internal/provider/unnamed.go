package provider

// This file finds the live flights whose names the book has lost, as it has after a restore.

import (
	"context"
	"slices"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/provider/book"
	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// Unnamed returns, in order, the provider's live flights whose names the book has lost.
func (p *Provider) Unnamed(ctx context.Context) (ids []index.ID, err error) {
	p.withUsage(func(u *usage) {
		if u.byOperator[""].flights == 0 {
			return
		}
		for id, flight := range u.flights {
			if flight.operator == "" {
				ids = append(ids, id)
			}
		}
	})
	// The name of a flight that is being filed may still be on its way.
	recent := func(id index.ID) bool {
		e := p.index.Get(id)
		return e != nil && e.StateSince > p.index.Now()-attempts.DutyTimeout.Microseconds()
	}
	for try := 0; try < detailsTries && len(ids) > 0 && (try == 0 || slices.ContainsFunc(ids, recent)); try++ {
		if try > 0 {
			attempts.Pause(ctx, attempts.RetryPause)
		}
		if err := p.FreshBook(ctx); err != nil {
			return nil, err
		}
		p.withUsage(func(u *usage) {
			ids = slices.DeleteFunc(ids, func(id index.ID) bool { return u.flights[id].operator != "" || u.flights[id].live.flights == 0 })
		})
	}
	slices.SortFunc(ids, index.ID.Compare)
	return ids, nil
}

// rememberName saves the name under which an operator has found a flight, if the book has lost it.
func (p *Provider) rememberName(ctx context.Context, id index.ID, name records.Name) {
	if record, err := p.records.Any(id); record == nil && err == nil {
		_ = p.book.Do(ctx, book.Txn{Puts: records.KeepName(id, name)}) // The next read tries again.
	}
}
