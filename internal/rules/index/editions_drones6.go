package index

import "slices"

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
