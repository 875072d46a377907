package index

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
)

// stall holds back a change and the readings behind it, and then logs them all.
func (s *seats) stall(length int64, change func()) {
	type held struct {
		party   string
		reading *Clock
	}
	var queue []held
	for range length / readingEvery {
		for _, party := range parties {
			if s.truth += readingEvery / 5; !s.down[party] {
				queue = append(queue, held{party, s.reading(party)})
			}
		}
	}
	change()
	for _, h := range queue {
		s.must(Done, h.party, h.reading)
	}
}

// Two clocks go wrong at a time, providers come and go, and the log stops or stalls. Wherever history
// has a page, it shows the changes that had truly been made by then, to within three seconds.
func TestHistoryIsRightOrDoesNotKnowUnderDrawnFaults(t *testing.T) {
	t.Parallel()
	const slack = 3 * second
	asked, answered := 0, 0
	for seed := range schedules(40, 400, 5000) {
		r := rand.New(rand.NewPCG(seed, 5))
		s, history := chronicled(t)
		var made []int64
		change := func() {
			made = append(made, s.truth)
			s.file("a", flight(len(made), disc(100*float64(len(made)), 1000, 30, 24*hour, 25*hour)))
		}
		var moments []int64
		for range 10 {
			order := slices.Clone(parties)
			r.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
			if outage := pick(r, 0, 0, 10*second, 5*minute); outage > 0 {
				moments, s.truth = append(moments, s.truth+outage/2), s.truth+outage
				running := order[:3+r.IntN(3)]
				s.stop(parties...)
				s.start(running...)
			}
			r.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
			s.skew(0, parties...)
			s.run(2 * second) // Clocks that were wrong have been read since.
			s.skew(pick(r, minute, hour, -minute, -hour), order[:pick(r, 0, 0, 1, 2)]...)
			for range 4 {
				s.run(pick(r, 0, readingEvery, second, 8*second))
				switch r.IntN(4) {
				case 0: // The known issue below is about a stall's first quarter of a second.
					moments = append(moments, s.truth-second, s.truth+second/2, s.truth+4*second)
					s.stall(10*second, change)
				case 1, 2:
					change()
					fallthrough
				default:
					moments = append(moments, s.truth-readingEvery)
				}
			}
		}
		s.skew(0, parties...)
		s.start(parties...)
		s.run(70 * second)
		require.Empty(t, s.SetBacks(), "seed %d", seed)
		require.Len(t, history.dates, len(made))
		for _, at := range moments {
			asked++
			shown, knows := history.shows(at)
			if !knows {
				continue
			}
			answered++
			least, _ := slices.BinarySearch(made, at-slack)
			most, _ := slices.BinarySearch(made, at+slack)
			require.True(t, least <= shown && shown <= most, "seed %d: at %d history shows %d changes, not %d to %d", seed, at, shown, least, most)
		}
	}
	require.Greater(t, answered, asked/5)
}

// On a bare majority two providers may apply the log seconds late. The third shows that it moves.
func TestTwoSlowProvidersOfThreeCostNoHistory(t *testing.T) {
	s, history := chronicled(t)
	s.start(parties...)
	s.run(2 * second)
	s.stop("d", "e")
	s.run(3 * second)
	began, heard := s.truth, s.Earliest()
	s.file("a", flight("f", pad(3*hour, 4*hour)))
	for s.truth < began+5*second {
		s.truth += readingEvery
		for _, party := range parties[:3] {
			reading := s.reading(party)
			if party != "a" {
				reading.Heard = heard
			}
			s.must(Done, party, reading)
		}
	}
	s.run(70 * second)
	shown, knows := history.shows(began + 3*second)
	require.True(t, knows)
	require.Equal(t, 1, shown)
}

// The first readings of a stall still bring news of those before it, so the minute's page ends as if the log were moving.
func TestKnownIssueAStallThatBeginsAsAMinuteEndsIsMisdatedForAMoment(t *testing.T) {
	s, history := chronicled(t)
	s.start(parties...)
	s.run(turnEvery - s.truth%turnEvery - readingEvery)
	for i, party := range parties { // The pool is busy, so some change always waits.
		s.file("a", flight(i, disc(100*float64(i), 5000, 30, hour, 2*hour)))
		s.truth += readingEvery / 5
		s.must(Done, party, s.reading(party))
	}
	began := s.truth
	s.stall(10*second, func() { s.file("a", flight("waits", pad(3*hour, 4*hour))) })
	s.run(5 * second)
	require.False(t, history.knows(began+second/2))
	shown, _ := history.shows(history.dates[len(parties)])
	known.Issue(t, shown == len(parties), "history shows a change ten seconds before it took effect")
}

// A change and the readings behind it wait for ten seconds. The liar makes up its own readings as the log goes on.
func TestKnownIssueOneLiarHidesAStallFromHistory(t *testing.T) {
	misdates := func(liar string) bool {
		s, history := chronicled(t)
		s.start(parties...)
		s.run(10 * second)
		began, heard := s.truth, s.Earliest()
		s.file("b", flight("waits", pad(3*hour, 4*hour)))
		for s.truth < began+10*second {
			s.truth += readingEvery
			for _, party := range parties {
				reading := s.reading(party)
				if party != liar {
					reading.Heard = heard
				}
				s.must(Done, party, reading)
			}
		}
		s.run(70 * second)
		shown, knows := history.shows(began + 3*second)
		return knows && shown == 1
	}
	require.False(t, misdates("nobody"))
	known.Issue(t, !misdates("a"), "history shows a change seven seconds before it took effect")
}
