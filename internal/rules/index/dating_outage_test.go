package index

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// chronicle notes what history would.
type chronicle struct {
	x     *Index
	dates []int64
	turns []Turn
	// datedBefore has how many changes came before each turn.
	datedBefore []int
}

func (c *chronicle) Changed(Change) { c.dates = append(c.dates, c.x.Recorded()) }
func (*chronicle) Reset(Position)   {}
func (c *chronicle) Turned(turn Turn) {
	c.turns, c.datedBefore = append(c.turns, turn), append(c.datedBefore, len(c.dates))
}

// shows returns how many changes a page would show as made by a time, if a period that has ended covers it.
func (c *chronicle) shows(at int64) (changes int, known bool) {
	for i := 1; i < len(c.turns); i++ {
		if c.turns[i-1].At <= at && at < c.turns[i].Until {
			changes = c.datedBefore[i-1]
			for _, date := range c.dates[changes:c.datedBefore[i]] {
				if date <= at {
					changes++
				}
			}
			return changes, true
		}
	}
	return 0, false
}

func (c *chronicle) knows(at int64) bool {
	_, known := c.shows(at)
	return known
}

// chronicled returns a pool with two providers down, in a period of history that began a moment ago.
func chronicled(t *testing.T) (*seats, *chronicle) {
	s := newSeats(t)
	s.stop("d", "e")
	c := &chronicle{x: s.Index}
	s.Observe(c)
	for len(c.turns) == 0 {
		s.run(second)
	}
	s.run(5 * second)
	return s, c
}

func TestAnOutageKeepsItsHistoryUnlessAChangeWaitedThroughIt(t *testing.T) {
	for name, c := range map[string]struct {
		readingsBefore int64 // for how long readings follow the change, before the outage
		known          bool
	}{"heard before the outage": {second, true}, "still waiting": {0, false}} {
		t.Run(name, func(t *testing.T) {
			s, history := chronicled(t)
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
			require.Equal(t, c.known, history.knows(filed+second/2))
			require.Equal(t, c.known, history.knows(resumed-second))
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
