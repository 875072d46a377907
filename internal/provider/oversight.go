package provider

// This file lets a provider find and cancel any of its operators' flights.

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"github.com/airpact/airpact/internal/provider/records"
	"github.com/airpact/airpact/internal/rules/index"
)

// Owned is a flight and its operator. Both names are empty if the book has lost them.
type Owned struct {
	Operator string
	*Flight
}

// Whose finds the flight, live or closed, behind one of the provider's reservations.
func (p *Provider) Whose(ctx context.Context, c Caller, id index.ID) (*Owned, error) {
	if err := c.MustBeProvider(); err != nil {
		return nil, err
	}
	lineage := p.Lineage()
	if err := p.FreshLogs(ctx); err != nil {
		return nil, err
	}
	if owned, err := p.intentAsFlight(ctx, lineage, id); owned != nil || err != nil {
		return owned, err
	}
	t, e, err := p.findForTelling(ctx, lineage, id)
	if err != nil {
		return nil, err
	}
	if e == nil {
		return nil, notFound("flight at this provider")
	}
	record, err := p.records.Any(id)
	if err != nil {
		return nil, unavailable(theBook, err)
	}
	record = cmp.Or(record, &records.Record{})
	flight, err := p.withDetails(ctx, record.Flight, e)
	if err == nil {
		flight, err = t.tellRead(ctx, flight)
	}
	return &Owned{record.Operator, flight}, err
}

// CancelWhoever cancels the flight behind one of the provider's reservations. That
// frees its sky, so a flight that may be in the air is cancelled only by its token.
func (p *Provider) CancelWhoever(ctx context.Context, c Caller, id index.ID, token string) (*Owned, error) {
	lineage := p.Lineage()
	owned, err := p.Whose(ctx, c, id)
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Status == http.StatusNotFound {
		if earlier, _ := p.cancellationOf(id); earlier != nil {
			earlier.Flight, err = p.cancelledIntent(ctx, lineage, earlier.Entry)
			return earlier, err
		}
	}
	if err != nil || owned.Entry.State.Closed() {
		return owned, err
	}
	if token == "" && owned.Entry.State.Flying() {
		return nil, failure(http.StatusPreconditionRequired, index.NeedsToken.String(),
			"the flight is %s, so its drone may be in the air: to free its sky all the same, give its token in If-Match", owned.Entry.State)
	}
	if owned.Entry.Source == index.FromStandard {
		owned.Flight, err = p.cancelIntent(ctx, id, owned, token)
		return owned, err
	}
	// The token changes on activation, so a flight that takes off meanwhile is not cancelled.
	owned.Flight, err = p.closeByID(ctx, id, owned.ID, cmp.Or(token, owned.Entry.Token.String()), index.Cancelled)
	return owned, err
}
