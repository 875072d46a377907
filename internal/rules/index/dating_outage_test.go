package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
)

// chronicle notes what history would.
type chronicle struct {
	x     *Index
	dates []int64
	turns []Turn
	// first is the cursor before the first change, and latest has the latest date of each change that is settled.
	first  uint64
	latest []int64
}

func (c *chronicle) Changed(Change)    { c.dates = append(c.dates, c.x.Recorded()) }
func (c *chronicle) Reset(at Position) { c.first = at.Cursor - uint64(len(c.dates)) }
func (c *chronicle) Turned(turn Turn)  { c.turns = append(c.turns, turn) }
func (c *chronicle) Settled(s Settlement) {
	for _, date := range c.dates[len(c.latest) : s.Through-c.first] {
		if s.Late {
			date = s.By
		}
		c.latest = append(c.latest, date)
	}
}

// bounds returns how many changes a page would show as surely made by a time, and as perhaps made, if a period that has ended covers it.
func (c *chronicle) bounds(at int64) (surely, perhaps int, known bool) {
	for i := 1; i < len(c.turns); i++ {
		if at < c.turns[i-1].At || at >= c.turns[i].Until {
			continue
		}
		before := int(c.turns[i-1].Through - c.first)
		surely, perhaps = before, before
		for n := before; n < int(c.turns[i].Through-c.first); n++ {
			if c.dates[n] <= at {
				surely, perhaps = surely+1, perhaps+1
			}
		}
		for n, latest := range c.latest {
			if c.dates[n] <= at && at < latest {
				surely--
			}
		}
		return surely, perhaps, true
	}
	return 0, 0, false
}

func (c *chronicle) shows(at int64) (surely int, known bool) {
	surely, _, known = c.bounds(at)
	return surely, known
}

func (c *chronicle) knows(at int64) bool {
	_, known := c.shows(at)
	return known
}

// chronicled returns a pool with two providers down, in a period of history that began a moment ago.
func chronicled(t *testing.T, edits ...func(*charter.Charter)) (*seats, *chronicle) {
	s := newSeats(t, edits...)
	s.stop("d", "e")
	c := &chronicle{x: s.Index}
	s.Observe(c)
	for len(c.turns) == 0 {
		s.run(second)
	}
	s.run(5 * second)
	return s, c
}

func TestAnOutageKeepsItsHistory(t *testing.T) { aroundGate5(t, outageKeepsItsHistory) }

// Version 4 has no history of an outage that a change waited through.
func outageKeepsItsHistory(t *testing.T, gated bool, version func(*charter.Charter)) {
	for name, c := range map[string]struct {
		readingsBefore int64 // for how long readings follow the change, before the outage
		known          bool
	}{"heard before the outage": {second, true}, "still waiting": {0, false}} {
		t.Run(name, func(t *testing.T) {
			s, history := chronicled(t, version)
			filed := s.truth
			s.file("a", flight("f", pad(hour, 2*hour)))
			s.run(c.readingsBefore)
			s.truth += 11 * second
			s.start("a", "b", "c")
			s.run(readingEvery)
			resumed := s.truth
			s.file("a", flight("as the pool resumes", pad(3*hour, 4*hour)))
			s.reload()
			s.run(70 * second)
			require.InDelta(t, resumed, history.dates[1], float64(second/2))
			require.True(t, history.knows(filed-second))
			for _, at := range []int64{filed + second/2, resumed - second} {
				surely, known := history.shows(at)
				require.Equal(t, c.known || gated, known)
				require.Equal(t, c.known, surely == 1)
			}
			require.True(t, history.knows(resumed+2*second))
		})
	}
}

func TestAPeriodInWhichTheClocksDisagreedKeepsItsHistoryIfThePresentProvesRight(t *testing.T) {
	for name, c := range map[string]struct {
		wrong []string
		by    int64
		known bool
	}{
		"one fast": {[]string{"a"}, minute, true}, "two fast": {[]string{"a", "b"}, minute, false},
		"one slow": {[]string{"a"}, -minute, true}, "two slow": {[]string{"a", "b"}, -minute, false},
	} {
		t.Run(name, func(t *testing.T) {
			s, history := chronicled(t)
			before := s.truth - second
			s.truth += 2 * minute
			s.skew(c.by, c.wrong...)
			s.start("a", "b", "c")
			s.run(5 * second)
			filed := s.truth
			s.file("a", flight("f", pad(hour, 2*hour)))
			s.run(2 * minute)
			require.False(t, history.knows(filed))
			s.skew(0, c.wrong...)
			s.run(5 * second)
			require.Equal(t, c.known, history.knows(filed))
			require.True(t, history.knows(before))
			require.Empty(t, s.SetBacks())
		})
	}
}

func TestABusyPoolKeepsItsHistoryWhenOnlyThreeReturnFromAnOutage(t *testing.T) {
	s, history := chronicled(t)
	busy := func(length int64) {
		for range length / readingEvery {
			for _, party := range parties {
				if s.truth += readingEvery / 5; !s.down[party] {
					s.must(Done, party, s.reading(party))
					s.file("a", flight(len(history.dates), disc(100*float64(len(history.dates)), 5000, 30, hour, 2*hour)))
				}
			}
		}
	}
	s.start(parties...)
	began := s.truth
	busy(2 * second)
	s.stop(parties...)
	s.truth += 9 * second
	s.start("a", "b", "c")
	busy(6 * second)
	s.start("d", "e")
	busy(2 * second)
	ended := s.truth
	s.run(70 * second)
	for at := began; at < ended; at += readingEvery {
		require.True(t, history.knows(at))
	}
}
