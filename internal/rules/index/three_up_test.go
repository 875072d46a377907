package index

// Only three providers run, so pool time may trail, and no clock is contradicted.

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/rules/charter"
)

// threeReturn has an outage, in which the clocks of some stood still.
func (s *seats) threeReturn(off int64, stoodStill ...string) {
	s.stop(parties...)
	s.truth += off
	s.skew(-off, stoodStill...)
	s.start("a", "b", "c")
	s.run(5 * second)
}

func TestAFlightThatIsOverIsNotActivatedWhilePoolTimeTrails(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		s := newSeats(t, version)
		over, open := s.file("a", flight("over", pad(0, 30*second))), s.file("a", flight("open", pad(30*second, hour)))
		s.threeReturn(minute)
		s.must(map[bool]Outcome{false: Done, true: Gone}[gated], "a", &Activate{ID: over.ID})
		require.Equal(t, gated, s.Get(over.ID).State == Ended, "a flight that is called gone has ended")
		require.NoError(t, s.Verify())
		s.must(Done, "a", &Activate{ID: open.ID})
	})
}

func TestAPunctualDroneTakesNoMoreSkyWhilePoolTimeTrails(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		s := newSeats(t, version)
		s.threeReturn(minute)
		s.hover(s.fly("a", flight("f", pad(minute, 100*second))), 1000)
		require.Equal(t, gated, s.Check("b", flight("next", pad(100*second, hour))).Outcome == Done)
		require.Equal(t, gated, !s.refusesEmergencyAt(1000, 50))
	})
}

func TestTwoSlowClocksDateNoStraysHazardInThePast(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		s := newSeats(t, version)
		f, other := s.fly("a", flight("f", pad(0, hour))), s.fly("a", flight("other", disc(1900, 1000, 30, 20*minute, hour)))
		s.threeReturn(20*minute, "b", "c")
		s.report(f, 1900, 50, s.truth-t0, false)
		require.Equal(t, gated, len(s.Standing(other).Flags) > 0)
		s.run(2 * minute)
		require.Equal(t, gated, len(s.Standing(other).Flags) > 0)
	})
}

func TestKnownIssueTwoSlowClocksDateASilentDronesHazardInThePast(t *testing.T) {
	s := newSeats(t)
	f, other := s.fly("a", flight("f", pad(0, hour))), s.fly("a", flight("other", disc(1900, 1000, 30, 20*minute, hour)))
	s.hover(f, 1900)
	s.threeReturn(20*minute, "b", "c")
	known.Issue(t, len(s.Standing(other).Flags) > 0, "a stray that has not reported since the outage flags nobody")
}

func TestALoneStepHoldsUpOnlyWhatMeetsAPlaceFromBeforeIt(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		s := newSeats(t, version)
		f, later := s.fly("a", flight("f", pad(0, 15*minute))), flight("later", pad(3*hour, 4*hour))
		s.hover(f, 1000)
		s.stop("d", "e")
		s.run(5 * second)
		s.skew(48*hour, "c")
		s.run(15 * second)
		s.reload()
		require.Less(t, s.LatestLikely(), s.truth+second)
		require.Equal(t, Deferred, s.Check("b", later).Outcome, "all three may have slept since that report")
		s.hover(f, 1000)
		require.Equal(t, gated, s.Check("b", later).Outcome == Done)

		s.start("b")
		s.run(5 * second)
		require.Equal(t, Deferred, s.Check("b", later).Outcome, "two providers may be showing an outage")
	})
}

func TestAClockThatTwoOthersBearOutMakesALoneStep(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		s := newSeats(t, version)
		s.stop("d", "e")
		s.start("c")
		s.run(5 * second)
		s.skew(48*hour, "c")
		s.run(15 * second)
		require.Equal(t, gated, s.LatestLikely() < s.truth+second)
	})
}

func TestALoneStepStillProtectsAnIntentInTheAir(t *testing.T) {
	s := newSeats(t)
	s.intend(Activated, pad(0, 15*minute))
	s.stop("d", "e")
	s.skew(hour, "c")
	s.run(10 * second)
	s.must(Deferred, "b", flight("later", pad(hour, 2*hour)))
}

func TestKnownIssueAClockThatRestartsFastHoldsUpItsRivals(t *testing.T) {
	s := newSeats(t)
	s.skew(hour, "c")
	s.start("c")
	s.stop("d", "e")
	s.run(5 * second)
	s.hover(s.fly("a", flight("f", pad(0, 15*minute))), 1000)
	known.Issue(t, s.Check("b", flight("later", pad(30*minute, hour))).Outcome == Done, "a plan for after a punctual drone's waits for one wrong clock")
}

func TestKnownIssueTwoOfThreeClocksThatStartFastPutThePresentAhead(t *testing.T) {
	s := newSeats(t)
	s.stop(parties...)
	s.skew(hour, "a", "b")
	s.start("a", "b", "c")
	s.run(2 * second)
	require.LessOrEqual(t, s.Now(), s.truth)
	known.Issue(t, s.Present() <= s.truth+ClockLead, "the present is %d s ahead", (s.Present()-s.truth)/second)
}
