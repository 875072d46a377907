package index

import (
	"fmt"
	"time"
)

// Pool time is made from the providers' clock readings, as they come in the log. Sky is freed by
// the earliest time that it can be, and protected by the latest, so the index keeps three:
//
//   - now, pool time itself, frees sky. That cannot be taken back, so it trails when in doubt.
//   - present is the best guess. It dates what happens (dating.go), and rings alarms.
//   - latest is what a new clearance must allow for, and what a hazard must outlast.
//
// readings.go says how they move. Only an amendment sets now and present back: see
// charter.Charter.TimeSetBackTo.
//
// A reading's freshness is counted in rounds, since the log has no other measure that a wrong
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
	// present is now, except that while now trails it goes on by stopwatches.
	present int64
	// latest is the latest time that two clocks read and no majority's contradict, or zero.
	latest int64
	// utmost is the same for a time that one clock reads. It is no earlier than the true time, unless a majority are slow.
	utmost int64
	// askedAt is the Seq of the reading that called for the leap that is still wanted, or zero.
	askedAt uint64
	// disputed is set once two providers have objected to that leap.
	disputed bool
	dating   dating
}

// watch is what the log has shown of one provider's clock.
type watch struct {
	// last is its latest reading, and heard says that it came in the present round.
	last  Clock
	heard bool
	// roundsLeft is for how long last stays fresh. At zero it counts for nothing.
	roundsLeft int
	// seq is last's place in the log.
	seq uint64
	// counted is a present that the provider had heard, plus what its stopwatch has measured since.
	// So it is no later than the true time of last, whatever the provider's clock says.
	counted int64
	// jumped is set while its clock is ahead of the present by a step that its own stopwatch did not measure.
	jumped bool
	// paced is v0.4.0's: see hearFormer.
	paced int64
}

func (w *watch) fields(k *codec) {
	w.last.fields(k)
	k.flag(&w.heard)
	if !k.legacy {
		number(k, &w.roundsLeft)
		if k.former {
			number(k, &w.paced)
		}
		number(k, &w.counted)
	}
	if !k.former {
		number(k, &w.seq)
		k.flag(&w.jumped)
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
	if !k.former {
		number(k, &c.latest)
		number(k, &c.utmost)
		number(k, &c.askedAt)
		k.flag(&c.disputed)
		c.dating.fields(k)
	}
}

func (c *Clock) fields(k *codec) {
	number(k, &c.Now)
	if !k.legacy {
		number(k, &c.Stopwatch)
		number(k, &c.Elapsed)
	}
	if !k.former {
		number(k, &c.Heard)
	}
}

func (c *Clock) prepare(_ *state, party string) step {
	if c.Now <= 0 || c.Now > lastTime || c.Elapsed < 0 || c.Elapsed > lastTime {
		return answer(because(Invalid, "the reading is not a time"))
	}
	return func(s *state) *Verdict {
		before, was := s.dated(), s.clock
		switch {
		case s.legacy.Load():
			s.hearLegacy(party, c)
		case s.former.Load():
			s.hearFormer(party, c)
		default:
			s.hear(party, c)
		}
		s.date(before)
		if !s.before4.Load() && s.leaptSince(was) {
			s.redrawAfterLeap()
		}
		s.noteHeard()
		s.endRound()
		s.fence.age(s.seq, s.clock.steady)
		s.lapseTickets()
		s.lapseClaims()
		s.expire()
		s.sky.settleSoon()
		return &Verdict{Outcome: Done}
	}
}

// leaptSince reports whether pool time or the present has leapt. A new pool's first time is no leap.
func (s *state) leaptSince(was clock) bool {
	return was.now != 0 && max(s.clock.now-was.now, s.clock.present-was.present) > alarmingGap
}

// runTime is the pool's stopwatch, in microseconds. It never goes back, and stands still while the pool is off.
func (s *state) runTime() int64 { return s.clock.steady }

// latestPossible is the latest time that any uncontradicted clock reads, and never before the present.
func (s *state) latestPossible() int64 { return max(s.present(), s.clock.utmost) }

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
	s.clock.latest, s.clock.utmost, s.clock.askedAt, s.clock.disputed = 0, 0, 0, false
	for _, a := range s.accounts {
		a.watch = watch{}
	}
}

// latest is the present, or up to a day later while the pool's clocks allow that. It belongs to the ordered step.
func (s *state) latest() int64 {
	if present := s.present(); s.clock.latest <= present+ClockLead {
		return present
	}
	return min(s.clock.latest, s.present()+MaxWindow)
}

// Latest is the latest time that the pool's clocks allow it to be.
func (x *Index) Latest() int64 { return max(x.Present(), x.state.Load().shownLatest.Load()) }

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
		return fmt.Sprintf("a majority's clocks are %v ahead of pool time, which waits because two providers dispute that or saw their own clocks jump: "+
			"check every provider's clock",
			gap.Round(time.Second))
	case gap.Microseconds() < -alarmingGap:
		return fmt.Sprintf("pool time stands still, because too few clocks have reached it, by %v: check every provider's clock, "+
			"and if they are right, set pool time back with 'airpact charter propose --set-time-back now'", -gap.Round(time.Second))
	case x.state.Load().shownDoubt.Load() > alarmingGap:
		return "some clocks are ahead of pool time, and too few others run to tell which are right: check every provider's clock"
	}
	return ""
}
