package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
)

// The report has no time, so the slow present dates it.
func TestARightClockAtEitherEndKeepsARivalOffADroneWhileThreeAreSlow(t *testing.T) {
	for _, c := range []struct{ reporter, rival string }{{"c", "e"}, {"c", "b"}, {"a", "e"}} {
		for _, hovers := range []bool{false, true} {
			s, now := afterAnOutage(t, []string{"a", "b", "d"}, nil)
			booked := s.file(c.rival, flight("booked", padAt(79, 81, now+minute, now+2*minute)))
			f := s.fly(c.reporter, flight("f", pad(now+hour, now+2*hour)))
			if hovers {
				s.hoverAt(c.reporter, f, s.Present()-t0)
			} else {
				s.must(Done, c.reporter, reportOf(f, 1200, 1000, 80, s.Present()-t0))
			}
			s.reload()
			s.must(Deferred, c.rival, s.fresh(flight("rival", padAt(79, 81, now, now+minute))))
			s.must(Deferred, c.rival, s.fresh(&Activate{ID: booked.ID}))
			s.file(c.rival, flight("elsewhere", disc(9000, 1000, 30, now, now+minute)))
			s.file(c.rival, flight("later", padAt(79, 81, now+15*minute, now+16*minute)))
		}
	}
}

func TestFastClocksKeepPlansWaitingOnlyInPairsAndForADay(t *testing.T) {
	for name, c := range map[string]struct {
		fast  []string
		start int64
		want  Outcome
	}{
		"the reporter's alone": {[]string{"a"}, 20 * minute, Created},
		"the rival's alone":    {[]string{"b"}, 20 * minute, Created},
		"two others":           {[]string{"c", "d"}, 20 * minute, Created},
		"both":                 {[]string{"a", "b"}, 20 * minute, Deferred},
		"both, over a day on":  {[]string{"a", "b"}, MaxWindow + 20*minute, Created},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSeats(t)
			s.skew(year, c.fast...)
			s.start(c.fast...)
			s.run(5 * second)
			s.hoverAt("a", s.fly("a", flight("f", pad(hour, 2*hour))), s.Present()-t0)
			s.must(c.want, "b", s.fresh(flight("rival", padAt(79, 81, c.start, c.start+minute))))
		})
	}
}

// The drone's clock is right, so it dates even the held-up reports long after the present of the operator's word.
func TestAReportFromBeforeTheOperatorsWordIsOutdatedUnderSlowClocks(t *testing.T) {
	for _, corrected := range []bool{false, true} {
		slow := []string{"d", "e"}
		s, now := afterAnOutage(t, slow, nil)
		f := s.fly("a", flight("f", survey3km(now-outage-minute, now+hour)))
		report := func(made int64) *Entry {
			return s.must(Done, "a", reportOf(s.Get(f.ID), 5000, 5000, 50, made)).Entry
		}
		require.Equal(t, Activated, report(now).State)
		s.run(3 * second)
		if corrected {
			s.must(Done, "a", flight("f", survey3km(now-outage-minute, now+2*hour)).over(s.Get(f.ID)))
			s.correct(slow...)
		} else {
			declareNonconforming(s.pool, f)
			s.run(6 * second)
		}
		for _, made := range []int64{now + second, now + 2*second} {
			f = report(made)
			require.True(t, f.Outdated && f.State == Nonconforming)
		}
		s.run(10 * second)
		require.Equal(t, Activated, report(s.truth-t0).State)
	}
}

// overdueInAnOutage returns a pool in which a, b and c have each sent one reading since an outage that outlasted a
// drone's plan. The readings of the other two still look fresh. The request is a's, for that drone's place.
func overdueInAnOutage(t *testing.T, slow []string, stoodFor int64, order []string) (s *seats, ask func() Outcome) {
	s = newSeats(t)
	s.sight("d", s.fly("d", flight("f", pad(0, minute))), 1000, 1000)
	s.truth += 2 * minute
	s.skew(-stoodFor, slow...)
	s.start(order...)
	s.stop("d", "e")
	for _, party := range order {
		s.must(Done, party, s.reading(party))
	}
	return s, func() Outcome {
		now := s.truth - t0
		return s.send("a", s.fresh(flight("g", pad(now, now+minute)).with(func(c *Commit) { c.AnswerBy = s.Present() + AnswerTime }))).Outcome
	}
}

