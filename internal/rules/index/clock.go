package index

import (
	"fmt"
	"slices"
	"time"
)

// Pool time is made from the providers' clock readings, as they come in the log.
// A sky that is freed late costs little, and one that is freed early cannot be
// taken back, so pool time trails when it is in doubt:
//
//   - It is never moved past what a majority's fresh readings have reached.
//   - Within that, it goes at once to any time that at most one provider disputes,
//     by reading an earlier one. So a pool that was switched off resumes by itself.
//   - Beyond that, it goes only as fast as stopwatches show time to pass. Setting a
//     clock does not move its stopwatch, so a jump waits while two providers dispute it.
//   - It goes back only by an amendment: see charter.Charter.TimeSetBackTo.
//
// Freshness is counted in rounds, since the log has no other measure that a wrong
// clock cannot bend. A round is over once a majority has sent any reading at all.

const (
	// lastTime, in the year 6536, keeps every sum of times valid.
	lastTime = 1 << 57
	// leastRound is below the real length of a round, with a reading from each
	// provider every 250 ms.
	leastRound = second / 10
	// alarmingGap is how far pool time may be from a majority's clocks with no alarm.
	alarmingGap = 3 * second
)

// clock is the pool's time.
type clock struct {
	// now is pool time, or zero until a majority has sent a reading.
	now int64
	// steady is the time for things that must lapse even while pool time stands still or is set back:
	// claims, tickets, the fence and every rate. It gains what now gains, and at least leastRound in each round.
	steady, steadyAtRound int64
	// wanted is the latest time that a majority's fresh readings had reached, or zero.
	wanted int64
	// present is the best guess at the true time, for keeping sky and never for freeing
	// it. It is now, except that while now stands still it goes on by a majority's stopwatches.
	present int64
}

// watch is what the log has shown of one provider's clock.
type watch struct {
	// last is its latest reading, and heard says that it came in the present round.
	last  Clock
	heard bool
	// roundsLeft is for how long last stays fresh. At zero it counts for nothing.
	roundsLeft int
	// paced is last.Now, less any jump that its stopwatch did not measure and that is still disputed.
	paced int64
	// counted is pool time as it last moved, plus what its stopwatch has measured since.
	counted int64
}

func (w *watch) fields(k *codec) {
	w.last.fields(k)
	k.flag(&w.heard)
	if !k.legacy {
		number(k, &w.roundsLeft)
		number(k, &w.paced)
		number(k, &w.counted)
	}
}

func (c *clock) fields(k *codec) {
	number(k, &c.now)
	number(k, &c.steady)
	number(k, &c.steadyAtRound)
	if !k.legacy {
		number(k, &c.wanted)
		number(k, &c.present)
	}
}

func (c *Clock) fields(k *codec) {
	number(k, &c.Now)
	if !k.legacy {
		number(k, &c.Stopwatch)
		number(k, &c.Elapsed)
	}
}

func (c *Clock) prepare(_ *state, party string) step {
	if c.Now <= 0 || c.Now > lastTime || c.Elapsed < 0 || c.Elapsed > lastTime {
		return answer(because(Invalid, "the reading is not a time"))
	}
	return func(s *state) *Verdict {
		if s.legacy.Load() {
			s.hearLegacy(party, c)
		} else {
			s.hear(party, c)
		}
		s.endRound()
		s.fence.age(s.seq, s.clock.steady)
		s.lapseTickets()
		s.lapseClaims()
		s.expire()
		s.sky.settleSoon()
		return &Verdict{Outcome: Done}
	}
}

// hear takes in one reading, and moves pool time as far as the rules allow.
func (s *state) hear(party string, c *Clock) {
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

// endRound ends the present round, if a majority has been heard in it.
func (s *state) endRound() {
	members, heard := s.rules.Load().charter, 0
	for i := range members.Providers {
		if s.accounts[members.Providers[i].ID].watch.heard {
			heard++
		}
	}
	if heard < members.Majority() {
		return
	}
	s.clock.steady = max(s.clock.steady, s.clock.steadyAtRound+leastRound)
	s.clock.steadyAtRound = s.clock.steady
	for _, a := range s.accounts {
		a.watch.heard, a.watch.roundsLeft = false, max(0, a.watch.roundsLeft-1)
	}
}

// setTimeBack makes pool time no later than to, and forgets the readings so far.
func (s *state) setTimeBack(to time.Time) {
	s.clock.now = min(s.clock.now, max(1, to.UnixMicro()))
	s.clock.wanted, s.clock.present = s.clock.now, s.clock.now
	for _, a := range s.accounts {
		a.watch = watch{}
	}
}

// TimeGap is how far a majority's clocks are ahead of pool time. It is above zero
// while a jump is disputed, and below zero while pool time stands still.
func (x *Index) TimeGap() time.Duration {
	const most = 100 * 365 * 24 * hour // keeps it within a Duration
	return time.Duration(max(-most, min(x.state.Load().shownGap.Load(), most))) * time.Microsecond
}

// TimeAlarm says what is wrong with pool time, or returns "".
func (x *Index) TimeAlarm() string {
	switch gap := x.TimeGap(); {
	case gap.Microseconds() > alarmingGap:
		return fmt.Sprintf("a majority's clocks are %v ahead of pool time, which waits because two providers dispute that: check every provider's clock",
			gap.Round(time.Second))
	case gap.Microseconds() < -alarmingGap:
		return fmt.Sprintf("pool time stands still, because too few clocks have reached it, by %v: check every provider's clock, "+
			"and if they are right, set pool time back with 'airpact charter propose --set-time-back now'", -gap.Round(time.Second))
	}
	return ""
}
