package index

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/rules/charter"
)

// underSlowClocks runs a test after each kind of outage that leaves the present behind. correct ends that.
func underSlowClocks(t *testing.T, test func(s *seats, now int64, correct func())) {
	for name, c := range map[string]struct{ slow, down []string }{
		"two of five":  {slow: []string{"d", "e"}},
		"one of three": {slow: []string{"c"}, down: []string{"d", "e"}},
		"two of three": {slow: []string{"a", "c"}, down: []string{"d", "e"}},
	} {
		t.Run(name, func(t *testing.T) {
			s, now := afterAnOutage(t, c.slow, c.down)
			test(s, now, func() { s.correct(c.slow...) })
		})
	}
}

func (s *seats) correct(slow ...string) {
	s.reload()
	s.skew(0, slow...)
	s.start(slow...)
	s.run(5 * second)
	s.requireOnTime()
	s.reload()
	require.NoError(s.t, s.Verify())
}

func TestCorrectingSlowClocksFreesNoHeldPlace(t *testing.T) {
	waits := func(altitudeM float64, start, end int64) func(*seats, int64) {
		return func(s *seats, now int64) {
			f := s.fly("a", flight("f", disc(9000, 1000, 30, now+start, now+end)))
			s.must(Done, "a", reportOf(f, 9000, 1000, altitudeM, s.Present()-t0))
		}
	}
	strays := func(s *seats, now int64) {
		s.sight("a", s.fly("a", flight("f", disc(8000, 1000, 30, now-20*minute, now-10*minute))), 9000, 1000)
	}
	for name, heardOf := range map[string]func(s *seats, now int64){
		"hovering":            waits(50, hour, 2*hour),
		"low":                 waits(1, hour, 2*hour),
		"low, after its plan": waits(1, -20*minute, -10*minute),
		"on a former pad": func(s *seats, now int64) {
			waits(1, hour, 2*hour)(s, now)
			s.must(Done, "a", flight("f", disc(3000, 1000, 30, now+hour, now+2*hour)).over(s.Get(idOf("f"))))
		},
		"in a plan that is truly over": waits(50, -outage-minute, -10*minute),
		"astray":                       strays,
		"cancelled": func(s *seats, now int64) {
			strays(s, now)
			s.must(Done, "a", &Close{ID: idOf("f"), State: Cancelled})
		},
		"cancelled while hovering": func(s *seats, now int64) {
			waits(50, hour, 2*hour)(s, now)
			s.must(Done, "a", &Close{ID: idOf("f"), State: Cancelled})
		},
		"declared": func(s *seats, now int64) {
			f := s.fly("a", flight("f", disc(9000, 1000, 30, now-outage, now-10*minute)))
			s.must(Done, "a", &Stray{ID: f.ID, State: Contingent})
		},
		"by an older report": func(s *seats, now int64) {
			f := s.sight("a", s.fly("a", flight("f", disc(6000, 1000, 30, now-outage, now+hour))), 6000, 1000)
			s.must(Done, "a", reportOf(f, 9000, 1000, 50, s.Present()-t0-second))
		},
	} {
		t.Run(name, func(t *testing.T) {
			underSlowClocks(t, func(s *seats, now int64, correct func()) {
				heardOf(s, now)
				correct()
				require.True(s.t, s.refusesAt(9000, 1000))
				s.run(HazardLife/2 - 10*second)
				require.True(s.t, s.refusesAt(9000, 1000))
				s.run(HazardLife)
				require.False(s.t, s.refusesAt(9000, 1000))
			})
		})
	}
}

func TestCorrectingSlowClocksKeepsAHazardFromBeforeTheOutageThatAReportRenewed(t *testing.T) {
	s := newSeats(t)
	f := s.sight("a", s.fly("a", flight("f", pad(0, hour))), 3000, 1000)
	s.must(Done, "a", &Stray{ID: f.ID, State: Contingent})
	s.truth += outage
	s.skew(-outage, "a", "c")
	s.start(parties...)
	s.stop("d", "e")
	s.run(5 * second)
	s.sight("a", f, 3000, 1000)
	s.correct("a", "c")
	require.True(t, s.refusesAt(3000, 1000))
}

