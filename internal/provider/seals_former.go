package provider

// This file finishes a revocation that v0.4.0 made, if it is repeated. That release replaced no
// pass, and noted only which operators had had a credential revoked, not whose each was.

import (
	"context"
	"slices"

	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/rules/index"
)

// Missing implements access.Seals.
func (s sealer) Missing(ctx context.Context, wanted func(operator string) (bool, error)) (operators []string, _ error) {
	p := s.p
	if p.PoolReady() != nil || p.Fresh(ctx) != nil {
		return nil, access.PassesPending()
	}
	flights, err := p.sealedFlights(ctx)
	if err != nil {
		return nil, access.PassesPending()
	}
	for operator, ids := range flights {
		if is, err := wanted(operator); err != nil {
			return nil, unavailable(theBook, err)
		} else if is && slices.ContainsFunc(ids, p.lacksSeal) {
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
