package index

import "slices"

// This file holds v0.4.0's rule for pool time, for replay alone: see editions.go.
// It leapt whenever at most one fresh reading was earlier, however old the others were.

func (s *state) hearFormer(party string, c *Clock) {
	members, w := s.rules.Load().charter, &s.accounts[party].watch
	restarted := c.Stopwatch != w.last.Stopwatch
	if restarted {
		w.counted = max(s.clock.now, s.clock.present)
	} else {
		w.paced += c.Elapsed - w.last.Elapsed
		w.counted += c.Elapsed - w.last.Elapsed
	}
	w.last, w.heard, w.paced = *c, true, max(0, min(w.paced, c.Now))
	// A minority that sends readings without pause ends a round with each of the
	// others' readings. Even then, no provider's next one is this many rounds away.
	w.roundsLeft = len(members.Providers) + 1

	var readings, paced, counted []int64
	for i := range members.Providers {
		if other := &s.accounts[members.Providers[i].ID].watch; other.roundsLeft > 0 {
			readings, paced, counted = append(readings, other.last.Now), append(paced, other.paced), append(counted, other.counted)
		}
	}
	n := len(readings)
	if n < members.Majority() {
		return
	}
	slices.Sort(readings)
	slices.Sort(paced)
	slices.Sort(counted)
	s.clock.wanted = readings[n-members.Majority()]
	undisputed := min(s.clock.wanted, readings[min(1, n-1)])
	measured := min(s.clock.wanted, paced[max(0, n-2)]) // by two, so that one false stopwatch counts for nothing
	if s.clock.now == 0 {
		undisputed = s.clock.wanted // A new pool has nothing to free.
	}
	if to := max(undisputed, measured); to > s.clock.now {
		s.clock.now, s.clock.steady = to, s.clock.steady+min(to-s.clock.now, hour)
		for _, a := range s.accounts {
			a.watch.counted = to
		}
	}
	s.clock.present = max(s.clock.present, s.clock.now, min(readings[n-1], counted[n-members.Majority()]))

	w.paced = max(w.paced, min(c.Now, undisputed))
	if restarted || w.paced < s.clock.now-alarmingGap {
		w.paced = max(w.paced, min(c.Now, s.clock.now))
	}
}
