package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
)

// Machines with no clock of their own start at the time at which they stopped, and NTP then sets them ahead under running nodes.
func TestThePresentFollowsClocksThatAreCorrectedAfterAnOutage(t *testing.T) {
	for _, slow := range [][]string{{"a", "b"}, {"a", "b", "c"}} {
		s, _ := afterAnOutage(t, slow, []string{"d", "e"})
		s.run(minute)
		s.reload()
		for _, party := range slow {
			s.skew(0, party)
			s.run(5 * second)
		}
		s.requirePresent()
		require.Less(t, s.Now(), s.truth-outage/2, "three clocks free nothing")
	}
}

func TestASilentDroneIsOverdueAtItsPlansEndOnceEveryClockHasPassedThat(t *testing.T) {
	s := newSeats(t)
	f := s.fly("a", flight("f", pad(0, 10*minute)))
	s.sight("a", f, 1000, 1000)
	s.truth += outage
	s.skew(-outage, "c")
	s.start(parties...)
	s.stop("d", "e")
	s.run(5 * second)
	require.Equal(t, Activated, s.Get(f.ID).State, "a and b may be fast")
	require.True(t, s.refusesAt(1000, 1000))
	s.reload()
	s.skew(0, "c")
	s.run(second)
	require.Equal(t, Nonconforming, s.Get(f.ID).State)
	require.NoError(t, s.Verify())
}

func TestThreeClocksThatRestartFastMakeNoDroneOverdueWhileTheOthersRun(t *testing.T) {
	s := newSeats(t)
	f := s.fly("a", flight("f", pad(0, 10*minute)))
	s.sight("a", f, 1000, 1000)
	s.skew(hour, "a", "b", "c")
	s.start("a", "b", "c")
	s.stop("d", "e") // Their next readings are late.
	s.run(2 * readingEvery)
	s.down["d"], s.down["e"] = false, false
	s.run(5 * second)
	require.Greater(t, s.Present(), s.truth+minute)
	require.Equal(t, Activated, s.Get(f.ID).State)
}

func TestAHazardThatAFalsePresentLengthenedEndsSoonAfterThat(t *testing.T) {
	for name, leave := range map[string]func(*seats, *Entry){
		"cancelled": func(s *seats, f *Entry) {
			s.must(Done, "a", &Close{ID: f.ID, State: Cancelled, Source: f.Source, Basis: s.Seq()})
		},
		"declared": func(s *seats, f *Entry) {
			s.must(Done, "a", &Stray{ID: f.ID, State: Contingent, Plan: plan(pad(0, 5*minute))})
		},
	} {
		for _, wrongFor := range []int64{5 * second, 2 * placeLife} {
			t.Run(name, func(t *testing.T) {
				s := newSeats(t)
				f := s.fly("a", flight("f", pad(0, 10*minute)))
				s.sight("a", f, 1000, 1000)
				leave(s, f)
				s.run(second)
				s.skew(year, "a", "b", "c")
				s.start("a", "b", "c")
				s.run(wrongFor)
				s.skew(0, "a", "b", "c")
				s.run(5 * second)
				require.True(t, s.refusesAt(1000, 1000))
				s.run(HazardLife + minute)
				require.False(t, s.refusesAt(1000, 1000))
				require.NoError(t, s.Verify())
			})
		}
	}
}

// The log is that of three clocks that jump ahead under running nodes.
func TestKnownIssueThreeMachinesThatSleepLeaveThePresentBehind(t *testing.T) {
	s := newSeats(t)
	s.run(second)
	s.stop("d", "e")
	s.run(5 * second)
	s.skew(hour, "a", "b", "c") // It is an hour later, and no stopwatch has measured that.
	s.run(minute)
	behind := s.truth + hour - s.Present()
	require.Greater(t, s.LatestPossible(), s.truth+hour-second)
	s.start("a", "b")
	s.run(2 * second)
	require.Greater(t, s.Present(), s.truth+hour-second, "restarting two nodes mends it")
	known.Issue(t, behind < second, "the present is %d s behind three right clocks", behind/second)
}
