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
	if err := p.Fresh(ctx); err != nil {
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
	// An overtaken report may raise an alarm, but not lift or move one.
	if e.State == index.Activated && inside || e.State != index.Activated && !latest {
		return Tracking{Conforming: inside, Entry: e}, nil
	}
	state, h := max(e.State, index.Nonconforming), parseHazard(p.ownHazard(e.ID), e.Plan, now)
	if inside && state == index.Nonconforming && len(h.declared) == 0 {
		e, err = p.recover(ctx, e)
	} else if h.follow(e.Plan, state, at, now) || state != e.State {
		e, err = p.stray(ctx, e.ID, state, h.plan())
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
// or Contingent, or Activated again. It publishes or renews the hazard: volumes,
// or if they are nil a cylinder around the drone's last known or expected position.
func (p *Provider) Declare(ctx context.Context, c Caller, flight string, state index.State, volumes *geo.Plan) (*Flight, error) {
	switch {
	case !state.Flying():
		return nil, invalid("state", "must be nonconforming, contingent or activated")
	case state == index.Activated && volumes != nil:
		return nil, invalid("volumes", "a flight that is back inside its plan has no hazard")
	case volumes != nil && (volumes.Len() >= index.MaxHazardVolumes || volumes.Vertices() >= geo.MaxVertices):
		return nil, invalid("volumes", "a hazard may have %d volumes and %d vertices", index.MaxHazardVolumes-1, geo.MaxVertices-1)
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
		if volumes == nil {
			volumes = p.renewed(p.ownHazard(e.ID), e, max(state, e.State))
		}
		e, err = p.stray(ctx, e.ID, state, volumes)
	}
	if err != nil {
		return nil, err
	}
	return p.describe(flight, e, p.index.Standing(e)), nil
}

// renewed draws a flight's hazard again, with no new report to go by. old may be nil.
func (p *Provider) renewed(old, e *index.Entry, state index.State) *geo.Plan {
	now := p.now()
	h := parseHazard(old, e.Plan, now)
	at, err := p.positions.get(e.ID)
	switch {
	case h.cylinder != nil && (err != nil || at.Time < h.cylinder.Start):
		at = Position{Point: h.cylinder.Center, AltitudeM: h.cylinder.CeilingM - hazardAboveM}
	case err != nil || at.Time < now-maxReportAge && e.State == index.Activated:
		at = expectedAt(e.Plan, now)
	}
	at.Time = now
	h.follow(e.Plan, state, at, now)
	return h.plan()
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
