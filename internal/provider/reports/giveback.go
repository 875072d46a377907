package reports

// This file shortens a plan as its drone flies it, for an operator who asks.
//
// The volumes must be listed in the order in which they are flown, as a route's are. A
// position then says which are behind the drone, and those end at once. It also settles
// how early or late the drone has been so far. From there on it can gain or lose only what
// the plan allows between one volume and the next, and the operator's own margin.
//
// Volumes overlap, so a position may lie in several. The first of them bounds how late
// the drone may be, and the last how early.

import (
	"context"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// worthGivingBack is the least cut to some volume that is worth a new token.
const worthGivingBack = 5 * second

// GiveBack has a report of the caller's own flight give back. With a margin above zero, it also tightens the times of what lies ahead.
func (r *Report) GiveBack(marginUS int64) { r.givesBack, r.marginUS = true, marginUS }

// GivesBack reports whether GiveBack has been called.
func (r *Report) GivesBack() bool { return r.givesBack }

// trackAndTell is track, and records any new token that giving back has made.
func (r *Report) trackAndTell(ctx context.Context, call Call, e *index.Entry, isFresh bool) (Tracking, error) {
	if !r.givesBack {
		return r.track(ctx, call, e, isFresh)
	}
	if err := call.confirm(); err != nil { // Its barrier also shows whether the flight has been undone.
		return Tracking{}, err
	}
	d := r.desk
	telling, unknown := d.undone.Lineage().BeginTelling(ctx, call.Call, e.ID)
	at, marginUS := r.Position, r.marginUS
	r.cuts = func(e *index.Entry) []index.Cut {
		// A new token would lift the flag of an undone flight, which only its operator may do.
		if unknown != nil || telling.Flags(e) {
			return nil
		}
		cuts := d.keepLegsBegun(e, cutsByEitherClock(e.Plan, at, d.proposer.Time(), marginUS))
		if !slices.ContainsFunc(cuts, func(c index.Cut) bool { return c.Later+c.Sooner >= worthGivingBack }) {
			return nil
		}
		return cuts
	}
	t, err := r.track(ctx, call, e, isFresh)
	if t.Entry != nil && unknown == nil && t.Entry.Token != e.Token {
		_, err = telling.Tell(ctx, t.Entry)
	}
	return t, err
}

// keepLegsBegun takes the later starts out of the cuts if they would put off a leg that has begun, and so send custody backwards.
func (d *Desk) keepLegsBegun(e *index.Entry, cuts []index.Cut) []index.Cut {
	if !slices.ContainsFunc(cuts, func(cut index.Cut) bool { return cut.Later > 0 }) {
		return cuts
	}
	at := max(d.proposer.Time(), e.CustodySince)
	begun := func(plan *geo.Plan) int {
		return len(slices.DeleteFunc(d.index.Regions(e.Owner).Legs(plan), func(leg geo.Leg) bool { return leg.Start > at }))
	}
	if shorter := index.Shortened(e.Plan, cuts); shorter != nil && begun(shorter) < begun(e.Plan) {
		for i := range cuts {
			cuts[i].Later = 0
		}
	}
	return cuts
}

// cutsByEitherClock is cutsAt for a report whose date may be wrong. A drone whose clock is 20 s slow seems 20 s early,
// and would give back time that it needs. A report that is only late looks the same, so it gives back what both readings allow.
func cutsByEitherClock(plan *geo.Plan, at Position, now, marginUS int64) []index.Cut {
	cuts := cutsAt(plan, at, marginUS)
	if cuts == nil || max(now-at.Time, at.Time-now) <= index.ClockLead {
		return cuts
	}
	at.Time = now
	byPool := cutsAt(plan, at, marginUS)
	for i, cut := range byPool {
		byPool[i] = index.Cut{Later: min(cut.Later, cuts[i].Later), Sooner: min(cut.Sooner, cuts[i].Sooner)}
	}
	return byPool
}

// cutsAt returns nil if the position is outside the plan, or the volumes are not in order.
func cutsAt(plan *geo.Plan, at Position, marginUS int64) []index.Cut {
	first, last := -1, -1
	for i := range plan.Len() {
		v := plan.Extent(i)
		if before := plan.Extent(max(0, i-1)); v.Start < before.Start || v.End < before.End {
			return nil
		}
		if v.Start <= at.Time && at.Time < v.End && v.FloorM <= at.AltitudeM && at.AltitudeM < v.CeilingM && plan.OutlineHolds(i, at.Point) {
			last = i
			if first < 0 {
				first = i
			}
		}
	}
	if first < 0 {
		return nil
	}
	// Volumes that start or end together are one stage, such as a stop and the column under it.
	together := func(i int) bool {
		a, b := plan.Extent(i-1), plan.Extent(i)
		return a.Start == b.Start || a.End == b.End
	}
	for first > 0 && together(first) {
		first--
	}
	for last+1 < plan.Len() && together(last+1) {
		last++
	}
	var ahead index.Cut
	if marginUS > 0 && first > 0 {
		ahead.Sooner = max(0, plan.Extent(first-1).End-at.Time-marginUS)
	}
	if marginUS > 0 && last+1 < plan.Len() {
		ahead.Later = max(0, at.Time-plan.Extent(last+1).Start-marginUS)
	}
	cuts := make([]index.Cut, plan.Len())
	for i := range cuts {
		switch start, end := plan.Times(i); {
		case i < first:
			cuts[i].Sooner = max(0, end-max(at.Time, start+1))
		case i <= last:
			cuts[i].Sooner = ahead.Sooner
		default:
			cuts[i] = ahead
		}
	}
	return cuts
}
