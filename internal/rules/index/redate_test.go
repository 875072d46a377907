package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/geo"
)

// leap runs every clock ahead, and calls during. It then corrects them, and sets time back.
func (s *seats) leap(by int64, during func()) {
	s.skew(by, parties...)
	s.start(parties...) // They have been off, for all that their stopwatches can say.
	s.run(5 * second)
	require.Greater(s.t, s.Now(), s.truth+by-second)
	during()
	s.skew(0, parties...)
	s.run(5 * second)
	back := s.amendment(func(c *charter.Charter) { c.TimeSetBackTo = time.UnixMicro(s.truth).UTC() })
	s.run(minute) // while it is being signed
	s.must(Done, "a", back)
	s.run(second)
	s.requireOnTime()
	s.reload()
}

func TestADroneThatWentSilentInALeapHasItsHazardOnceTimeIsSetBack(t *testing.T) {
	for _, by := range []int64{hour, year} {
		for _, cancelled := range []bool{false, true} {
			s := newSeats(t)
			f := s.sight("a", s.fly("a", flight("f", pad(0, 15*minute))), 1000, 1000)
			s.leap(by, func() {
				if cancelled {
					s.must(Done, "a", &Close{ID: f.ID, State: Cancelled})
				}
			})
			require.True(t, s.guards(f, 1000, 1000))
			s.run(HazardLife / 2)
			require.True(t, s.refusesAt(1000, 1000))
			s.run(HazardLife)
			require.Empty(t, s.Hazards(f.ID), "it must not last until the false date")
		}
	}
}

func TestADroneThatReportedInALeapKeepsItsPlaceOnceTimeIsSetBack(t *testing.T) {
	s := newSeats(t)
	var f *Entry
	s.leap(hour, func() { f = s.sight("a", s.fly("a", flight("f", pad(hour-minute, 2*hour))), 1000, 1000) })
	require.True(t, s.refusesAt(1000, 1000))
	require.Equal(t, Activated, s.Get(f.ID).State)
	s.run(LinkLife + second)
	require.Equal(t, Nonconforming, s.Get(f.ID).State)
	require.True(t, s.guards(f, 1000, 1000))
}

func TestAPadThatWasChangedInALeapIsNotHeldUntilTheFalseDate(t *testing.T) {
	s := newSeats(t)
	s.leap(hour, func() {
		f := s.fly("a", flight("f", pad(2*hour, 3*hour)))
		s.must(Done, "a", reportOf(f, 1000, 1000, 1, s.Present()-t0))
		s.must(Done, "a", flight("f", disc(3000, 1000, 30, 2*hour, 3*hour)).over(f))
	})
	s.run(5 * minute)
	require.True(t, s.refusesAt(1000, 1000))
	s.run(2 * minute)
	require.False(t, s.refusesAt(1000, 1000))
}

func TestAHazardThatWasDeclaredInALeapComesBackWithTheTime(t *testing.T) {
	for _, by := range []int64{hour, year} {
		for _, cancelled := range []bool{false, true} {
			s := newSeats(t)
			s.leap(by, func() {
				now := s.Present() - t0
				f := s.fly("a", flight("f", disc(1000, 1000, 30, now-minute, now+hour)))
				s.must(Done, "a", stray(f, Contingent, disc(1400, 1000, 100, now, now+minute), disc(1700, 1000, 100, now+minute, now+8*minute)))
				if cancelled {
					s.must(Done, "a", &Close{ID: f.ID, State: Cancelled})
				}
			})
			require.True(t, s.refusesAt(1400, 1000))
			s.run(7 * minute)
			require.True(t, s.refusesAt(1700, 1000))
			require.NoError(t, s.Verify())
			s.run(4 * minute)
			require.Empty(t, s.Hazards(idOf("f")), "it must not last until the false date")
		}
	}
}

// Its operator's clock is right, so it names true times. They must end after the false present.
func TestAHazardThatWasDeclaredInALeapWithTrueTimesKeepsThem(t *testing.T) {
	s := newSeats(t)
	f := s.fly("a", flight("f", pad(0, hour)))
	s.leap(10*minute, func() { s.must(Done, "a", stray(f, Contingent, disc(1400, 1000, 100, 0, 18*minute))) })
	s.run(16 * minute)
	require.True(t, s.refusesAt(1400, 1000))
}

// intend puts a standard intent of a's in a state.
func (p pool) intend(state State, volumes ...geo.Volume) *Entry {
	c := flight("intent", volumes...)
	if c.Source, c.Standard = FromStandard, (&Standard{State: state}); state >= Nonconforming {
		c.Kind = Hazard
	}
	c.Key = p.Key(c)
	v := p.ApplyPrepared("a", p.PrepareCommand("a", p.fresh(c)))
	require.True(p.t, v.Outcome.OK(), v.Reason)
	return v.Entry
}