func TestReadingsFromBeforeAnOutageClearNobodyOntoAnOverdueDrone(t *testing.T) {
	for _, order := range [][]string{{"a", "b", "c"}, {"b", "a", "c"}, {"b", "c", "a"}} {
		for _, stoodFor := range []int64{2 * minute, 2*minute - second, 2*minute - 5*second} {
			s, ask := overdueInAnOutage(t, []string{"a"}, stoodFor, order)
			for range 12 {
				s.reload()
				require.Equal(t, Deferred, ask(), order)
				s.run(readingEvery)
			}
		}
	}
}

func TestTwoFastClocksKeepNoPlanWaitingOnceTheOthersHaveAnswered(t *testing.T) {
	s := newSeats(t)
	s.sight("a", s.fly("a", flight("f", pad(0, minute))), 1000, 1000)
	s.skew(hour, "d", "e")
	s.start("d", "e")
	s.run(2 * readingEvery)
	s.file("b", flight("g", pad(2*minute, 3*minute)).with(func(c *Commit) { c.AnswerBy = s.Present() + AnswerTime }))
}

func TestKnownIssueTwoSlowClocksOfThreeClearOntoAnOverdueDrone(t *testing.T) {
	for name, back := range map[string][]string{"two of three": nil, "three of five": {"d", "e"}} {
		t.Run(name, func(t *testing.T) {
			s, ask := overdueInAnOutage(t, []string{"a", "b", "d"}, 2*minute, parties[:3])
			s.start(back...)
			s.run(5 * second)
			known.Issue(t, !ask().OK(), "a slow provider cleared a flight onto a drone whose plan had ended in the outage")
		})
	}
}

// The right clock's reading may be the very one that moves the present, and the report may come before the next.
func TestCorrectingSlowClocksMovesAReportThatFollowsTheFirstReadings(t *testing.T) {
	for _, order := range [][]string{{"a", "b", "c"}, {"a", "c", "b"}, {"c", "a", "b"}} {
		for _, contingent := range []bool{false, true} {
			s := newSeats(t)
			f := s.fly("a", flight("f", pad(2*hour, 3*hour)))
			if contingent {
				f = s.sight("a", f, 1200, 1000)
				s.must(Done, "a", &Stray{ID: f.ID, State: Contingent})
			}
			s.truth += outage + second
			s.skew(-outage, "a", "b")
			s.start(order...)
			s.stop("d", "e")
			for _, party := range order {
				s.must(Done, party, s.reading(party))
			}
			if contingent {
				s.must(Done, "a", reportOf(f, 1200, 1000, 80, s.Present()-t0))
			} else {
				s.hoverAt("a", f, s.Present()-t0)
			}
			s.run(5 * second)
			s.correct("a", "b")
			require.True(t, s.refusesOverPad(80), order)
		}
	}
}

// Three slow clocks give the same log, and then the plan would meet the drone.
func TestKnownIssueTwoFastClocksStopARightProviderAtTheirDronesPad(t *testing.T) {
	cleared := func(fast ...string) bool {
		s := newSeats(t)
		f := s.fly("a", flight("f", pad(2*minute, 3*minute)))
		booked := s.file("e", flight("booked", pad(4*minute, 5*minute)))
		s.skew(hour, fast...)
		s.start(fast...)
		s.run(5 * second)
		s.must(Done, "a", reportOf(f, 1000, 1000, 1, s.Present()-t0))
		activated := s.send("e", s.fresh(&Activate{ID: booked.ID})).Outcome.OK()
		filed := s.send("e", s.fresh(flight("later", pad(30*minute, 31*minute)))).Outcome.OK()
		return activated && filed
	}
	require.True(t, cleared("a"))
	known.Issue(t, cleared("a", "b"), "a provider with a right clock could not use a pad after a parked drone's slot")
}
