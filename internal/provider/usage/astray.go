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

// sparedBytes is the same for stored_mib. It holds over a hundred circles.
const sparedBytes = 16 << 10

// astrayRoom holds every plan that a subject may have, and one large hazard.
func astrayRoom(l client.Limits) (m2Hours int64) { return int64(l.HeldKm2Hours)*1e6 + sparedM2Hours }

// shareOf is what an entry counts for, and the sky that it has off nominal.
func shareOf(e *index.Entry) (_ share, astray int64) {
	if e.Source == index.FromStandard && e.State >= index.Nonconforming {
		return share{bytes: e.StoredBytes()}, e.HeldM2Hours()
	}
	return share{flights: 1, m2Hours: e.HeldM2Hours(), bytes: e.StoredBytes()}, 0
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
	var asked share
	asked.m2Hours, _ = index.Held(plan)
	asked.bytes = index.Stored(plan)
	e, beyondPlan := m.index.Get(id), asked
	if e != nil && e.Kind == index.Reservation {
		beyondPlan = asked.plus(share{m2Hours: e.HeldM2Hours(), bytes: e.StoredBytes()}, -1)
	}
	inAir := e != nil && e.InAir(m.proposer.Time())
	if inAir && beyondPlan.m2Hours <= sparedM2Hours && beyondPlan.bytes <= sparedBytes {
		return func() {}, nil
	}
	c, err := m.LocalSubject(subject)
	if err != nil {
		return nil, err
	}
	if beyondPlan.m2Hours > sparedM2Hours { // It may go as far past the limits as an emergency.
		return m.countIntent(ctx, c, client.Limits{HeldKm2Hours: c.Limits.HeldKm2Hours, StoredMiB: c.Limits.StoredMiB}, id, 1, plan)
	}
	if e != nil {
		whole := m.index.Whole(e).Plan
		has, _ := index.Held(whole)
		asked = asked.plus(share{m2Hours: has, bytes: index.Stored(whole)}, -1)
	}
	if inAir { // Only its size is beyond what is spared.
		asked.m2Hours = 0
	}
	return m.takeAstray(ctx, c, id, asked.atLeast(share{}))
}

// AdmitFound refuses a suspended subject a new intent that is off nominal. It could otherwise close sky anywhere,
// however many of its intents the provider cancelled.
func (m *Meter) AdmitFound(ctx context.Context, subject string) error {
	c, err := m.LocalSubject(subject)
	if err != nil {
		return err
	}
	return m.RefuseSuspended(ctx, c, index.ID{})
}

// LocalSubject returns a subject as the local book has it, which needs no majority.
func (m *Meter) LocalSubject(subject string) (access.Caller, error) {
	operator, err := m.operators.LocalOperator(access.SubjectPrefix + subject)
	return access.Caller{Operator: operator.Name, Limits: operator.Limits, Suspended: operator.Suspended}, err
}

// takeAstray counts more sky off nominal until release is called, or refuses it. A suspended subject has only sparedM2Hours.
// As with a hold, a write that may still land by then counts for holdLife.
func (m *Meter) takeAstray(ctx context.Context, c access.Caller, id index.ID, more share) (release func(), err error) {
	barred, own := false, &astrayHold{c.Operator, id, more}
	m.withTally(func(u *tally) {
		underWay := u.holds.astrayWith(own)
		will := u.byOperator[c.Operator].plus(underWay, +1)
		passes := func(more, will, limit int64) bool { return more > 0 && will > limit }
		switch l := c.Limits; {
		case c.Suspended && passes(more.m2Hours, u.astray[c.Operator]+underWay.m2Hours, sparedM2Hours):
			barred = true
		case l.HeldKm2Hours > 0 && passes(more.m2Hours, will.m2Hours+u.astray[c.Operator], int64(l.HeldKm2Hours)*1e6+astrayRoom(l)):
			err = OverLimit("held_km2_hours", l.HeldKm2Hours)
		case l.StoredMiB > 0 && passes(more.bytes, will.bytes, index.Allowance(int64(l.StoredMiB)<<20, 1)):
			err = OverLimit("stored_mib", l.StoredMiB)
		case more != share{}:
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

// astrayHold is what an off-nominal write at this node is about to add to an intent.
type astrayHold struct {
	operator string
	id       index.ID
	more     share
}

// astrayWith returns what own and its operator's other writes would add. Tries of one intent count once.
func (h *holds) astrayWith(own *astrayHold) (sum share) {
	asked := map[index.ID]share{own.id: own.more}
	for _, other := range h.astray {
		if other.operator == own.operator {
			asked[other.id] = asked[other.id].atLeast(other.more)
		}
	}
	for _, more := range asked {
		sum = sum.plus(more, +1)
	}
	return sum
}
