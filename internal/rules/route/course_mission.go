// This file finds the legs of a mission that a detour may replace. A leg is kept if it is in doubt.
//
// An autopilot carries out the commands after a waypoint as it leaves that waypoint. A detour's waypoints go
// after those commands, so they stay where they are. But some commands act along the leg, and that leg is then kept.

package route

import (
	"math"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/route/mission"
)

func (c *Course) findMissionLegs(f *flight) {
	items, final := f.mission.Items, f.state
	working := workingLegs(items)
	var level *mission.Item // the item that gave the aircraft its height
	k := 0
	for n, m := range f.marks {
		moves := f.moves[m.move:]
		if n+1 < len(f.marks) {
			moves = f.moves[m.move:f.marks[n+1].move]
		}
		for &items[k] != m.item {
			k++
		}
		// A spline's curve depends on the waypoints before and after it.
		curves := slices.ContainsFunc(f.marks[max(0, n-1):min(len(f.marks), n+2)], func(m mark) bool { return m.item.Command == mission.NavSpline })
		if !working[k] && !curves && level != nil && level.Reference == referenceBefore(items, k) {
			f.state = m.state
			c.addMissionLeg(f, &m, moves, k, level)
		}
		switch it := m.item; {
		case isLanding(*it), it.Command == mission.NavLoiterTurns: // The second may be left from anywhere.
			level = nil
		case it.Reference == mission.SameAsNow:
		case it.AltitudeM != 0:
			level = it
		case m.state.flyers&^mission.ArduPilot != 0: // Only ArduPilot takes 0 for the height that it has.
			level = nil
		}
	}
	f.state = final
}

// addMissionLeg adds the leg to item k, which has these moves, if the aircraft flies straight there.
func (c *Course) addMissionLeg(f *flight, m *mark, moves []move, k int, level *mission.Item) {
	it, to := m.item, m.item.At
	returns := it.Command == mission.NavReturn
	if returns {
		to = f.homePosition()
	}
	inLandingSequence := slices.ContainsFunc(f.mission.Items[:k], func(it mission.Item) bool { return it.Command == mission.DoLandStart })
	switch {
	case to == nil, f.open != nil, isTakeOff(it):
		return
	case f.hangsM > 0:
		return
	case f.conditional: // A command waits for a time or a distance, which a new waypoint would change.
		return
	case returns && len(f.mission.Rally)+len(f.homes)+len(f.stops) > 0: // It may go elsewhere.
		return
	case f.may(mission.Winged) && (returns || isLanding(*it) || inLandingSequence): // The leg is its approach.
		return
	}
	across := slices.IndexFunc(moves, func(m move) bool { return m.to.at == *to })
	above, fromM, topM, known := f.legHeights(level, it)
	if across < 0 || !known {
		return
	}
	l := Leg{
		From: c.end(f.now.at, fromM), To: c.end(*to, topM), TopM: topM, above: above, stated: string(above),
		first: k, last: k, overhead: true, start: m.state, firstMove: m.move, endMove: m.move + across + 1,
	}
	if it.Command == mission.NavWaypoint && hasOwnHeight(it) {
		l.To, l.overhead = c.end(*to, it.AltitudeM), false
	}
	c.addLeg(&l, !doesMore(f.mission.Items[k-1]))
}

// hasOwnHeight reports whether the aircraft makes for an item's altitude on its way there.
func hasOwnHeight(it *mission.Item) bool {
	return hasPlace(it) && !isLanding(*it) && it.Reference != mission.SameAsNow && it.AltitudeM != 0
}

// legHeights returns what the leg to an item is flown above, the least height at which it may start, and the most that it may have.
// The aircraft has the height of the item level.
func (f *flight) legHeights(level, to *mission.Item) (above mission.Reference, fromM, topM float64, known bool) {
	switch {
	case to.Command == mission.NavReturn: // It first climbs to the height of a return. Whether it then follows the ground is a setting.
		return mission.Takeoff, level.AltitudeM, max(level.AltitudeM, or(f.request.ReturnAltitudeM, 0)), level.Reference == mission.Takeoff
	case !hasOwnHeight(to): // It keeps its height, and autopilots differ on whether that is then above the ground.
		agree := to.Reference == mission.SameAsNow || (to.Reference == mission.Ground) == (level.Reference == mission.Ground)
		return level.Reference, level.AltitudeM, level.AltitudeM, agree
	case to.Reference == level.Reference:
		return to.Reference, level.AltitudeM, max(level.AltitudeM, to.AltitudeM), true
	}
	// A leg is flown in the frame of the item that it leads to.
	surface, known := f.level(to.Reference, &geo.Volume{Center: f.now.at})
	if to.Reference == mission.Takeoff {
		surface, known = f.homeAltitude(), true
	}
	from := f.now.altitude.minus(surface)
	return to.Reference, math.Floor(from.low), max(math.Ceil(from.high), to.AltitudeM), known
}
