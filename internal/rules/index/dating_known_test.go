package index

import (
	"testing"

	"github.com/airpact/airpact/internal/base/known"
)

// brokenPeriods counts the periods that history will have no record of.
type brokenPeriods struct{ count int }

func (*brokenPeriods) Changed(Change) {}
func (*brokenPeriods) Reset(Position) {}
func (b *brokenPeriods) Turned(turn Turn) {
	if turn.Broken {
		b.count++
	}
}

func TestKnownIssueAChangeAsTheMajorityReturnsLosesTheOutagesHistory(t *testing.T) {
	s, broken := newSeats(t), new(brokenPeriods)
	s.stop("d", "e")
	s.run(5 * second)
	s.Observe(broken)
	s.truth += 11 * second // Nothing commits while c's seat moves.
	s.start("a", "b", "c")
	for _, party := range []string{"a", "b"} {
		s.must(Done, party, s.reading(party))
	}
	s.file("a", flight("under way", pad(hour, 2*hour)))
	s.run(5 * second)
	known.Issue(t, broken.count == 0, "history has no record of the outage, although every clock was right")
}
