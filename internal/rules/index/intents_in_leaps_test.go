package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
)

// activeIntent puts a standard intent of a's in the air.
func (p pool) activeIntent(start, end int64) *Entry {
	c := flight("intent", pad(start, end))
	c.Source, c.Standard = FromStandard, &Standard{State: Activated}
	v := p.ApplyPrepared("a", p.PrepareCommand("a", p.fresh(c)))
	require.True(p.t, v.Outcome.OK(), v.Reason)
	return v.Entry
}

func TestAnIntentThatAFalsePresentMadeOverdueKeepsItsSkyWhenItTrulyIs(t *testing.T) {
	s := newSeats(t)
	intent := s.activeIntent(0, 20*minute)
	s.skew(hour, "a", "b", "c")
	s.start("a", "b", "c")
	s.run(5 * second)
	require.Len(t, s.Hazards(intent.ID), 1)
	s.skew(0, "a", "b", "c")
	s.run(5 * second)
	require.Empty(t, s.Hazards(intent.ID))
	require.NoError(t, s.Verify())

	s.run(21 * minute)
	require.True(t, s.refusesAt(1000, 1000))
	s.run(overstayLife)
	require.False(t, s.refusesAt(1000, 1000))
}

func TestOneRightClockOfThreeKeepsARivalOffAnIntentThatEndedInAnOutage(t *testing.T) {
	s := newSeats(t)
	s.activeIntent(0, minute)
	s.truth += 2 * minute
	s.skew(-2*minute, "a", "b")
	s.start("a", "b", "c")
	s.stop("d", "e")
	s.run(5 * second)
	now := s.truth - t0
	s.must(Deferred, "b", s.fresh(flight("rival", pad(now, now+minute)).with(func(c *Commit) { c.AnswerBy = s.Present() + AnswerTime })))
	s.file("b", flight("elsewhere", disc(90_000, 1000, 30, now, now+minute)))
}

// strayIntent is off its plan of half an hour, at 2,000 m east and north, until the given time.
func (p pool) strayIntent(until int64) *Entry {
	p.activeIntent(0, 30*minute)
	c := flight("intent", pad(0, 30*minute), disc(2000, 2000, 30, 0, until))
	c.Kind, c.Source, c.Standard = Hazard, FromStandard, &Standard{State: Nonconforming}
	v := p.ApplyPrepared("a", p.PrepareCommand("a", p.fresh(c)))
	require.True(p.t, v.Outcome.OK(), v.Reason)
	return v.Entry
}

func TestAStrayIntentKeepsItsLastSkyAfterAFalsePresent(t *testing.T) {
	s := newSeats(t)
	s.strayIntent(20 * minute)
	s.skew(25*minute, "a", "b", "c")
	s.start("a", "b", "c")
	s.run(5 * second)
	s.skew(0, "a", "b", "c")
	s.run(21 * minute)
	require.NoError(t, s.Verify())
	require.True(t, s.refusesAt(2000, 2000))
	s.run(overstayLife)
	require.False(t, s.refusesAt(2000, 2000))
}

func TestAnAnswerThatMayComeAfterAStraysVolumeEndsKeepsOffIt(t *testing.T) {
	s := newSeats(t)
	ends := s.Present() - t0 + 3*second
	s.strayIntent(ends)
	s.must(Refused, "b", s.fresh(flight("rival", disc(2000, 2000, 30, ends, ends+minute)).with(func(c *Commit) { c.AnswerBy = s.Present() + AnswerTime })))
}

func (p pool) goContingent(volumes ...geo.Volume) {
	c := flight("intent", volumes...)
	c.Kind, c.Source, c.Standard = Hazard, FromStandard, &Standard{State: Contingent, Token: newToken(c.ID, p.Seq())}
	v := p.ApplyPrepared("a", p.PrepareCommand("a", p.fresh(c)))
	require.True(p.t, v.Outcome.OK(), v.Reason)
}

func TestAStrayKeepsItsLastSkyUntilAVersionSaysWhereItIs(t *testing.T) {
	s := newSeats(t)
	s.strayIntent(minute)
	s.run(minute + 10*second)
	for range 2 {
		s.goContingent(pad(0, 30*minute)) // The volume that is over has been left out.
		s.run(10 * second)
		require.True(t, s.refusesAt(2000, 2000))
	}
	require.NoError(t, s.Verify())
	s.goContingent(pad(0, 30*minute), disc(3000, 2000, 30, minute, 3*minute))
	require.False(t, s.refusesAt(2000, 2000))
}

func TestAStraysNextVolumeEndsWithoutFreeingTheOneBefore(t *testing.T) {
	s := newSeats(t)
	s.activeIntent(0, 30*minute)
	next := disc(3000, 2000, 30, 0, 2*minute)
	s.goContingent(pad(0, 30*minute), disc(2000, 2000, 30, 0, minute), next)
	s.run(minute + 10*second)
	s.goContingent(pad(0, 30*minute), next)
	s.run(2 * minute)
	require.True(t, s.refusesAt(2000, 2000) && s.refusesAt(3000, 2000))
	s.run(overstayLife)
	require.False(t, s.refusesAt(2000, 2000) || s.refusesAt(3000, 2000))
}

func TestAVolumeThatHasYetToBeginFreesNoneOfAStraysSky(t *testing.T) {
	s := newSeats(t)
	s.strayIntent(minute)
	s.goContingent(pad(0, 30*minute), disc(3000, 2000, 30, minute, 3*minute))
	require.True(t, s.refusesAt(2000, 2000))
}

func TestAStraysLastSecondsAreKeptThroughAVersionThatLacksThem(t *testing.T) {
	for _, ahead := range []int64{8 * second, minute} {
		for _, route := range [][]geo.Volume{nil, {pad(0, 30*minute)}} {
			s := newSeats(t)
			s.activeIntent(0, 30*minute)
			s.goContingent(append(route, disc(2000, 2000, 30, 0, 9*second))...)
			s.goContingent(disc(3000, 2000, 30, ahead, 30*minute))
			s.must(Refused, "b", s.fresh(flight("rival", disc(2000, 2000, 5, 0, 7*second))))
		}
	}
}

func TestAStraysNarrowerVolumeSaysWhereItIs(t *testing.T) {
	s := newSeats(t)
	s.activeIntent(0, 30*minute)
	s.goContingent(pad(0, 30*minute), disc(2000, 2000, 500, 0, minute))
	s.goContingent(disc(1000, 1000, 5, 0, 30*minute), disc(2000, 2000, 500, 0, 50*second))
	s.goContingent(disc(1000, 1000, 5, 0, 30*minute), disc(2000, 2000, 50, 0, 50*second))
	require.True(t, s.refusesAt(2000, 2000))
	require.False(t, s.refusesAt(2400, 2000))
}

func TestAStrayIsDatedByThePresentAlthoughFastClocksDatedItsActivation(t *testing.T) {
	aroundGate7(t, func(t *testing.T, p pool, _ bool) {
		activated := *p.activeIntent(0, hour)
		activated.StateSince += 40 * second
		c, s := flight("intent", pad(0, hour)), p.state.Load()
		c.Kind, c.Source, c.Standard = Hazard, FromStandard, &Standard{State: Nonconforming}
		require.Equal(t, p.Present(), newFiling(s, "a", c).entry(s, &activated).StateSince)
	})
}