func TestALeapMovesNothingThatWasDatedBeforeTheOutage(t *testing.T) {
	for _, slow := range [][]string{nil, {"d", "e"}} {
		s := newSeats(t)
		waiting := s.sight("a", s.fly("a", flight("f", pad(10*minute, hour))), 1000, 1000)
		stray := s.sight("a", s.fly("a", flight("g", disc(8000, 1000, 30, 0, hour))), 9000, 1000)
		s.must(Done, "a", &Close{ID: stray.ID, State: Cancelled})
		s.truth += outage
		s.skew(-outage, slow...)
		s.start(parties...)
		s.run(5 * second)
		s.correct(slow...)
		require.Equal(t, waiting.Waiting, s.Get(waiting.ID).Waiting)
		require.False(t, s.refusesAt(9000, 1000))
	}
}

// The drones of TestADronesPlacesAgainstItsReports fly while one clock of three holds the present back.
func TestADronesPlacesOutliveTheCorrectionOfSlowClocks(t *testing.T) {
	effort.NeedsFull(t)
	for seed, d := range pilots(t, 150, 5) {
		slow := []string{"a", "b"}[:1+seed%2]
		read := func(now, behind int64) {
			for range 8 { // Those of the providers that are down go stale.
				for _, party := range parties[:3] {
					c := &Clock{Now: t0 + now + outage, Stopwatch: uint64(behind), Elapsed: now, Heard: d.Present()}
					if slices.Contains(slow, party) {
						c.Now -= behind
					}
					d.must(Done, party, c)
				}
			}
		}
		read(second, outage)
		read(2*second, outage)
		d.fly("a", flight("f", d.corridor(5000, pick[int64](d.rng, -10, -10, 30)*second)...))
		for range d.rng.IntN(40) {
			switch f, now, n := d.Get(d.id), d.now(), d.rng.IntN(100); {
			case n < 35 || f.State.Closed():
				read(now+pick[int64](d.rng, 1, 2, 5, 40)*second, outage)
			case n < 65 && now > d.dated:
				d.report(f, now)
			case n < 80 && d.dated > now-50*second:
				d.report(f, d.dated-1-d.rng.Int64N(9*second))
			case n >= 80 && n < 90 && !d.aloft:
				d.replanOnPad(f, d.corridor(pick(d.rng, 5000.0, 6000), max(f.Plan.Extent(0).Start-t0, now)))
			case n >= 97:
				d.must(Done, "a", &Close{ID: d.id, State: Cancelled})
				d.cancelled = true
			}
		}
		was := d.now()
		read(was, 0)
		require.Equal(t, was+outage, d.now())
		for _, g := range append([]place{d.newest}, d.older...) {
			if was < g.until && (!g.waiting || !d.cancelled) {
				require.True(t, d.refusesAt(g.xM, 5000), "seed %d: %v is free", seed, g)
			}
		}
		require.NoError(t, d.Verify())
	}
}

func TestAnOverruledIntentKeepsItsSkyUnderSlowClocks(t *testing.T) {
	for _, began := range []int64{minute, outage + minute} {
		underSlowClocks(t, func(s *seats, now int64, correct func()) {
			s.overrule(s.intend(Activated, disc(9000, 1000, 30, now-began, now+hour)))
			require.False(s.t, s.send("b", s.fresh(flight("g", disc(9000, 1000, 5, now, now+minute)))).Outcome.OK())
			correct()
			require.True(s.t, s.refusesAt(9000, 1000))
			s.run(HazardLife + minute)
			require.False(s.t, s.refusesAt(9000, 1000))
		})
	}
}

// Stopwatches do not count a sleep, so the clocks seem to have jumped. The amendment makes the pool believe them.
func TestAnAmendmentThatEndsADisputeFreesNoHeldPlace(t *testing.T) {
	s := newSeats(t)
	s.stop("d", "e")
	s.skew(outage, parties...)
	s.run(5 * second)
	require.Less(t, s.Present(), s.truth+outage/2)
	s.sight("a", s.fly("a", flight("f", pad(2*hour, 3*hour))), 1000, 1000)
	s.must(Done, "a", s.amendment(func(c *charter.Charter) { c.TimeSetBackTo = time.UnixMicro(s.truth + outage).UTC() }))
	s.run(5 * second)
	require.Greater(t, s.Now(), s.truth+outage-second)
	require.True(t, s.refusesAt(1000, 1000))
}