func (p pool) overrule(intent *Entry) {
	c := &Overrule{Close{ID: intent.ID, State: Cancelled, Source: FromStandard, Standard: true}}
	require.Equal(p.t, Done, p.ApplyPrepared("a", p.PrepareCommand("a", c)).Outcome)
}

func TestAnIntentThatWentOffNominalInALeapIsHeldOnceTimeIsSetBack(t *testing.T) {
	for _, state := range []State{Nonconforming, Contingent} {
		for _, overruled := range []bool{false, true} {
			s := newSeats(t)
			var intent *Entry
			s.leap(hour, func() {
				now := s.Present() - t0
				volumes := []geo.Volume{disc(1400, 1000, 100, now, now+8*minute), pad(now, now+20*minute)}
				s.intend(Activated, volumes[1])
				if state == Contingent {
					volumes = volumes[:1]
				}
				intent = s.intend(state, volumes...)
			})
			require.Equal(t, intent.Token, s.Get(intent.ID).Token, "its manager knows no other")
			if overruled {
				s.overrule(intent)
			}
			require.True(t, s.refusesAt(1400, 1000))
			s.run(HazardLife - minute)
			require.True(t, s.refusesAt(1400, 1000))
			require.NoError(t, s.Verify())
		}
	}
}

// By the time that the amendment is signed, the declaration's false date has truly passed.
func TestAHazardThatWasDeclaredInAShortLeapComesBackWithTheTime(t *testing.T) {
	s := newSeats(t)
	f := s.fly("a", flight("f", pad(0, hour)))
	s.leap(2*minute, func() {
		now := s.Present() - t0
		s.must(Done, "a", stray(f, Contingent, disc(1400, 1000, 100, now, now+3*minute), disc(1700, 1000, 100, now+3*minute, now+8*minute)))
		s.run(2 * minute)
	})
	require.True(t, s.refusesAt(1700, 1000))
}

func TestKnownIssueAPlanThatWasFiledInALeapKeepsItsFalseTimes(t *testing.T) {
	held := 0
	for _, standard := range []bool{false, true} {
		s := newSeats(t)
		var f *Entry
		s.leap(hour, func() {
			now := s.Present() - t0
			if v := pad(now, now+20*minute); standard {
				f = s.intend(Activated, v)
			} else {
				f = s.fly("a", flight("f", v))
			}
			require.True(t, s.refusesAt(1000, 1000))
		})
		require.False(t, s.Get(f.ID).State.Closed())
		if s.refusesAt(1000, 1000) {
			held++
		}
	}
	require.NotEqual(t, 1, held, "only one of the flight and the intent still loses its sky")
	known.Issue(t, held > 0, "a flight and an intent were activated in a leap, and a rival got their sky once time was set back")
}

func TestAChangeInALeapEarnsNoEarlyLandingOnceTimeIsSetBack(t *testing.T) {
	for _, activated := range []bool{false, true} {
		s := newSeats(t)
		trip := func(lands int64) *Commit {
			return flight("g", disc(3000, 1000, 30, 0, lands), pad(lands, lands+minute))
		}
		g := s.file("b", trip(90*minute))
		activate := func() { g = s.must(Done, "b", s.fresh(&Activate{ID: g.ID})).Entry }
		if activated {
			activate()
		}
		s.leap(hour, func() { g = s.must(Done, "b", trip(91*minute).over(g)).Entry })
		if !activated {
			activate()
		}
		now := s.Present() - t0
		s.must(Done, "a", reportOf(s.fly("a", flight("f", pad(now+15*minute, now+16*minute))), 1000, 1000, 15, now))
		s.must(Refused, "b", trip(now+5*second).over(g))
		require.NoError(t, s.Verify())
	}
}

func TestCustodyThatPassedInALeapPassesAgainOnceTimeIsSetBack(t *testing.T) {
	s := newSeats(t)
	f := s.fly("a", flight("f", pad(0, 10*minute), disc(stripM+1000, 1000, 30, 10*minute, 20*minute), disc(2*stripM+1000, 1000, 30, 20*minute, 2*hour)))
	handoff := func(want Outcome, party string) { s.must(want, party, &Handoff{ID: f.ID, At: s.Present()}) }
	s.leap(hour, func() { handoff(Done, "c") })
	handoff(WrongState, "b")
	handoff(Done, "a")
	s.run(10 * minute)
	handoff(WrongState, "c")
	handoff(Done, "b")
	require.NoError(t, s.Verify())
}
