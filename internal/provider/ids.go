package provider

import (
	"context"

	"github.com/airpact/airpact/internal/rules/index"
)

// flightID returns the reservation id of the caller's flight. It bears this
// provider's brand, so that no rival can take it. A flight that an earlier release
// filed has none, and keeps its id for as long as it has a record.
func (p *Provider) flightID(ctx context.Context, c Caller, flight string) (index.ID, error) {
	if err := CheckName("id", flight); err != nil {
		return index.ID{}, err
	}
	plain := p.secret.flightID(c.Operator, flight)
	branded := p.brand.On(plain)
	if p.index.Get(branded) != nil {
		return branded, nil
	}
	if p.index.Legacy() { // Once it is not, it has applied all that an earlier release wrote.
		if err := p.Fresh(ctx); err != nil {
			return index.ID{}, err
		}
	}
	earlier, err := p.find(ctx, plain)
	if earlier != nil {
		return plain, nil
	}
	return branded, err
}
