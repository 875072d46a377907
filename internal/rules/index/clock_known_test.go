package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
)

// An outage of an hour, in which the third clock stood still, gives the same log.
func TestKnownIssueTwoOfThreeClocksThatStartFastPutThePresentAhead(t *testing.T) {
	s := newSeats(t)
	s.stop(parties...)
	s.skew(hour, "a", "b")
	s.start("a", "b", "c")
	s.run(2 * second)
	require.LessOrEqual(t, s.Now(), s.truth)
	known.Issue(t, s.Present() <= s.truth+ClockLead, "the present is %d s ahead", (s.Present()-s.truth)/second)
}
