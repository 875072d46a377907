package index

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
