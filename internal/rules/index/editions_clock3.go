package index

// This file holds 280435f's rules for pool time and for history's date, for replay alone: see editions.go.
// Pool time leapt to a majority's clocks, unless two providers objected or had seen their own clocks jump.

import (
	"slices"

	"github.com/airpact/airpact/internal/rules/charter"
)

// clock3 is what only those rules kept of the pool's time.
type clock3 struct {
	// askedAt is the Seq of the reading that called for the leap that is still wanted, or zero.
	askedAt uint64
	// disputed is set once two providers have objected to that leap.
	disputed bool
}

// hearBefore4 takes in a reading of any earlier format.
func (s *state) hearBefore4(party string, c *Clock) {
	before := s.dated()
	switch {
	case s.legacy.Load():
		s.hearLegacy(party, c)
	case s.former.Load():
		s.hearFormer(party, c)
	default:
		s.hear3(party, c)
	}
	s.date3(before)
	s.clock.dating.heard = s.heardByMajority()
	if s.former.Load() { // Those readings do not say.
		s.clock.dating.heard = s.present()
	}
}

// takeOverClock starts format 4's times. Format 3's present was a lower bound, so it becomes the earliest time.
func (s *state) takeOverClock() {
	t, d := &s.clock, &s.clock.dating
	t.earliest, t.soonest, t.present, t.clock3 = s.present(), s.present(), s.present(), clock3{}
	if d.at == 0 { // A snapshot of v0.4.0 has none of its minute, so a period must begin at the next reading.
		d.at = t.now
	} else {
		d.began = d.at
	}
	d.seen, d.quietUntil = s.cursor, 0
	d.broken = d.doubted && s.cursor != d.doubtedAt
	for _, a := range s.accounts {
		if w := &a.watch; w.jumped {
			w.jumped, w.stepped = false, max(0, w.last.Now-t.present)
		}
	}
}

// setTimeBack3 also forgot the readings so far.
func (s *state) setTimeBack3() {
	t := &s.clock
	t.wanted, t.present, t.latest, t.utmost, t.clock3 = t.now, t.now, 0, 0, clock3{}
	for _, a := range s.accounts {
		a.watch = watch{}
	}
}

// hear3 takes in one reading, and moves the pool's times as far as the rules allow.
func (s *state) hear3(party string, c *Clock) {
	members := s.rules.Load().charter
	s.accounts[party].watch.take3(c, s, len(members.Providers))
	fresh, majority := s.recentWatches(members), members.Majority()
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

// take3 makes c the provider's latest reading.
func (w *watch) take3(c *Clock, s *state, providers int) {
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

// believed is a provider's reading, unless its own stopwatch contradicts that.
func believed(w *watch) int64 {
	if w.jumped {
		return w.counted
	}
	return w.last.Now
}

// lastReadings includes those of providers that have since fallen silent.
func (s *state) lastReadings(members *charter.Charter) ranking {
	var all watches
	for i := range members.Providers {
		all = append(all, &s.accounts[members.Providers[i].ID].watch)
	}
	return all.ranked(reading)
}

// date3 follows a reading, before which the date was before.
func (s *state) date3(before int64) {
	t, d, now := &s.clock, &s.clock.dating, s.present()
	switch {
	case s.former.Load():
		if t.now/turnEvery > before/turnEvery {
			s.turn3(before, t.now, false)
		}
		return
	case t.wanted > t.now+ClockLead && !t.disputed, !s.heardSinceSetBack():
		return // The next readings settle it, and no node proposes a write until they have.
	case max(t.wanted, t.latest) > now+ClockLead:
		if !d.doubted {
			d.at, d.doubted, d.doubtedAt = before+1, true, s.cursor
			s.turn3(before, d.at, false)
		}
		if s.cursor == d.doubtedAt {
			d.quietUntil = max(t.wanted, t.latest)
		}
		return
	}
	doubted, upgraded := d.doubted, d.at == 0 && before != 0
	d.at, d.doubted = max(before, now), false
	switch {
	case now < before-ClockLead:
		d.at, d.setBacks = now, append(slices.Clip(d.setBacks), now)
		s.turn3(before, now, true)
		s.redate(now)
	case doubted:
		d.at = max(before+1, now)
		// The changes came after those clocks were read, and before now. If the two agree, that dates them.
		broken := s.cursor != d.doubtedAt
		if broken && d.quietUntil <= now+ClockLead && now <= d.quietUntil+ClockLead {
			d.at, broken = max(d.at, min(d.quietUntil+1, now+ClockLead)), false
		}
		s.turn3(before, d.at, broken)
	case now > before+alarmingGap && before != 0: // If the leap proves false, what came before it is still true.
		s.turn3(before, before+1, false)
		s.turn3(before+1, now, false)
	case upgraded: // A snapshot of an earlier release has none of its minute, so no node may have seen all of this one.
		d.at = max(before+1, now)
		s.turn3(before, d.at, false)
	case now/turnEvery > before/turnEvery:
		s.turn3(before, now, false)
	}
}

// heardSinceSetBack is false while the present is only the time that an amendment named.
func (s *state) heardSinceSetBack() bool { return s.clock.latest != 0 }

func (s *state) turn3(before, at int64, broken bool) {
	turn := Turn{Began: before, Until: at, At: at}
	if broken {
		turn.Until = 0
	}
	s.turn(turn)
}

// dated3 is Dated, and recorded3 is Recorded.
func (s *state) dated3() (earliest, latest int64) {
	if s.clock.dating.doubted {
		return s.present(), max(s.present(), s.clock.wanted, s.clock.latest)
	}
	return s.dated(), s.dated()
}

func (s *state) recorded3() int64 {
	if d := &s.clock.dating; d.doubted {
		return max(d.at, d.quietUntil)
	}
	return s.dated()
}

func (s *state) dated() int64 {
	if s.clock.dating.at == 0 {
		return s.clock.now
	}
	return s.clock.dating.at
}

// aheadFrom is the time from which a plan's distance ahead counts. Before format 4 that was pool time.
func (s *state) aheadFrom() int64 {
	if s.before4.Load() {
		return s.clock.now
	}
	return s.present()
}

// mayBe is latestPossible, for a rule that went by another time before format 4.
func (s *state) mayBe(before4 int64) int64 {
	if s.before4.Load() {
		return before4
	}
	return s.latestPossible()
}
