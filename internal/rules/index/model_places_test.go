package index

import (
	"maps"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
)

// guardEnds is when a place stops blocking, for a command of the traffic's.
func guardEnds(p pool) int64 {
	return (p.LatestPossible() + 80*second - 1) / (5 * second) * (5 * second)
}

// drones returns a hazard for each place of another flight that its plan is not sure to hold. Observers are not told of places.
func (m model) drones(p pool, self ID) (shown []*Entry) {
	for _, id := range slices.SortedFunc(maps.Keys(m), ID.Compare) {
		e := p.Get(id)
		if e.Kind == Hazard {
			id = e.Flight
		}
		for _, place := range e.Places {
			if booked := place.since <= p.Now() && p.LatestPossible()+5*second < place.due; booked || id == self || place.begins > p.RunTime() {
				continue
			}
			volumes := place.Space.Volumes()
			for i := range volumes {
				volumes[i].Start, volumes[i].End = p.Now(), guardEnds(p)
			}
			drone := new(placeTest).shown(placed{place, id, e.Owner})
			drone.Plan = plan(volumes...)
			shown = append(shown, drone)
		}
	}
	return shown
}

// dronesAgainst returns those that block a plan, one for each flight.
func (m model) dronesAgainst(p pool, self ID, next *geo.Plan) []*Entry {
	old := p.Get(self)
	return slices.CompactFunc(slices.SortedFunc(slices.Values(slices.DeleteFunc(m.drones(p, self), func(e *Entry) bool {
		keeps := old != nil && old.Kind == Reservation && old.State.Flying() && bruteKeeps(old.Plan, next, e.Plan)
		return keeps || !bruteOverlap(next, e.Plan)
	})), func(a, b *Entry) int { return a.ID.Compare(b.ID) }), func(a, b *Entry) bool { return a.ID == b.ID })
}

// leastDelay is the first that a window may grant, by the places that block the plan as it is asked for.
func (m model) leastDelay(p pool, c *Commit) (least int64) {
	for _, v := range c.Plan.Volumes() {
		if len(m.dronesAgainst(p, c.ID, plan(v))) > 0 {
			least = max(least, guardEnds(p)-v.Start)
		}
	}
	return least
}

// comesBackOntoADrone reports whether a place blocks, at some delay, a volume that is over as it is asked for.
func (m model) comesBackOntoADrone(p pool, c *Commit, delay int64) bool {
	return p.PoolVersion() >= 5 && slices.ContainsFunc(c.Plan.Volumes(), func(v geo.Volume) bool {
		return v.End <= p.Now() && len(m.dronesAgainst(p, c.ID, plan(v).Shift(delay))) > 0
	})
}

// withDrones adds those to a plan's conflicts whose flights are not named there.
func (m model) withDrones(p pool, self ID, next *geo.Plan, conflicts []*Entry) []*Entry {
	for _, drone := range m.dronesAgainst(p, self, next) {
		if !slices.ContainsFunc(conflicts, func(e *Entry) bool { return e.ID == drone.Flight || e.Flight == drone.Flight }) {
			conflicts = append(conflicts, drone)
		}
	}
	slices.SortFunc(conflicts, func(a, b *Entry) int { return a.ID.Compare(b.ID) })
	return conflicts
}

// checkActivation judges one that was granted or refused.
func (m model) checkActivation(t require.TestingT, p pool, v *Verdict) {
	e, now := v.Entry, p.Now()
	if _, end := e.Plan.Span(); end <= now {
		require.Equal(t, Refused, v.Outcome, "its plan is over")
		return
	}
	rest := withoutPast(e.Plan, now)
	flags := m.overlapping(e.ID, rest, func(o *Entry) bool { return o.Kind != Reservation || o.Priority >= e.Priority })
	withPad, pad := e.Plan, e.Plan.Box(firstVolume(e.Plan))
	if e.cutPad != nil {
		withPad, pad = plan(append(e.cutPad.Volumes(), e.Plan.Volumes()...)...), e.cutPad.Box(0)
	}
	isBack := e.landing.dated != 0 && pad.Meets(e.landing.box().Grown(100))
	if e.heard == 0 || isBack {
		begins, _ := e.Plan.Span()
		flags = append(flags, m.overMissedPad(p, e.ID, withPad, max(now, begins))...)
	}
	drones := slices.ContainsFunc(m.drones(p, e.ID), func(o *Entry) bool { return bruteOverlap(rest, o.Plan) })
	require.Equal(t, len(flags) > 0 || drones, v.Outcome == Refused)
}

// stretch returns the first stretch of a plan's time without a pause that ends after a time, or else its last.
func stretch(p *geo.Plan, after int64) (start, end int64) {
	volumes := slices.SortedFunc(slices.Values(p.Volumes()), func(a, b geo.Volume) int { return int(a.Start - b.Start) })
	for _, v := range volumes {
		if v.Start > end && end <= after {
			start = v.Start
		}
		if v.Start <= max(start, end) {
			end = max(end, v.End)
		}
	}
	return start, end
}

// closedTo returns the regions whose terms or pads refuse the part of a plan after a time.
func closedTo(p pool, party string, c *Commit, whole *geo.Plan, after int64) []string {
	closed := closedAt(p, party, c, whole, 0, after)
	for _, pad := range brutePads(p, party, c, whole, after) {
		if c.Priority == 0 && !slices.Contains(closed, pad.Owner) {
			closed = append(closed, pad.Owner)
		}
	}
	return closed
}

// closedAt is closedTo for terms alone, which a delay can wait out. A volume is excused, or not, as it is with no delay.
func closedAt(p pool, party string, c *Commit, whole *geo.Plan, delay, after int64) (closed []string) {
	old, now, present := p.Get(c.ID), p.Now(), p.Present()
	for _, provider := range p.Charter().Providers {
		if len(p.Terms(provider.ID)) == 0 {
			continue
		}
		barred := func(v geo.Volume, priority int, after int64) bool {
			return slices.ContainsFunc(p.Terms(provider.ID), func(terms Closure) bool {
				return priority < min(terms.BelowPriority, 100) && max(terms.Start, after, v.Start) < min(terms.End, v.End)
			}) && bruteGoverns(p.Charter(), provider.ID, party, v)
		}
		landsAt := geo.Always // A drone that is in the region may fly on there without a break.
		if old != nil && old.Kind == Reservation && old.underWay(present) {
			_, oldEnd := stretch(old.Plan, present)
			from := present
			if old.State != Activated || old.Overdue {
				from = geo.Always
			}
			inside := slices.ContainsFunc(old.Plan.Volumes(), func(v geo.Volume) bool { return v.Start < oldEnd && barred(v, old.Priority, from) })
			if start, end := stretch(whole, present); inside && start <= present+2*ClockLead {
				landsAt = end
			}
		}
		if provider.ID != party && slices.ContainsFunc(whole.Volumes(), func(v geo.Volume) bool {
			held := old != nil && old.Kind == Reservation && c.Priority >= old.Priority &&
				(v.End <= now || bruteKeeps(old.Plan, plan(v), withoutPast(plan(v), now)))
			delayed := v
			delayed.Start, delayed.End = v.Start+delay, v.End+delay
			return barred(delayed, c.Priority, after) && v.Start >= landsAt && !held
		}) {
			closed = append(closed, provider.ID)
		}
	}
	return closed
}
