// This file tells whether a request may be refused for what its route leaves unsaid.

package provider

import (
	"context"

	"github.com/airpact/airpact/internal/provider/secret"
	"github.com/airpact/airpact/internal/provider/writes"
	"github.com/airpact/airpact/internal/rules/geo"
)

// Situation is what a request would do to the flight that it names.
type Situation int

const (
	// OnTheGround is a request for a new flight, or for one that has yet to take off.
	OnTheGround Situation = iota
	// InTheAir is a new plan for a flight that is under way.
	InTheAir
	// Repeated is a request that has been granted, perhaps by a release that asked for less.
	Repeated
)

// SituationOf reads a flight afresh. It shows the caller nothing, so it notes nothing as told.
// The plan is that of a flight which has been activated.
func SituationOf(ctx context.Context, p *Provider, call writes.Call, c Caller, flight string, r *Request) (Situation, *geo.Plan, error) {
	id, err := p.flights.ID(ctx, c, flight)
	if err != nil {
		return OnTheGround, nil, err
	}
	if err := p.Fresh(ctx); err != nil {
		return OnTheGround, nil, err
	}
	e, err := p.flights.Find(ctx, id)
	if e == nil {
		return OnTheGround, nil, err
	}
	plain := r.fingerprint(p.secret, id)
	var flying *geo.Plan
	if e.State.Flying() {
		flying = e.Plan
	}
	switch {
	case secret.SameRequest(plain, e.Fingerprint), secret.SameRequest(p.secret.WithRoutes(plain, r.Routes.Encode()), e.Fingerprint):
		return Repeated, flying, nil
	case e.InAir(p.index.Present()), flying != nil && e.WasChangedInAir(): // Its repeat must be read as its first try was.
		return InTheAir, flying, nil
	case p.Writes.Repeats.GrantedBefore(call, id) != nil:
		return Repeated, flying, nil
	}
	return OnTheGround, flying, nil
}
