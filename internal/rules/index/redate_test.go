package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestAHazardThatWasDeclaredInALeapComesBackWithTheTime(t *testing.T) {
	s := newSeats(t)
	f := s.fly("a", flight("f", pad(0, 3*hour)))
	declare := func() {
		now := s.Present() - t0
		s.must(Done, "a", stray(f, Contingent, disc(1400, 1000, 100, now, now+8*minute)))
		require.True(t, s.refusesAt(1400, 1000))
	}
	s.leap(hour, declare)
	require.True(t, s.refusesAt(1400, 1000) && s.guards(f, 1400, 1000))
	s.run(8 * minute)
	require.False(t, s.hasDeclared(f), "it must not last until the false date")
}

func (p pool) hasDeclared(f *Entry) bool { return p.state.Load().hazards.hasDeclaredVolumes(f.ID) }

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

func TestAFlightThatTookOffInALeapIsHeldOnceTimeIsSetBack(t *testing.T) {
	aroundGate5(t, func(t *testing.T, gated bool, version func(*charter.Charter)) {
		s := newSeats(t, version)
		before := s.fly("a", flight("before", disc(7000, 1000, 30, hour, 2*hour)))
		var f *Entry
		s.leap(hour, func() {
			f = s.fly("a", flight("f", pad(hour, hour+15*minute)))
			s.intend(Activated, disc(3000, 1000, 30, hour, hour+15*minute))
			s.fly("a", flight("tomorrow", disc(5000, 1000, 30, 24*hour, 25*hour)))
		})
		require.Equal(t, gated, s.Get(f.ID).State == Nonconforming)
		require.Equal(t, Activated, s.Get(before.ID).State)
		for _, held := range []bool{gated, gated, false} {
			require.Equal(t, held, s.refusesAt(1000, 1000))
			require.Equal(t, held, s.refusesAt(3000, 1000))
			require.False(t, s.refusesAt(5000, 1000))
			s.run(10 * minute)
		}
	})
}