// hoverAt has a drone report from over its pad, dated by its provider's clock.
func (s *seats) hoverAt(party string, f *Entry, dated int64) {
	require.True(s.t, s.must(Done, party, reportOf(f, 1000, 1000, 80, dated)).Entry.hovers)
}

func TestCorrectingThreeSlowClocksFreesNoHeldPlace(t *testing.T) {
	slow := []string{"a", "b", "d"}
	s, now := afterAnOutage(t, slow, nil)
	s.hoverAt("a", s.fly("a", flight("f", pad(now+hour, now+2*hour))), s.Present()-t0)
	s.correct(slow...)
	require.True(t, s.refusesOverPad(80))
	s.run(HazardLife)
	require.False(t, s.refusesOverPad(80))
}

// The readings of the two providers that are down still look fresh.
func TestCorrectingSlowClocksMovesAReportFromJustAfterTheOutage(t *testing.T) {
	s := newSeats(t)
	f := s.fly("a", flight("f", pad(2*hour, 3*hour)))
	s.truth += outage
	s.skew(-outage, "a", "b")
	s.start(parties...)
	s.stop("d", "e")
	s.run(second / 2)
	s.hoverAt("a", f, s.Present()-t0)
	s.run(5 * second)
	s.correct("a", "b")
	require.True(t, s.refusesOverPad(80))
}

// takesOverPad reports whether a rival is cleared 80 m over the pad, for a minute from a time.
func (s *seats) takesOverPad(from int64) bool {
	return s.send("e", s.fresh(flight("rival", padAt(79, 81, from, from+minute)))).Outcome.OK()
}

func TestAReportThatARightClockDatedIsHeldWhileThreeAreSlow(t *testing.T) {
	for _, older := range []bool{false, true} {
		s, now := afterAnOutage(t, []string{"a", "b", "d"}, nil)
		f := s.fly("c", flight("f", pad(now+hour, now+2*hour)))
		if older {
			s.must(Done, "c", reportOf(f, 1000, 1000, 1, now))
			s.must(Done, "c", reportOf(f, 1000, 1000, 80, now-second))
		} else {
			s.hoverAt("c", f, now)
		}
		s.reload()
		require.False(t, s.takesOverPad(now+4*minute))
		s.correct("a", "b", "d")
		require.False(t, s.takesOverPad(now+4*minute))
		require.True(t, s.takesOverPad(now+7*minute))
	}
}

func TestKnownIssueThreeSlowClocksEndAHoldThatOneOfThemDated(t *testing.T) {
	s, now := afterAnOutage(t, []string{"a", "b", "d"}, nil)
	s.hoverAt("a", s.fly("a", flight("f", pad(now+hour, now+2*hour))), s.Present()-t0)
	cleared := s.send("b", s.fresh(flight("rival", padAt(79, 81, now, now+minute)))).Outcome.OK()
	known.Issue(t, !cleared, "at a second slow provider, a rival with a right clock was cleared onto a drone that had just reported from 80 m over its pad")
}

// The index knows since when the present has trailed a clock, but not by how much.
func TestKnownIssueAFastClockAndAnOutageMakeAParkedDroneNonconforming(t *testing.T) {
	padIsFree := func(fastBy int64) bool {
		s := newSeats(t)
		s.skew(fastBy, "b")
		s.start("b")
		s.run(5 * second)
		f := s.fly("a", flight("f", pad(2*minute, 3*minute)))
		s.must(Done, "a", reportOf(f, 1000, 1000, 1, s.Present()-t0))
		s.truth += outage
		s.start(parties...)
		s.run(5 * second)
		now := s.truth - t0
		return s.send("c", s.fresh(flight("next", pad(now, now+minute)))).Outcome.OK()
	}
	require.True(t, padIsFree(0))
	known.Issue(t, padIsFree(4*second), "a drone that was parked before the outage got a hazard, which closed its pad")
}
