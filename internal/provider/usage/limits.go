package usage

import (
	"context"
	"net/http"
	"slices"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/provider/access"
	"github.com/airpact/airpact/internal/provider/fail"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// This file refuses a filing that would take its operator past a limit, or whose operator is suspended.

// Hold counts a filing that has been weighed against its operator's limits until release is called, or refuses it.
// The filing may then take the operator no further past a limit than it already is. Hold may wait for a write of the book.
type Hold func(context.Context) (release func(), err error)

// WeighFiling refuses a filing by what its operator holds already, and writes nothing.
// Otherwise it returns the filing's Hold, which must succeed before the filing is proposed.
func (m *Meter) WeighFiling(ctx context.Context, c access.Caller, id index.ID, priority, detailsBytes int, plans ...*geo.Plan) (Hold, error) {
	return m.weighWithin(ctx, c, c.Limits, id, priority, detailsBytes, plans)
}

// weighWithin is WeighFiling for a filing that only some of its caller's limits may bind.
func (m *Meter) weighWithin(ctx context.Context, c access.Caller, binding client.Limits, id index.ID, priority, detailsBytes int, plans []*geo.Plan) (Hold, error) {
	isSpared := binding != c.Limits
	c.Limits = binding
	asked, err := m.weighFiling(ctx, c, id, priority, plans)
	if err != nil {
		return nil, err
	}
	if asked.filed > 0 {
		asked.filed += int64(detailsBytes)
	}
	return func(ctx context.Context) (func(), error) { return m.hold(ctx, c, id, priority, asked, isSpared) }, nil
}

func (m *Meter) hold(ctx context.Context, c access.Caller, id index.ID, priority int, asked share, isSpared bool) (release func(), err error) {
	if c.Limits == (client.Limits{}) {
		return func() {}, nil
	}
	// A filing that waited out a stall in the log is counted once it has been applied, since its hold may have lapsed.
	if err := m.proposer.AwaitPresent(ctx); err != nil {
		return nil, fail.Explain(err)
	}
	if isSpared { // Its standing hold would take all of a limit that binds the operator's other filings.
		return m.takeHold(ctx, c, id, priority, asked)
	}
	if release, err := m.drawOnStanding(ctx, c, asked); release != nil || err != nil {
		return release, err
	}
	return m.takeHold(ctx, c, id, priority, asked)
}

// CheckFiling is a dry run of WeighFiling and its Hold.
func (m *Meter) CheckFiling(ctx context.Context, c access.Caller, id index.ID, priority int, plans ...*geo.Plan) error {
	asked, err := m.weighFiling(ctx, c, id, priority, plans)
	if err != nil || asked == (share{}) {
		return err
	}
	return m.checkLimits(c, id, priority, asked, m.tally.holds.lingering(c.Operator, m.index.Seq()))
}

// RefusePlans refuses a filing that enters another group's pad, or whose operator is suspended.
// Both depend on what the flight is and holds, so each attempt asks again.
func (m *Meter) RefusePlans(ctx context.Context, c access.Caller, id index.ID, priority int, window int64, plans []*geo.Plan) error {
	if err := m.refuseOthersPads(ctx, c, id, priority, window, plans); err != nil {
		return err
	}
	if err := m.RefuseSuspended(ctx, c, id); err != nil || !c.Suspended {
		return err
	}
	if slices.ContainsFunc(plans, func(p *geo.Plan) bool { return !m.index.OnlyFliesOn(m.id, id, p) }) {
		return m.RefuseSuspended(ctx, c, index.ID{}) // A drone in the air excuses nothing after its landing.
	}
	return nil
}

// weighFiling returns what a filing counts for, or refuses it by what its operator holds already.
func (m *Meter) weighFiling(ctx context.Context, c access.Caller, id index.ID, priority int, plans []*geo.Plan) (asked share, err error) {
	if err := m.RefusePlans(ctx, c, id, priority, 0, plans); err != nil || c.Limits == (client.Limits{}) {
		return asked, err
	}
	asked = share{flights: 1}
	for _, plan := range plans {
		m2Hours, largestKm2 := index.Held(plan)
		if limit := c.Limits.VolumeKm2; limit > 0 && largestKm2 > float64(limit) {
			if err := m.logs.Fresh(ctx); err != nil {
				return asked, err
			} else if !m.holdsVolumeOf(id, largestKm2) {
				return asked, OverLimit("volume_km2", limit)
			}
		}
		asked = asked.atLeast(share{m2Hours: m2Hours, bytes: index.Stored(plan)})
	}
	if c.Limits.FiledMiBPerDay > 0 {
		asked.filed = recordBytes + asked.bytes
	}
	if m.checkLimits(c, id, priority, asked, underWay{}) != nil {
		// This node may not yet have heard of a cancellation, or of an earlier try of this request.
		if err := m.logs.Fresh(ctx); err != nil {
			return asked, err
		}
		if err := m.checkLimits(c, id, priority, asked, underWay{}); err != nil {
			return asked, err
		}
	}
	return asked, nil
}

// holdsVolumeOf reports whether a flight's plan in force has a volume of at least some area.
func (m *Meter) holdsVolumeOf(id index.ID, km2 float64) bool {
	e := m.index.Get(id)
	if e == nil || !m.Counts(e) || e.State.Closed() {
		return false
	}
	_, largestKm2 := index.Held(e.Plan)
	return km2 <= largestKm2
}

// checkLimits refuses a filing that would pass a limit, on top of its operator's live flights and of what others ask for.
func (m *Meter) checkLimits(c access.Caller, id index.ID, priority int, asked share, others underWay) (err error) {
	passes := func(was, will, limit int64) bool {
		return limit > 0 && will > max(was, index.Allowance(limit, priority))
	}
	m.withTally(func(u *tally) {
		live := func(of index.ID) share {
			if flight := u.flights[of]; flight.operator == c.Operator || of == id {
				return flight.live
			}
			return share{}
		}
		was := u.byOperator[c.Operator]
		if flight := u.flights[id]; flight.operator != c.Operator { // The book has yet to say that it is this operator's.
			was = was.plus(flight.live, +1)
		}
		own := u.flights[id].astray // An intent may come back with the sky that it has.
		was.m2Hours += own + max(0, u.astray[c.Operator]+u.holds.astrayWith(&astrayHold{operator: c.Operator}).m2Hours-own-astrayRoom(c.Limits))
		was = was.plus(others.standing, +1)
		for other, held := range others.byFlight {
			if other != id { // An earlier try's hold is no grant, so it excuses nothing.
				was = was.plus(live(other), -1).plus(live(other).atLeast(held), +1)
			}
		}
		has := live(id).plus(share{m2Hours: own}, +1)
		will := was.plus(has, -1).plus(has.atLeast(asked), +1)
		switch {
		case passes(was.flights, will.flights, int64(c.Limits.Flights)):
			err = OverLimit("flights", c.Limits.Flights)
		case passes(was.m2Hours, will.m2Hours, int64(c.Limits.HeldKm2Hours)*1e6):
			err = OverLimit("held_km2_hours", c.Limits.HeldKm2Hours)
		case passes(was.bytes, will.bytes, int64(c.Limits.StoredMiB)<<20):
			err = OverLimit("stored_mib", c.Limits.StoredMiB)
		}
	})
	if err == nil && asked.filed > 0 {
		err = m.checkFiled(c, id, priority, others.filed+others.standing.filed)
	}
	return err
}

// RefuseSuspended refuses a suspended operator more sky, unless it is for a drone that is already in the air.
func (m *Meter) RefuseSuspended(ctx context.Context, c access.Caller, id index.ID) error {
	if !c.Suspended {
		return nil
	}
	if err := m.logs.Fresh(ctx); err != nil {
		return err
	}
	if m.isInAir(id) {
		return nil
	}
	if c.Unconfirmed {
		return access.ErrSubjectsWait
	}
	return suspended()
}

// RefuseTakeOff refuses a suspended operator's activation, unless it is a repeat or its drone is known to be in the air.
func (m *Meter) RefuseTakeOff(ctx context.Context, c access.Caller, id index.ID) error {
	if !c.Suspended {
		return nil
	}
	if err := m.logs.Fresh(ctx); err != nil {
		return err
	}
	if e := m.index.Get(id); e != nil && e.State.Flying() && !m.index.AwaitsTakeOffCheck(e) {
		return nil
	}
	return suspended()
}

func suspended() error {
	return fail.New(http.StatusForbidden, "suspended",
		"the provider has suspended this operator, which can still read, cancel and end its flights and look after those in the air")
}

func (m *Meter) isInAir(id index.ID) bool {
	e := m.index.Get(id)
	return e != nil && m.Counts(e) && e.InAir(m.proposer.Time())
}

// OverLimit refuses a request that would take an operator past one of its limits.
// name is the limit's name in JSON.
func OverLimit(name string, limit int) *fail.Error {
	return fail.New(http.StatusForbidden, "over_quota",
		"this would pass the operator's limit %s, which is %d: ask for less, free some, or have the provider raise it", name, limit)
}
