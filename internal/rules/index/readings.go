package index

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/charter"
)

// This file moves the times of clock.go as readings come. There are two kinds of evidence.
//
// Stopwatches show how much time has passed, whatever the clocks say. Pool time and the present
// follow the second-fastest, so that one false stopwatch counts for nothing.
//
// Clocks alone can show how long the pool was switched off. Pool time never passes a majority's,
// and goes to a time that at most one provider disputes. A move of over ClockLead is a leap, and
// needs more:
//
//   - A majority must have been heard since it was called for. No round passes while the
//     pool is stopped, so readings from before the stop still look fresh.
//   - If two providers object, by reading an earlier time or by having seen their own clocks jump,
//     the leap is disputed. From then on a silent provider counts against it, so an objection
//     does not lapse because a seat has crashed. It ends once no majority's last readings want a leap.

// slowestStopwatch is how many units a stopwatch must measure to be docked one, while it is ahead of
// a majority's clocks. That is 200 parts in a million, which is more than a crystal gains.
const slowestStopwatch = 5000

// hear takes in one reading, and moves the pool's times as far as the rules allow.
func (s *state) hear(party string, c *Clock) {
	members := s.rules.Load().charter
	s.accounts[party].watch.take(c, s, len(members.Providers))
	fresh, majority := s.freshWatches(members), members.Majority()
	if len(fresh) < majority {
		return
	}
	clocks, t := fresh.ranked(reading), &s.clock
	if clocks.reachedBy(majority) > t.wanted+ClockLead {
		t.askedAt = s.seq
	}
	t.wanted = clocks.reachedBy(majority)
	measured := min(clocks.reachedBy(1), fresh.ranked(func(w *watch) int64 { return w.counted }).reachedBy(min(2, majority)))
	agreed := clocks.reachedBy(max(majority, len(fresh)-1))
	switch {
	case t.now == 0:
		agreed = t.wanted // A new pool has nothing to free.
	case t.wanted <= t.now+ClockLead && measured <= s.present()+ClockLead:
		t.askedAt, t.disputed = 0, t.disputed && s.lastReadings(members).reachedBy(majority) > t.now+ClockLead
	default:
		var heard bool
		if agreed, heard = s.weighLeap(members, fresh); !heard {
			return
		}
	}
	if to := max(agreed, min(t.wanted, measured)); to > t.now {
		t.now, t.steady = to, t.steady+min(to-t.now, hour)
	}
	t.present = max(t.present, t.now, measured)
	told, uncontradicted := fresh.ranked(believed), len(fresh)-majority+1
	t.latest, t.utmost = told.reachedBy(max(min(2, majority), uncontradicted)), told.reachedBy(max(1, uncontradicted))
}

// weighLeap returns the time that the clocks agree on while a leap is wanted.
// heard is false until enough of them have been read since it was called for.
func (s *state) weighLeap(members *charter.Charter, fresh watches) (agreed int64, heard bool) {
	t, majority, all := &s.clock, members.Majority(), len(members.Providers)
	if t.askedAt == 0 {
		t.askedAt = s.seq
	}
	clocks := fresh.ranked(reading)
	since := slices.DeleteFunc(slices.Clone(fresh), func(w *watch) bool { return w.seq < t.askedAt })
	objections := 0
	for _, w := range since {
		if w.jumped || w.last.Now < t.wanted-ClockLead {
			objections++
		}
	}
	t.disputed = t.disputed || objections >= 2
	counted := len(fresh)
	if t.disputed {
		counted = all
	}
	agreed = min(clocks.reachedBy(max(majority, counted-1)), since.ranked(reading).reachedBy(majority))
	unanimous := clocks.reachedBy(all)
	return max(agreed, unanimous), len(since) >= majority || unanimous > t.now+ClockLead
}

// take makes c the provider's latest reading.
func (w *watch) take(c *Clock, s *state, providers int) {
	if passed := c.Elapsed - w.last.Elapsed; c.Stopwatch == w.last.Stopwatch && w.last.Now != 0 {
		w.jumped = w.jumped || c.Now > w.last.Now+passed+ClockLead
		if w.counted > s.clock.wanted {
			passed -= passed / slowestStopwatch
		}
		w.counted += passed
	} else {
		w.counted, w.jumped = 0, false
	}
	// The count starts from what the node had heard when it read its stopwatch. If it started
	// from the present at the reading's turn, the reading's wait in a queue would be counted twice.
	w.counted = min(max(w.counted, min(c.Heard, s.present()), 0), lastTime)
	w.jumped = w.jumped && c.Now > s.present()+ClockLead
	w.last, w.heard, w.seq = *c, true, s.seq
	// A minority that sends readings without pause ends a round with each of the
	// others' readings. Even then, no provider's next one is this many rounds away.
	w.roundsLeft = providers + 1
}

func reading(w *watch) int64 { return w.last.Now }

// believed is a provider's reading, unless its own stopwatch contradicts that.
func believed(w *watch) int64 {
	if w.jumped {
		return w.counted
	}
	return w.last.Now
}

type watches []*watch

func (s *state) freshWatches(members *charter.Charter) (fresh watches) {
	for i := range members.Providers {
		if w := &s.accounts[members.Providers[i].ID].watch; w.roundsLeft > 0 {
			fresh = append(fresh, w)
		}
	}
	return fresh
}

// lastReadings includes those of providers that have since fallen silent.
func (s *state) lastReadings(members *charter.Charter) ranking {
	var all watches
	for i := range members.Providers {
		all = append(all, &s.accounts[members.Providers[i].ID].watch)
	}
	return all.ranked(reading)
}

// ranking is one time for each of some providers, the earliest first.
type ranking []int64

func (ws watches) ranked(timeOf func(*watch) int64) ranking {
	times := make(ranking, len(ws))
	for i, w := range ws {
		times[i] = timeOf(w)
	}
	slices.Sort(times)
	return times
}

// reachedBy returns the latest time that so many providers have reached, or zero if there are fewer.
func (r ranking) reachedBy(providers int) int64 {
	if providers > len(r) {
		return 0
	}
	return r[len(r)-providers]
}
