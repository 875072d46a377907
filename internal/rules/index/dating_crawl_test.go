package index

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Each sync of a slow disk commits what was sent before it began, so a change waits for up to two of them.
func TestALogThatCommitsInBurstsKeepsItsHistoryUnlessAChangeWaitsOverTwoSeconds(t *testing.T) {
	for syncTakes, known := range map[int64]bool{second: true, second * 3 / 2: false} {
		s, history := chronicled(t)
		began := s.truth
		gather := func() (commit func()) {
			var queue []func()
			for range syncTakes / readingEvery {
				for _, party := range parties {
					if s.truth += readingEvery / 5; !s.down[party] {
						reading := s.reading(party)
						queue = append(queue, func() { s.must(Done, party, reading) })
					}
				}
			}
			return func() {
				for _, apply := range queue {
					apply()
				}
			}
		}
		commitFirst := gather()
		s.file("a", flight("waits for one sync", pad(hour, 2*hour)))
		commitSecond := gather()
		s.file("a", flight("waits for two", pad(3*hour, 4*hour)))
		commitFirst()
		commitSecond()
		s.run(70 * second)
		require.LessOrEqual(t, history.dates[1], began, "a page would show the second change so early")
		require.Equal(t, known, history.knows(began+second))
		require.True(t, history.knows(began-second) && history.knows(began+5*second))
	}
}
