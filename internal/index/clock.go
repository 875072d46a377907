package index

import (
	"math"
	"slices"
)

const (
	// lastTime, in the year 6536, keeps every sum of times valid.
	lastTime = 1 << 57
	// leastRound is below the real length of a round, with a reading from each
	// provider every 250 ms.
	leastRound = second / 10
	// expiryBudget is the work, in volumes, that one reading spends on expiry,
	// and entryWork is what an entry costs beyond its volumes.
	expiryBudget, entryWork = 2000, 4
)

// clock is the pool's time, which no minority of providers can move.
type clock struct {
	// now is pool time: zero until a majority has sent a reading, and never lower than before.
	now int64
	// steady follows now, but also gains leastRound in each round, a round being
	// over once a majority has sent any reading at all. So claims, fences and write
	// rates still lapse while a slow clock and two dead ones hold pool time still.
	steady, steadyAtRound int64
}

func (c *Clock) prepare(_ *state, party string) step {
	if c.Now <= 0 || c.Now > lastTime {
		return answer(because(Invalid, "the reading is not a time"))
	}
	return func(s *state) *Verdict {
		a := s.accounts[party]
		a.reading, a.heard = c.Now, true
		s.advance()
		s.fence.age(s.seq, s.clock.steady)
		s.timetables.age(s.clock.steady)
		s.lapseClaims()
		s.expire()
		s.sky.settleSoon()
		return &Verdict{Outcome: Done}
	}
}

func (s *state) advance() {
	members, k := s.rules.Load().charter, &s.clock
	readings, heard := make([]int64, len(members.Providers)), 0
	for i := range members.Providers {
		a := s.accounts[members.Providers[i].ID]
		if readings[i] = a.reading; a.heard {
			heard++
		}
	}
	slices.Sort(readings)
	now := max(k.now, readings[len(readings)-members.Majority()])
	k.now, k.steady = now, k.steady+now-k.now
	if heard >= members.Majority() {
		k.steady = max(k.steady, k.steadyAtRound+leastRound)
		k.steadyAtRound = k.steady
		for _, a := range s.accounts {
			a.heard = false
		}
	}
}

// expire ends a few of the entries whose time is over, oldest first, and drops
// a few of the tombstones that removed providers will never collect.
func (s *state) expire() {
	for work := 0; work < expiryBudget && len(s.expiry) > 0 && s.expiry[0].at <= s.clock.now; {
		work += entryWork + s.close(s.row(s.expiry[0].slot.entry.Load().ID), Ended).Plan.Len()
	}
	for id, a := range s.accounts {
		if s.rules.Load().members[id] == nil {
			s.forget(a, math.MaxUint64)
		}
	}
}
