package index

import (
	"cmp"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// Police close the sky round a drone. Its flight may keep the overlap that it has (overlap_kept.go), but that
// lets it only fly on through the middle: to turn back or to land takes sky that it did not hold.
//
// So an entry that has caught a drone gives it some room: the sky round the drone, and the shortest ways from
// there to the entry's edge, for a few minutes (exit_room.go). A new plan may overlap the entry inside that room.
// Nothing marks such a plan. Any change of plan is an exit if it needs to be.
//
//   - Nobody enters by it. An entry catches only a drone that is known to be in the air, and is in it or at its edge now.
//   - Nobody crosses by it. The room leads only to the nearest edges, and no deeper than the drone can be (exit_heart.go).
//   - Nobody stays by it. The flight keeps a catch, which says where and when the entry caught it, and
//     every later plan gets the same room. Only a change of the entry's own volumes renews that, and not for ever.
//   - Its own priority catches nobody, and so stays exclusive.
//   - It enters no other drone's place, and only leaves one that it is in (exit_places.go).

const (
	// maxCatches is how many entries in force one flight may have left, and maxRenewals how often each may catch it afresh.
	maxCatches, maxRenewals = 64, 8
	// A drone's room reaches nearestRoomM round a new fix. That grows by topSpeed with the fix's age, up to widestRoomM,
	// which holds every report that the fix stands for. Both include roomMarginM, which is for the margins of a plan.
	nearestRoomM, widestRoomM, roomMarginM = 150, 370, 70
)

// beyondItsRoom is the reason of a refusal by an entry that has caught the drone.
const beyondItsRoom = "the drone may only leave this airspace by a short way, or land, and within minutes: take the flight's way_out"

// catch is where and when an entry caught a drone.
type catch struct {
	by ID
	// digest is the start of that of the entry's plan.
	digest [8]byte
	Fix
	// aroundM is how far the room reaches round the Fix.
	aroundM  int
	since    int64
	renewals int
	// An exit keeps clearM from the heart, unless that is zero.
	heart  Fix
	clearM int
	// letThrough is set in one of a flight's catches once terms or a pad have given way to it: see exit_barriers.go.
	letThrough bool
}

// isOf reports whether e made the catch, and still has the same volumes.
func (c catch) isOf(e *Entry) bool { return c.by == e.ID && c.digest == [8]byte(e.weight.digest[:]) }

// catches are a flight's, with at most one by each entry. Versions share the list, so it is never changed in place.
type catches []catch

func (cs *catches) fields(k *codec) {
	list(k, (*[]catch)(cs), maxCatches, func(c *catch) {
		k.array(c.by[:])
		k.array(c.digest[:])
		c.fields(k)
		number(k, &c.aroundM)
		number(k, &c.since)
		number(k, &c.renewals)
		c.heart.fields(k)
		number(k, &c.clearM)
		k.flag(&c.letThrough)
	})
}

// with returns the catch that counts for an entry that has the drone now, and the list that holds it. A new catch comes last.
// The list is nil if it would be too long.
func (cs catches) with(s *state, now catch) (_ catch, _ catches, isNew bool) {
	at := slices.IndexFunc(cs, func(c catch) bool { return c.by == now.by })
	if at >= 0 {
		if cs[at].digest == now.digest || cs[at].renewals == maxRenewals {
			return cs[at], cs, false
		}
		now.renewals = cs[at].renewals + 1
	}
	others := slices.DeleteFunc(slices.Clone(cs), func(c catch) bool { return c.by == now.by || !s.isOpen(c.by) })
	if len(others) == maxCatches {
		return now, nil, false
	}
	now.letThrough = cs.wereLetThrough()
	return now, append(others, now), true
}

func (s *state) isOpen(id ID) bool {
	e := s.get(id)
	return e != nil && !e.State.Closed()
}

// mayCatch reports whether e is above a flight both before and after a change to some priority.
// A standard intent whose priority is unknown may have the flight's own.
func (e *Entry) mayCatch(flight *Entry, priority int) bool {
	if e.Source == FromStandard && e.Drawing == ByIndex { // An intent that overstays has no place, so these volumes are all that guards its drone.
		return false
	}
	return e.Kind != Reservation || e.Priority > max(flight.Priority, priority) && !e.Unranked()
}

// leave takes out of a plan's conflicts those that it only leaves, and notes what follows from that.
// It reports whether one of the rest has caught the drone too.
func (f *filing) leave(s *state, conflicts []*Entry, after int64) (rest []*Entry, beyondRoom bool) {
	if len(conflicts) == 0 || !f.survey.rivalry.underWay || s.before4.Load() {
		return conflicts, false
	}
	flight := s.get(f.ID)
	if flight == nil || !flight.isFlight() { // A dry run's flight may have gone meanwhile.
		return conflicts, false
	} else if !flight.inTheAir() { // A parked drone's reports are not logged, so one that has no place may be parked.
		return conflicts, false
	}
	limit := f.exitWork()
	m, kept := geo.NewMeter(limit), flight.catches
	left := leaver{flight: flight, present: s.shownPresent.Load()}
	rest = slices.DeleteFunc(conflicts, func(e *Entry) bool {
		if m.Over() || !e.mayCatch(flight, f.Priority) || !f.survey.rivalry.keepsRank(e, false) {
			return false
		}
		now, caught := flight.caughtBy(e, left.present, m)
		if !caught {
			return false
		}
		first, all, isNew := kept.with(s, now)
		ways := first.waysOut(e.Plan, m)
		if isNew {
			first.guardHeart(flight, e.Plan, ways, m)
			all[len(all)-1] = first
		}
		if all == nil || !first.allows(f.survey.shape, e.Plan, first.room(ways, m), flight.Plan, after, m) {
			beyondRoom = true
			return false
		}
		kept, f.catches = all, all
		left.from, left.newRoom = append(left.from, cmp.Or(e.Flight, e.ID)), left.newRoom || isNew
		return true
	})
	f.places.leaving = left
	f.places.work += min(m.Spent(), limit)
	return rest, beyondRoom
}

func (f *filing) exitWork() int64 { return int64(maxDraw / (1 + len(f.Alternatives))) }

// allows reports whether each overlap of next with other, after a time, lies in the catch's room or in the old plan.
func (c catch) allows(next *shape, other, room, old *geo.Plan, after int64, m *geo.Meter) bool {
	if !m.Spend(obstacleWork * (room.Len() + old.Len())) {
		return false
	}
	inRoom, inOld := newKeeper(room, next, false), newKeeper(old, next, false)
	stays := eachOverlap(next, other, m, func(i, j int) bool {
		return !c.nearsHeart(next.Plan, i, m) && inRoom.holdsAfter(after, i, other, j, m) || inOld.holdsAfter(after, i, other, j, m)
	})
	return stays && !m.Over()
}

// holdsAfter reports whether the keeper's plan holds all that new volume i shares with volume j of other after a time.
func (k *keeper) holdsAfter(after int64, i int, other *geo.Plan, j int, m *geo.Meter) bool {
	return !m.Over() && k.heldFrom(after, i, other, j, new(keepBudget), m) == after
}

// isAstray reports whether a flight's drone has reported, and may be outside its plan.
func (e *Entry) isAstray() bool { return e.State != Activated && e.Places.Believed() != nil }

// volumesNear returns those of a flight's volumes that its drone may have been in when it was caught.
func (c catch) volumesNear(p *geo.Plan, m *geo.Meter) (near []int) {
	for i := 0; i < p.Len() && m.Spend(2*pairWork); i++ {
		if runsAt(p, i, c.since) && m.OutlineNear(p, i, c.Point(), float64(c.aroundM-roomMarginM)) {
			near = append(near, i)
		}
	}
	return near
}

// caughtBy reports whether a flight's drone is in another entry, or at its edge. A drone that keeps to its plan
// is caught only if the volumes that it holds now overlap the entry.
func (e *Entry) caughtBy(other *Entry, present int64, m *geo.Meter) (c catch, caught bool) {
	c = catch{by: other.ID, digest: [8]byte(other.weight.digest[:]), since: present, aroundM: widestRoomM}
	last := e.Places.Believed()
	if last != nil {
		c.Fix, c.aroundM = last.Fix, int(min(nearestRoomM+topSpeed*(max(0, present-last.Dated)/second), widestRoomM))
	} else {
		at, altitudeM := Expected(e.Plan, present)
		c.Fix = fixAt(at, altitudeM, 1)
	}
	astray, withinM, current := e.isAstray(), float64(c.aroundM-roomMarginM), c.volumesNear(e.Plan, m)
	for j := 0; j < other.Plan.Len() && m.Spend(pairWork*(1+len(current))); j++ {
		if !c.isLevel(other.Plan, j) || !m.OutlineNear(other.Plan, j, c.Point(), withinM) {
			continue
		}
		if astray && runsAt(other.Plan, j, present) {
			return c, true
		}
		meets := func(i int) bool {
			return e.Plan.Extent(i).Meets(other.Plan.Extent(j)) && !m.Over() && m.OutlinesOverlap(e.Plan, i, other.Plan, j)
		}
		if other.Plan.Extent(j).End > present && slices.ContainsFunc(current, meets) {
			return c, true
		}
	}
	return c, false
}

// isLevel reports whether the drone may be at the heights of a volume.
func (f Fix) isLevel(p *geo.Plan, i int) bool {
	return level(geo.Extent{FloorM: float64(f.AltitudeM - driftHeightM), CeilingM: float64(f.AltitudeM + driftHeightM)}, p.Extent(i))
}

// Expected returns where a drone that has made no report is taken to be: in the middle of the volume whose time is most nearly half over.
func Expected(p *geo.Plan, when int64) (at geo.LngLat, altitudeM float64) {
	best, leastOff, leastAside := 0, geo.Forever, geo.Forever
	for i := range p.Len() {
		start, end := p.Times(i)
		middle := start + (end-start)/2
		off, aside := max(start-when, when-end, 0), max(middle-when, when-middle)
		if cmp.Or(cmp.Compare(off, leastOff), cmp.Compare(aside, leastAside)) < 0 {
			best, leastOff, leastAside = i, off, aside
		}
	}
	v, at := p.Volume(best), p.Box(best).Middle()
	if !p.OutlineHolds(best, at) { // An outline that bends round a restriction must not put its drone inside.
		at = append(v.Polygon, v.Center)[0]
	}
	return at, float64((v.FloorM + v.CeilingM) / 2)
}

// Catching returns those of a flight's flags that have caught its drone, and so would let it leave.
func (r *Reader) Catching(flight *Entry, flags []*Entry) ([]*Entry, error) {
	present := r.s.shownPresent.Load()
	return result(r, slices.DeleteFunc(slices.Clone(flags), func(e *Entry) bool {
		if !flight.inTheAir() || !e.mayCatch(flight, flight.Priority) {
			return true
		}
		_, caught := flight.caughtBy(e, present, r.meter)
		return !caught
	}))
}
