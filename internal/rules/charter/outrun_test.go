package charter

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnUndoneChangeIsReportedAfterASnapshotPastTwoRivals(t *testing.T) {
	first := three(t)
	reported := func(logged *Charter) bool {
		s := &Standing{}
		s.Follow(moved(t, first, 0, "loser:1"), false)
		s.Follow(logged, true)
		_, lost := s.Over(logged)
		return len(lost) == 1
	}
	winner := moved(t, moved(t, first, 0, "winner:1"), 0, "winner:2")
	require.True(t, reported(winner))
	fromSnapshot, err := Parse(winner.JSON())
	require.NoError(t, err)
	require.True(t, reported(fromSnapshot))
	for _, change := range winner.Recent() {
		require.False(t, winner.Outrun(change))
	}
}
