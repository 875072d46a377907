package provider

import (
	"cmp"
	"context"
	"encoding/hex"
	"net/http"

	"github.com/airpact/airpact/internal/geo"
	"github.com/airpact/airpact/internal/index"
	"github.com/airpact/airpact/internal/replica"
)

// contingentAfter is how long a flight may stay nonconforming.
const contingentAfter = 60 * second

// Tracking answers a position report.
type Tracking struct {
	// Conforming is whether the position lies inside the flight's volumes.
	Conforming bool
	// Entry is the flight once the report has been acted on.
	Entry *index.Entry
}

// Report takes a position of the caller's own flight, whoever has custody.
func (p *Provider) Report(ctx context.Context, c Caller, flight string, at Position) (Tracking, error) {
	e, err := p.freshFlight(ctx, c, flight)
	if err != nil {
		return Tracking{}, err
	}
	return p.track(ctx, e, at)
}

// ReportWithPass takes a position of a flight that this provider owns or has
// custody of. It needs neither the home provider nor the book.
func (p *Provider) ReportWithPass(ctx context.Context, id index.ID, pass string, at Position) (Tracking, error) {
	e, err := p.admitPass(ctx, id, pass)
	if err != nil {
		return Tracking{}, err
	}
	if !answersFor(p.id, e) && !e.State.Closed() {
		return Tracking{}, notCustodian(e)
	}
	return p.track(ctx, e, at)
}

func (p *Provider) admitPass(ctx context.Context, id index.ID, pass string) (*index.Entry, error) {
	if err := p.fresh(ctx); err != nil {
		return nil, err
	}
	signer, err := p.passSigner(id, pass)
	if err != nil {
		return nil, err
	}
	switch e := p.index.Get(id); {
	case e == nil:
		return nil, failure(http.StatusGone, "gone", "the flight has ended or been cancelled")
	case e.Owner != signer:
		return nil, badPass()
	default:
		return e, nil
	}
}

func notCustodian(e *index.Entry) *Error {
	return failure(http.StatusConflict, "not_custodian", "%s has custody of the flight; ask there, or at %s", e.Custodian, e.Owner)
}

func checkFlying(e *index.Entry) error {
	switch {
	case e.State.Closed():
		return gone(e)
	case !e.State.Flying():
		return failure(http.StatusConflict, index.WrongState.String(), "the flight is not activated")
	}
	return nil
}

// track acts on a report. e is fresh. Most reports change nothing in the index.
func (p *Provider) track(ctx context.Context, e *index.Entry, at Position) (Tracking, error) {
	now := p.now()
	at.Time = cmp.Or(at.Time, now)
	err := cmp.Or(at.check(now), checkFlying(e))
	if err != nil {
		return Tracking{}, err
	}
	latest := p.positions.put(e.ID, at)
	p.sharePosition(e, at)
	inside := e.Plan.Contains(at.Point, at.AltitudeM, at.Time)
	switch {
	case !latest && (inside || e.State != index.Activated):
		// An overtaken report may raise an alarm, but not lift or move one.
	case inside && e.State == index.Nonconforming:
		e, err = p.recover(ctx, e)
	case !inside || e.State == index.Contingent:
		state := max(e.State, index.Nonconforming)
		hazard := hazardAround(e.Plan, state, at, now)
		if state != e.State || !serves(p.ownHazard(e.ID), hazard, now) {
			e, err = p.stray(ctx, e.ID, state, hazard)
		}
	}
	return Tracking{Conforming: inside, Entry: e}, err
}

func (p *Provider) ownHazard(flight index.ID) *index.Entry {
	for _, hazard := range p.index.Hazards(flight) {
		if hazard.Owner == p.id {
			return hazard
		}
	}
	return nil
}

func (p *Provider) stray(ctx context.Context, id index.ID, state index.State, hazard *geo.Plan) (*index.Entry, error) {
	return p.urgently(ctx, func(basis uint64) index.Command {
		return &index.Stray{ID: id, Basis: basis, State: state, Plan: hazard}
	})
}

// recover acts on a report from inside the plan. It changes nothing if the
// flight has become contingent meanwhile: only the operator's word undoes that.
func (p *Provider) recover(ctx context.Context, e *index.Entry) (*index.Entry, error) {
	basis := p.index.Seq()
	if latest := p.index.Get(e.ID); latest == nil || latest.State != index.Nonconforming {
		return cmp.Or(latest, e), nil
	}
	// One attempt is enough: the next report makes another.
	v, err := p.propose(ctx, replica.Urgent, func(uint64, *index.Verdict) (index.Command, error) {
		return &index.Recover{ID: e.ID, Basis: basis}, nil
	}, nil)
	if err != nil {
		return nil, err
	}
	return cmp.Or(v.Entry, p.index.Get(e.ID), e), nil
}

// Declare is the operator's own word that a flight in the air is Nonconforming
// or Contingent, or Activated again. It publishes or renews the hazard, which
// may be nil for one around the drone's last known or expected position.
func (p *Provider) Declare(ctx context.Context, c Caller, flight string, state index.State, hazard *geo.Plan) (*Flight, error) {
	switch {
	case !state.Flying():
		return nil, invalid("state", "must be nonconforming, contingent or activated")
	case state == index.Activated && hazard != nil:
		return nil, invalid("volumes", "a flight that is back inside its plan has no hazard")
	}
	e, err := p.freshFlight(ctx, c, flight)
	if err == nil {
		err = checkFlying(e)
	}
	if err != nil {
		return nil, err
	}
	if state == index.Activated {
		e, err = p.urgently(ctx, func(basis uint64) index.Command { return &index.Recover{ID: e.ID, Basis: basis} })
	} else {
		if hazard == nil {
			hazard = hazardAround(e.Plan, max(state, e.State), p.lastKnown(e), p.now())
		}
		e, err = p.stray(ctx, e.ID, state, hazard)
	}
	if err != nil {
		return nil, err
	}
	return p.describe(flight, e, p.index.Standing(e)), nil
}

func (p *Provider) lastKnown(e *index.Entry) Position {
	now := p.now()
	if at, err := p.positions.get(e.ID); err == nil && (at.Time >= now-maxReportAge || e.State != index.Activated) {
		at.Time = now
		return at
	}
	return expectedAt(e.Plan, now)
}

// EndWithSecret ends a flight at any provider, even if its home provider is down.
func (p *Provider) EndWithSecret(ctx context.Context, id index.ID, pass, secret string) (*index.Entry, error) {
	raw, err := hex.DecodeString(secret)
	if err != nil || len(raw) != len(index.Secret{}) {
		return nil, invalid("secret", "must be the flight's end_secret")
	}
	e, err := p.admitPass(ctx, id, pass)
	if err != nil {
		return nil, err
	}
	// The index does not ask the owner for the secret, and a pass alone must end nothing.
	if index.Secret(raw).Hash() != e.EndHash {
		return nil, forbidden("secret: it is not the end_secret of the flight's present plan")
	}
	return p.urgently(ctx, func(basis uint64) index.Command {
		return &index.Close{ID: id, Basis: basis, State: index.Ended, Source: index.FromFlight, Secret: index.Secret(raw)}
	})
}
