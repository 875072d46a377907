package usage

// This file counts the sky of standard intents that are off nominal.
//
// A stray drone must not use up its subject's limit, so that sky has a room of its own. What overflows the
// room does count, or a subject could hold any amount by calling each intent Nonconforming. And no room
// can be refused to a drone that may be in the air, but an intent that is not known to be must fit.

import (
	"context"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// sparedM2Hours is how much more sky than its plan an intent in the air may take off nominal, whatever
// its subject's limits. It is over an hour of a circle as wide as a hazard may reach.
const sparedM2Hours = 100e6

// astrayRoom holds every plan that a subject may have, and one large hazard.
func astrayRoom(l client.Limits) (m2Hours int64) { return int64(l.HeldKm2Hours)*1e6 + sparedM2Hours }

// shareOf is what an entry counts for, and the sky that it has off nominal.
func shareOf(e *index.Entry) (_ share, astray int64) {
	if e.Source == index.FromStandard && e.State >= index.Nonconforming {
		return share{bytes: e.StoredBytes()}, e.HeldM2Hours()
	}
	return share{1, e.HeldM2Hours(), e.StoredBytes()}, 0
}

// CountOffNominal is CountIntent for a Nonconforming or Contingent one. It needs no majority
// of the book, unless the intent takes far more sky than a stray drone needs.
func (m *Meter) CountOffNominal(ctx context.Context, subject string, id index.ID, plan *geo.Plan) (release func(), err error) {
	if release, err = m.countOffNominal(ctx, subject, id, plan); err == nil {
		return release, nil
	}
	if err := m.logs.Fresh(ctx); err != nil { // This node may not yet have heard of its activation.
		return nil, err
	}
	return m.countOffNominal(ctx, subject, id, plan)
}

func (m *Meter) countOffNominal(ctx context.Context, subject string, id index.ID, plan *geo.Plan) (release func(), err error) {
	asked, _ := index.Held(plan)
	e, beyondPlan := m.index.Get(id), asked
	if e != nil && e.Kind == index.Reservation {
		beyondPlan -= e.HeldM2Hours()
	}
	if beyondPlan <= sparedM2Hours && e != nil && e.InAir(m.proposer.Time()) {
		return func() {}, nil
	}
	operator, err := m.operators.LocalOperator(access.SubjectPrefix + subject)
	if err != nil {
		return nil, err
	}
	c := access.Caller{Operator: operator.Name, Limits: operator.Limits, Suspended: operator.Suspended}
	if beyondPlan > sparedM2Hours {
		return m.countIntent(ctx, c, client.Limits{HeldKm2Hours: c.Limits.HeldKm2Hours}, id, 1, plan) // It may go as far past the limit as an emergency.
	}
	if e != nil {
		has, _ := index.Held(m.index.Whole(e).Plan)
		asked -= has
	}
	return m.takeAstray(ctx, c, id, max(asked, 0))
}

// takeAstray counts more sky off nominal until release is called, or refuses it. A suspended subject has only sparedM2Hours.
// As with a hold, a write that may still land by then counts for holdLife.
func (m *Meter) takeAstray(ctx context.Context, c access.Caller, id index.ID, m2Hours int64) (release func(), err error) {
	barred, own := false, &astrayHold{c.Operator, id, m2Hours}
	m.withTally(func(u *tally) {
		astray, limit := u.astray[c.Operator]+u.holds.astrayWith(own), int64(c.Limits.HeldKm2Hours)*1e6
		switch {
		case m2Hours == 0:
		case c.Suspended && astray > sparedM2Hours:
			barred = true
		case limit > 0 && u.byOperator[c.Operator].m2Hours+astray > limit+astrayRoom(c.Limits):
			err = OverLimit("held_km2_hours", c.Limits.HeldKm2Hours)
		default:
			u.holds.astray = append(u.holds.astray, own)
		}
	})
	if barred {
		err = m.RefuseSuspended(ctx, c, index.ID{})
	}
	drop := func() {
		m.withTally(func(u *tally) {
			u.holds.astray = slices.DeleteFunc(u.holds.astray, func(h *astrayHold) bool { return h == own })
		})
	}
	return func() {
		if attempts.MayStillLand(ctx) {
			time.AfterFunc(holdLife, drop)
		} else {
			drop()
		}
	}, err
}

// astrayHold is the sky that an off-nominal write at this node is about to add to an intent.
type astrayHold struct {
	operator string
	id       index.ID
	m2Hours  int64
}

// astrayWith returns what own and its operator's other writes would add. Tries of one intent count once.
func (h *holds) astrayWith(own *astrayHold) (m2Hours int64) {
	asked := map[index.ID]int64{own.id: own.m2Hours}
	for _, other := range h.astray {
		if other.operator == own.operator {
			asked[other.id] = max(asked[other.id], other.m2Hours)
		}
	}
	for _, more := range asked {
		m2Hours += more
	}
	return m2Hours
}
