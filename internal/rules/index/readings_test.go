package index

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/rules/charter"
)

func (s *seats) requirePresent() {
	require.InDelta(s.t, s.truth-second/2, s.Present(), float64(second/2))
}

func TestAnObjectionToALeapOutlivesItsSeat(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		s := newSeats(t)
		s.skew(year, "a", "b", "c")
		if restarted { // Their stopwatches then show no jump.
			s.start("a", "b", "c")
		}
		s.run(5 * second)
		s.stop("d", "e")
		s.reload()
		s.run(minute)
		s.requireOnTime()
		s.start(parties...)
		s.run(5 * second)
		require.LessOrEqual(t, s.Now(), s.truth)
	}
}

func TestClocksThatAreSeenToJumpMoveNothingWhileTheOthersAreDown(t *testing.T) {
	s := newSeats(t)
	s.stop("d", "e")
	s.run(5 * second)
	s.skew(year, "a", "b", "c")
	s.run(minute)
	s.requireOnTime()
	require.Less(t, s.state.Load().clock.latest, s.truth+second)
	require.Contains(t, s.TimeAlarm(), "ahead of pool time")
}

func TestKnownIssueThreeClocksThatComeBackWrongEndReservations(t *testing.T) {
	s := newSeats(t)
	f := s.file("d", flight("f", pad(0, hour)))
	s.stop("d", "e")
	s.run(5 * second)
	s.skew(year, "a", "b", "c")
	s.start("a", "b", "c")
	s.run(5 * second)
	known.Issue(t, !s.Get(f.ID).State.Closed(), "the flight ended an hour early")
}

func TestAnAmendmentLetsADisputedLeapBeTaken(t *testing.T) {
	s := newSeats(t)
	s.stop("d", "e")
	s.truth += hour // The machines sleep, and their stopwatches with them.
	for _, party := range parties {
		s.started[party] += hour
	}
	sleeper := func(party string) *Clock {
		c := s.reading(party)
		c.Stopwatch -= uint64(hour)
		return c
	}
	run := func() {
		for range 20 {
			s.truth += readingEvery
			for _, party := range parties[:3] {
				s.must(Done, party, sleeper(party))
			}
		}
	}
	run()
	require.Less(t, s.Now(), s.truth-hour)
	s.must(Done, "a", s.amendment(func(c *charter.Charter) { c.TimeSetBackTo = time.UnixMicro(s.truth).UTC() }))
	run()
	s.requireOnTime()
}

func TestReadingsFromBeforeAStopDoNotJoinThoseFromAfterIt(t *testing.T) {
	for _, order := range [][]string{{"c", "d", "e"}, {"d", "c", "e"}, {"d", "e", "c"}} {
		for _, wrongAfter := range [][]string{{"c"}, {"c", "d"}} {
			s := newSeats(t)
			s.stop("d", "e")
			s.skew(year, "a", "b")
			s.run(5 * second)
			s.stop("a", "b")
			s.truth += minute
			s.skew(year, wrongAfter...)
			s.start(order...)
			for _, party := range order {
				s.must(Done, party, s.reading(party))
			}
			s.run(3 * second)
			s.requireOnTime()
		}
	}
}

func TestThePresentStaysRightOnceASlowClockMovesPoolTimeAgain(t *testing.T) {
	for _, slow := range [][]string{{"a"}, {"a", "b"}} {
		s := newSeats(t)
		s.stop("d", "e")
		s.skew(-15*second, slow...)
		s.run(minute)
		require.InDelta(t, s.truth-15*second, s.Now(), float64(second))
		s.requirePresent()
		s.skew(0, slow...)
		s.run(second)
		s.requireOnTime()
	}
}

func TestThePresentLosesNoOutageWhilePoolTimeStandsStill(t *testing.T) {
	s := newSeats(t)
	s.skew(-hour, "a", "b", "c")
	s.run(3 * second)
	s.truth += 20 * second
	s.start("a", "b", "c")
	s.run(second)
	s.requirePresent()
}

func TestAfterARestartWithSlowClocksTheLatestTimeIsTheRightOne(t *testing.T) {
	for name, fault := range map[string]func(*seats){
		"one slow, two down": func(s *seats) { s.skew(-hour, "a"); s.stop("d", "e") },
		"two slow":           func(s *seats) { s.skew(-hour, "a", "b") },
	} {
		s := newSeats(t)
		s.truth += 10 * minute
		s.start(parties...)
		fault(s)
		s.run(5 * second)
		require.InDelta(t, s.truth-second/2, s.state.Load().clock.latest, float64(second/2), name)
	}
}

func TestTwoFastClocksMoveNoneOfThePoolsTimes(t *testing.T) {
	s := newSeats(t)
	s.skew(year, "a", "b")
	s.start(parties...)
	s.run(minute)
	s.requirePresent()
	require.LessOrEqual(t, s.state.Load().clock.latest, s.truth)
}

func TestTwoStopwatchesThatGainDoNotCarryThePresentAway(t *testing.T) {
	s := newSeats(t)
	for range 4 * 3600 { // They gain 100 parts in a million, so 1.4 s in all.
		s.truth += second
		for _, party := range parties {
			c := s.reading(party)
			if party <= "b" {
				c.Now, c.Elapsed = c.Now+c.Elapsed/10_000, c.Elapsed+c.Elapsed/10_000
			}
			s.send(party, c)
		}
	}
	require.InDelta(t, s.truth, s.Present(), float64(second/10))
}

func TestCustodyPassesWhilePoolTimeStandsStill(t *testing.T) {
	s := newSeats(t)
	s.skew(-hour, "c", "d", "e")
	f := s.fly("a", flight("f", pad(0, 10*second), disc(stripM+1000, 1000, 30, 10*second, hour)))
	s.must(WrongState, "b", &Handoff{ID: f.ID, At: s.Present()})
	s.run(15 * second)
	require.Equal(t, "b", s.must(Done, "b", &Handoff{ID: f.ID, At: s.Present()}).Entry.Custodian)
}

// Any providers stop, the pool stops with them, and readings wait through the stop. At most
// two clocks are wrong at any moment, but which two keeps changing.
func TestTwoWrongClocksNeverMovePoolTimeWhateverElseIsDown(t *testing.T) {
	for seed := range uint64(200) {
		r, s := rand.New(rand.NewPCG(seed, 11)), newSeats(t)
		for range 12 {
			order := slices.Clone(parties)
			r.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
			s.skew(0, parties...)
			s.skew(pick(r, year, hour, -hour), order[:r.IntN(3)]...)
			r.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
			running := order[:3+r.IntN(3)]
			s.truth += pick(r, 3*second, minute)
			for _, party := range running {
				if s.down[party] || r.IntN(2) == 0 {
					s.start(party)
				}
			}
			s.stop(order[len(running):]...)
			for range 2 + r.IntN(10) {
				for _, party := range running {
					s.truth += readingEvery / int64(len(running))
					s.must(Done, party, s.reading(party))
					require.LessOrEqual(t, s.Present(), s.truth, "seed %d", seed)
				}
			}
		}
	}
}
