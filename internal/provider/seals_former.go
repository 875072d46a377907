package provider

// This file finishes a revocation that v0.4.0 made, if it is repeated. That release replaced no
// pass, and noted only which operators had had a credential revoked, not whose each was.

import (
	"context"
	"slices"

	"github.com/airpact/airpact/internal/rules/index"
)

// revokedSincePrefix and the id of a credential of v0.4.0 or earlier say that a later release revoked it.
const revokedSincePrefix = "v1n"

// owedSeals returns the operators that may have held a revoked credential, if nothing
// replaced what it could read: those that have had one revoked, and still have a flight with no seal.
func (p *Provider) owedSeals(ctx context.Context, id string) (operators []string, _ error) {
	if _, since, err := p.book.Get(revokedSincePrefix + id); err != nil {
		return nil, unavailable(theBook, err)
	} else if since || p.secret.IssuedTo(id, "") {
		return nil, nil
	}
	if p.PoolReady() != nil || p.Fresh(ctx) != nil {
		return nil, passesPending()
	}
	flights, err := p.sealedFlights(ctx)
	if err != nil {
		return nil, passesPending()
	}
	for operator, ids := range flights {
		if _, revoked, err := p.book.Get(revokedPrefix + operator); err != nil {
			return nil, unavailable(theBook, err)
		} else if revoked && slices.ContainsFunc(ids, p.lacksSeal) {
			operators = append(operators, operator)
		}
	}
	return operators, nil
}

func (p *Provider) lacksSeal(id index.ID) bool {
	return slices.ContainsFunc(append(p.index.Hazards(id), p.index.Get(id)), func(e *index.Entry) bool {
		return e != nil && !e.State.Closed() && e.EndHash != [32]byte{} && e.Seal == 0
	})
}
