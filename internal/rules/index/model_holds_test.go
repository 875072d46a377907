package index

import (
	"maps"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
)

// This file models what the index does not publish: holds, and closed regions.

// withHolds returns the sky with each flight's holds, as worked out from the reports that its entry keeps.
// TestADronesPlacesAgainstItsReports checks that it keeps the right ones.
func (m model) withHolds(t require.TestingT, p pool) model {
	all := maps.Clone(m)
	for id := range m {
		e := p.Get(id) // Observers are not told of sightings.
		held, volumes := map[Drawing][]geo.Volume{}, e.Plan.Volumes()
		keep := func(kind Drawing, v geo.Volume, from, until int64) {
			if v.Start, v.End = from, until; from < until {
				held[kind] = append(held[kind], v)
			}
		}
		if g := e.Seen; g != nil {
			if e.State == Activated && e.leaves < g.Until {
				require.True(t, e.lingers || p.Present() < e.leaves-6*second)
				for i, v := range volumes {
					near := v.Start < e.leaves+2*ClockLead && v.End >= e.leaves && g.mayBeIn(e.Plan, i)
					if e.lingers && (g.In == i+1 || g.In == 0 && near) {
						keep(heldBehind, v, v.End, max(e.leaves, g.Time, e.StateSince)+70*second)
					}
				}
			}
			if g.In != 0 {
				keep(heldAloft, volumes[g.In-1], g.Time, volumes[g.In-1].Start)
			}
		}
		if g := e.Waiting; g != nil {
			v := slices.MinFunc(volumes, func(a, b geo.Volume) int { return int(a.Start - b.Start) })
			until := v.Start // No plan of the traffic's begins five minutes ahead.
			if e.formerPad != nil || e.hovers {
				until = lapse(g)
			}
			if e.formerPad != nil {
				if v = e.formerPad.Volume(0); !e.hovers && v.End <= p.Present() { // pilot.replanOnPad checks whether it was free before the change.
					until = min(until, v.End)
				}
			}
			v.FloorM, v.CeilingM = float64(g.AltitudeM-20), float64(g.AltitudeM+20)
			keep(map[bool]Drawing{false: heldWaiting, true: heldAloft}[e.hovers], v, e.Began.Time, until)
		}
		for _, g := range e.Older {
			var v geo.Volume
			switch {
			case g.In != 0 && e.Seen != nil && g.In == e.Seen.In && e.State == Activated && !e.Overdue:
				continue
			case g.In != 0:
				v = volumes[g.In-1]
			case g.Pad != 0:
				v = overPad(e.Plan, g)
			case g.Until != 0:
				v = cylinder(g.Point(), float64(g.AltitudeM), 85)
			default:
				v = cylinder(g.Point(), float64(g.AltitudeM), 500)
			}
			keep(heldAloft, v, g.Time, g.Time+310*second)
		}
		for kind, volumes := range held {
			token := newToken(e.Token, ^uint64(kind))
			all[NewID(token[:])] = &Entry{ID: NewID(token[:]), Kind: Hazard, Drawing: kind, Flight: id, Plan: plan(volumes...)}
		}
	}
	return all
}

// lapse is when a report from a pad stops counting.
func lapse(g *Sighting) int64 { return ((g.Time+310*second)/minute + 1) * minute }

// passes reports whether e is a waiting drone's hold that a commit need not heed: for its priority, or where it is late on its own pads.
func (m model) passes(p pool, c *Commit, asked *geo.Plan, e *Entry) bool {
	if e.Drawing != heldWaiting {
		return false
	}
	old := p.Get(c.ID)
	return m[e.Flight].Priority < c.Priority || old.underWay(p.Present()) && !slices.ContainsFunc(asked.Volumes(), func(v geo.Volume) bool {
		return bruteOverlap(plan(v), e.Plan) && !isOnPad(old.Plan, asked, v, e.Plan, p.Now())
	})
}

// isOnPad reports whether v, a volume of next, is on a pad of p that is level with a hold, and next is there no sooner than p.
func isOnPad(p, next *geo.Plan, v geo.Volume, hold *geo.Plan, now int64) bool {
	there := func(own geo.Volume) bool {
		held := hold.Volume(0)
		return geo.SameOutline(plan(own), 0, plan(v), 0) && own.FloorM < held.CeilingM && held.FloorM < own.CeilingM
	}
	sooner := func(asked geo.Volume) bool {
		return there(asked) && !slices.ContainsFunc(p.Volumes(), func(own geo.Volume) bool { return there(own) && own.Start <= max(asked.Start, now) })
	}
	return (there(p.Volume(firstVolume(p))) || there(p.Volume(lastVolume(p)))) && !slices.ContainsFunc(next.Volumes(), sooner)
}

// checkActivation judges one that was granted or refused. The traffic's are answered within five seconds.
func (m model) checkActivation(t require.TestingT, p pool, v *Verdict) {
	e, now := v.Entry, p.Now()
	if _, end := e.Plan.Span(); end <= now {
		require.Equal(t, Refused, v.Outcome, "its plan is over")
		return
	}
	rest := withoutPast(e.Plan, now)
	var must, may bool
	for _, o := range m.overlapping(e.ID, rest, func(o *Entry) bool { return o.Kind != Reservation || o.Priority >= e.Priority }) {
		if o.Drawing == heldWaiting || m.displaced(o, e.Priority, rest, now) {
			continue
		}
		start, _ := o.Plan.Span()
		must = must || o.Drawing != heldBehind || start <= p.Present() || slices.ContainsFunc(rest.Volumes(), func(v geo.Volume) bool {
			return v.Start <= p.Present()+5*second && bruteOverlap(plan(v), o.Plan)
		})
		begins, _ := rest.Span()
		may = may || begins <= p.Present()+5*second
	}
	require.True(t, v.Outcome == Refused && (must || may) || v.Outcome == Done && !must, v.Outcome)
}

// displaced reports whether e is the hold of a flight that a plan outranks from now on.
func (m model) displaced(e *Entry, priority int, p *geo.Plan, now int64) bool {
	_, end := p.Span()
	return e.Drawing > ByIndex && m[e.Flight].Priority < priority && end > now && bruteOverlap(withoutPast(p, now), m[e.Flight].Plan)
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

// closedTo returns the regions whose terms refuse the part of a plan after a time.
func closedTo(p pool, party string, c *Commit, whole *geo.Plan, after int64) (closed []string) {
	old, now, present := p.Get(c.ID), p.Now(), p.Present()
	for _, provider := range p.Charter().Providers {
		region := geo.Volume{FloorM: geo.MinAltitudeM, CeilingM: geo.MaxAltitudeM}
		for _, corner := range provider.Region {
			region.Polygon = append(region.Polygon, geo.LngLat{Lng: corner[0], Lat: corner[1]})
		}
		barred := func(v geo.Volume, priority int, after int64) bool {
			return slices.ContainsFunc(p.Terms(provider.ID), func(terms Closure) bool {
				region.Start, region.End = max(terms.Start, after), terms.End
				return priority < terms.BelowPriority && region.Start < region.End && bruteOverlap(plan(v), plan(region))
			})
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
			return barred(v, c.Priority, after) && v.Start >= landsAt && !held
		}) {
			closed = append(closed, provider.ID)
		}
	}
	return closed
}
