package index

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// This file holds the rules for drones and alarms that pool version 7 replaced. They serve pools that have yet to pass
// that gate, and the replay of their logs.

// ringAndExpire6 has one budget for all alarms, and lets nothing expire while any of those is due.
func (s *state) ringAndExpire6() {
	budget, done := alarmBudget, true
	for _, q := range s.alarmQueues() {
		if done && !s.legacy.Load() {
			budget, done = s.workOff(q.shared, q.now, budget, s.ringAtCost)
		}
	}
	if done {
		s.workOff(s.expiry, s.clock.Now, expiryBudget, s.expireEntry)
	}
}

// hearUnvouched6 keeps maxUnvouched places for the whole flight, and none for a source that has no room.
func (h *hearing) hearUnvouched6(e *Entry, old Places, added *Place) heard {
	e.Places = append(slices.Clip(old), added).withFewUnvouched(anyDevice)
	if len(e.Places.of(h.Device)) > maxPlaces {
		return heard{unvouched: true}
	}
	return heard{Entry: e, effect: older, unvouched: true}
}

// maxOthers6 is maxOthers for a flight whose places must all fit in MaxHazardVolumes.
const maxOthers6 = 6

// inAir6 is InAir for any flight that is under way, whatever its drone has said.
func (e *Entry) inAir6(present int64) bool {
	if e.Source == FromStandard {
		return e.InAir(present)
	}
	return e.underWay(present)
}

// saysGround6 believes a `ground` from before the take-off for LinkLife.
func (e *Entry) saysGround6(present int64) bool {
	return e.landing.dated > min(present-LinkLife, takeOffEnds(e.Plan))
}

// padRights6 returns a test of whether volume i of next may be in a closed pad, by what old, which may be nil, was granted.
// It may keep what it holds. A drone in the air may be late, so it may also use its pads at other times, in the next hour.
func (s *state) padRights6(old *Entry, next *shape) func(pad *Pad, i int) bool {
	if old == nil || old.Kind != Reservation || old.State.Closed() {
		return func(*Pad, int) bool { return false }
	}
	held, present := holder(old.Plan, next, s.shownNow.Load()), s.shownPresent.Load()
	inAir, m := old.inAir6(present), geo.NewMeter(2*freeWork(next.Plan))
	heldVolume := -1 // A volume may be in many pads.
	return func(pad *Pad, i int) bool {
		if heldVolume == i || held(i) {
			heldVolume = i
			return true
		}
		if _, end := next.Plan.Times(i); !inAir || end > present+padGrace {
			return false
		}
		for n := 0; n < old.Plan.Len() && m.Spend(pairWork); n++ {
			if pad.meets(old.Plan, n, m) {
				return !m.Over()
			}
		}
		return false
	}
}

// excuses6 is excuses for any flight that is under way, and lets a drone stay only in a region that its plan enters.
func (v *survey) excuses6(s *state, r *rules, next *shape) func(ordinal int) func(i int) bool {
	old, present := s.get(v.self), s.shownPresent.Load()
	held := noVolume
	if old != nil && old.Kind == Reservation && (v.rivalry.priority >= old.Priority || old.Learned) {
		held = holder(old.Plan, next, s.shownNow.Load())
	}
	return func(ordinal int) func(int) bool {
		landsAt := geo.Always
		if v.rivalry.flying != nil && old != nil && old.inAir6(present) && r.closedAround(ordinal, old, present) {
			if start, end := Unbroken(next.Plan, present); start <= present+2*ClockLead {
				landsAt = end
			}
		}
		return func(i int) bool { return next.Plan.Extent(i).Start < landsAt || held(i) }
	}
}
