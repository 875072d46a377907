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
}

func (c *chronicle) Changed(Change)   { c.dates = append(c.dates, c.x.Recorded()) }
func (*chronicle) Reset(Position)     {}
func (c *chronicle) Turned(turn Turn) { c.turns = append(c.turns, turn) }

func TestAChangeAsTheMajorityReturnsLeavesTheOutageItsHistory(t *testing.T) {
	s := newSeats(t)
	s.stop("d", "e")
	s.run(5 * second)
	c := &chronicle{x: s.Index}
	s.Observe(c)
	began := s.truth
	s.truth += 11 * second // Nothing commits while c's seat moves.
	s.start("a", "b", "c")
	for _, party := range []string{"a", "b"} {
		s.must(Done, party, s.reading(party))
	}
	filed := s.truth
	s.file("a", flight("under way", pad(hour, 2*hour)))
	s.reload()
	s.run(5 * second)
	require.Equal(t, []int64{filed}, c.dates)
	require.Len(t, c.turns, 2)
	outage := c.turns[1]
	require.False(t, outage.Broken)
	require.InDelta(t, began, outage.Before, float64(second))
	require.Greater(t, outage.At, filed)
}

func TestAChangeThatOnlyFastClocksDateBreaksItsPeriod(t *testing.T) {
	s := newSeats(t)
	s.stop("d", "e")
	s.run(5 * second)
	c := &chronicle{x: s.Index}
	s.Observe(c)
	s.skew(minute, "a", "b")
	s.start("a", "b")
	s.run(second)
	s.file("a", flight("f", pad(hour, 2*hour)))
	s.skew(0, "a", "b")
	s.start("a", "b")
	s.run(5 * second)
	require.True(t, c.turns[len(c.turns)-1].Broken)
}
