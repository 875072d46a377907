package provider

// This file acts on a drone's position reports, and on what its operator declares.
//
// A drone outside its plan makes its flight nonconforming, and gets a hazard that follows
// it. A report from inside the plan lifts both, unless someone has declared volumes for the
// hazard or the plan is about to end. A flight that stays nonconforming becomes contingent
// (handoff.go), and only its operator's word undoes that.

import (
	"cmp"
	"context"
	"encoding/hex"
	"net/http"
	"reflect"
	"slices"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// contingentAfter is how long a flight may stay nonconforming.
const contingentAfter = 60 * second

// Tracking answers a position report.
type Tracking struct {
	// Conforming is whether the position lies inside the flight's volumes, or the drone waits on its pad.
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
	e, err := p.admitPass(ctx, id, pass, index.Secret{})
	if err != nil {
		return Tracking{}, err
	}
	if !answersFor(p.id, e) && !e.State.Closed() {
		return Tracking{}, notCustodian(e)
	}
	return p.track(ctx, e, at)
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
	seq := p.index.Seq()
	if err := p.proposer.AwaitPresent(ctx); err != nil {
		return Tracking{}, Explain(err)
	}
	if p.index.Seq() != seq { // An alarm may have rung meanwhile.
		e = cmp.Or(p.index.Get(e.ID), e)
	}
	now := p.now()
	at.Time = cmp.Or(at.Time, now)
	// If the drone and this node agree on a later time than the pool's, either may be
	// right. The report is then judged by theirs, and a hazard lasts for both.
	latest, own := now, p.clock().UnixMicro()
	if at.Time > now+maxReportLead && own > now && own < now+index.MaxWindow {
		latest = own
	}
	if err := cmp.Or(at.check(latest), checkFlying(e)); err != nil {
		return Tracking{}, err
	}
	inside := e.Plan.Contains(at.Point, at.AltitudeM, at.Time)
	if latest != now {
		at.Time = now
	}
	t := p.positions.put(e.ID, at)
	p.inCustody.moved(e.ID)
	p.sharePosition(e, at)
	if !inside && waitsOnPad(e, at, t.first) {
		return Tracking{Conforming: true, Entry: e}, nil
	}
	overtaken := t.latest != at
	after, err := p.conform(ctx, e, at, inside, overtaken, span{now, latest})
	if err == nil && (!overtaken || e.Seen == nil) {
		err = p.sight(ctx, after, at, now)
	}
	return Tracking{Conforming: inside, Entry: after}, err
}

// conform gives a flight the state and the hazard that a report calls for. An
// overtaken report may raise an alarm, but not lift or move one.
func (p *Provider) conform(ctx context.Context, e *index.Entry, at Position, inside, overtaken bool, now span) (*index.Entry, error) {
	if e.State == index.Activated && inside || e.State != index.Activated && overtaken {
		return e, nil
	}
	state, h := max(e.State, index.Nonconforming), parseHazard(p.ownHazard(e.ID), e.Plan, now.earliest)
	_, end := e.Plan.Span()
	if inside && state == index.Nonconforming && !p.isDeclared(e, now.earliest) && now.earliest < end-index.OverdueLead {
		return p.recover(ctx, e)
	}
	// A contingent drone that has a cylinder keeps it, even over its pad.
	pad := index.PadAt(e.Plan, at.Point, at.AltitudeM)
	if state == index.Contingent && h.drawn != nil && !h.isOverPad() {
		pad = 0
	}
	if h.follow(e.Plan, state, at, pad, now) || state != e.State {
		return p.stray(ctx, e, state, func(standing hazard) (*geo.Plan, bool, error) {
			h.declared = standing.declared
			return h.plan(), true, nil
		})
	}
	return e, nil
}

// isDeclared reports whether the flight's operator or custodian has declared volumes for it, which no report takes away.
func (p *Provider) isDeclared(e *index.Entry, now int64) bool {
	return slices.ContainsFunc(p.index.Hazards(e.ID), func(h *index.Entry) bool {
		return h.Drawing != index.ByIndex && len(parseHazard(h, e.Plan, now).declared) > 0
	})
}

// ownHazard returns the one that this provider has published for a flight, or nil.
func (p *Provider) ownHazard(flight index.ID) *index.Entry {
	for _, hazard := range p.index.Hazards(flight) {
		if hazard.Owner == p.id && hazard.Drawing != index.ByIndex {
			return hazard
		}
	}
	return nil
}

// stray publishes what draw makes of this provider's hazard for a flight, and whether its last volume is drawn.
// Each try draws afresh, so that one which is overtaken by a declaration does not then withdraw that.
func (p *Provider) stray(ctx context.Context, e *index.Entry, state index.State, draw func(hazard) (*geo.Plan, bool, error)) (*index.Entry, error) {
	v, err := p.decide(ctx, replica.Urgent, func(basis uint64, _ *index.Verdict) (index.Command, error) {
		plan, drawn, err := draw(parseHazard(p.ownHazard(e.ID), e.Plan, p.now()))
		return &index.Stray{ID: e.ID, Basis: basis, State: state, Plan: plan, Drawn: drawn}, err
	}, isTemporary)
	if err == nil {
		err = verdictError(v)
	}
	if err != nil {
		return nil, err
	}
	return v.Entry, nil
}

// recover acts on a report from inside the plan. It changes nothing if the
// flight has become contingent meanwhile: only the operator's word undoes that.
func (p *Provider) recover(ctx context.Context, e *index.Entry) (*index.Entry, error) {
	basis := p.index.Seq()
	if latest := p.index.Get(e.ID); latest == nil || latest.State != index.Nonconforming {
		return cmp.Or(latest, e), nil
	}
	v, err := p.tryOnce(ctx, replica.Urgent, &index.Recover{ID: e.ID, Basis: basis})
	if err != nil {
		return nil, err
	}
	return cmp.Or(v.Entry, p.index.Get(e.ID), e), nil
}

// Declare is the operator's own word that a flight in the air is Nonconforming
// or Contingent, or Activated again. It publishes or renews the hazard: volumes,
// if they are not nil, and a cylinder around the drone's last known position. A drone
// that has never reported has that cylinder, where it should be, only without volumes.
func (p *Provider) Declare(ctx context.Context, c Caller, flight string, state index.State, volumes *geo.Plan) (*Flight, error) {
	lineage := p.Lineage()
	e, err := p.freshFlight(ctx, c, flight)
	if err == nil {
		e, err = p.declare(ctx, e, state, volumes, false)
	}
	if err != nil {
		return nil, err
	}
	standing, err := p.index.Reader(ctx).Standing(e)
	if err != nil {
		return nil, unknownOutcome()
	}
	f := p.describe(flight, e, standing)
	return f, telling{lineage, p.undoneNews(e.ID)}.assure(ctx, f)
}

// declare acts on the word of a flight's operator or custodian. e is fresh.
// With adds, the volumes join those that this provider has published, instead of replacing them.
func (p *Provider) declare(ctx context.Context, e *index.Entry, state index.State, volumes *geo.Plan, adds bool) (*index.Entry, error) {
	switch err := checkFlying(e); {
	case !state.Flying():
		return nil, invalid("state", "must be nonconforming, contingent or activated")
	case state == index.Activated && volumes != nil:
		return nil, invalid("volumes", "a flight that is back inside its plan has no hazard")
	case volumes != nil && !leavesRoom(volumes):
		return nil, hazardTooLarge()
	case err != nil:
		return nil, err
	case state == index.Activated:
		return p.orderUrgent(ctx, func(basis uint64) index.Command { return &index.Recover{ID: e.ID, Basis: basis} })
	}
	return p.stray(ctx, e, state, func(h hazard) (*geo.Plan, bool, error) {
		declared := volumes
		if adds && volumes != nil {
			all, err := h.joined(volumes)
			if err != nil || !leavesRoom(all) {
				return nil, false, hazardTooLarge()
			}
			declared = all
		}
		if declared != nil {
			if e.Seen == nil && (!adds || h.drawn == nil) {
				return declared, false, nil
			}
			h.declared = declared.Volumes()
		}
		return p.redrawn(h, e, max(state, e.State)), true, nil
	})
}

// leavesRoom reports whether a hazard can hold these volumes and a cylinder.
func leavesRoom(declared *geo.Plan) bool {
	return declared.Len() < index.MaxHazardVolumes && declared.Vertices() < geo.MaxVertices
}

func hazardTooLarge() error {
	return invalid("volumes", "a hazard may have %d volumes and %d vertices", index.MaxHazardVolumes-1, geo.MaxVertices-1)
}

// joined returns the declared volumes, and those of more that are not among them.
func (h *hazard) joined(more *geo.Plan) (*geo.Plan, error) {
	all := more.Volumes()
	return geo.NewPlan(append(all, slices.DeleteFunc(slices.Clone(h.declared), func(old geo.Volume) bool {
		return slices.ContainsFunc(all, func(v geo.Volume) bool { return reflect.DeepEqual(v, old) })
	})...))
}

// redrawn gives a flight's hazard a new cylinder, with no new report to go by.
func (p *Provider) redrawn(h hazard, e *index.Entry, state index.State) *geo.Plan {
	now := p.now()
	at, err := p.positions.get(e.ID)
	switch {
	case h.drawn != nil && !h.isOverPad() && (err != nil || at.Time < h.drawn.Start):
		at = Position{Point: h.drawn.Center, AltitudeM: h.drawn.CeilingM - index.HazardAboveM}
	case e.Seen != nil && (err != nil || at.Time < e.Seen.Time-maxReportAge):
		at = Position{Point: e.Seen.Point(), AltitudeM: float64(e.Seen.AltitudeM)}
	case e.Seen == nil && (err != nil || at.Time < now-maxReportAge && e.State == index.Activated):
		at = expectedAt(e.Plan, now)
	}
	at.Time = now
	h.follow(e.Plan, state, at, 0, span{now, now})
	return h.plan()
}

// escalated is the hazard of a flight that has been nonconforming for too long.
// It grows, unless the drone is at its pad.
func (p *Provider) escalated(e *index.Entry) *geo.Plan {
	h := parseHazard(p.newestHazard(e.ID), e.Plan, p.now())
	if h.drawn != nil && h.isOverPad() {
		return h.plan()
	}
	return p.redrawn(h, e, index.Contingent)
}

// EndWithSecret ends a flight at any provider, even if its home provider is down.
func (p *Provider) EndWithSecret(ctx context.Context, id index.ID, pass, secret string) (*index.Entry, error) {
	raw, err := hex.DecodeString(secret)
	if err != nil || len(raw) != len(index.Secret{}) {
		return nil, invalid("secret", "must be the flight's end_secret")
	}
	e, err := p.admitPass(ctx, id, pass, index.Secret(raw))
	if err != nil {
		return nil, err
	}
	// The index does not ask the owner for the secret, and a pass alone must end nothing.
	if index.Secret(raw).Hash() != e.EndHash {
		return nil, forbidden("secret: it is not the end_secret of the flight's present plan")
	}
	return p.orderUrgent(ctx, func(basis uint64) index.Command {
		return &index.Close{ID: id, Basis: basis, State: index.Ended, Source: index.FromFlight, Secret: index.Secret(raw)}
	})
}
