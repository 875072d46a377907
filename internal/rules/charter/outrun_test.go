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
		_, untold := s.Follow(logged, true)
		_, lost := s.Over(logged)
		return untold || len(lost) == 1
	}
	winner := moved(t, moved(t, first, 0, "winner:1"), 0, "winner:2")
	require.True(t, reported(winner))
	fromSnapshot, err := Parse(winner.JSON())
	require.NoError(t, err)
	require.True(t, reported(fromSnapshot))
}

func TestARestartKeepsEveryUncertifiedChangeAndReportsNone(t *testing.T) {
	first := three(t)
	loser := moved(t, moved(t, first, 0, "loser:1"), 0, "loser:2")
	fromSnapshot, err := Parse(loser.JSON())
	require.NoError(t, err)
	s := &Standing{}
	s.Follow(loser, false)
	s.Follow(fromSnapshot, false)
	_, lost := s.Over(fromSnapshot)
	require.Empty(t, lost, "a node gives up a lost change that does not fit")

	next, lost := s.Over(first)
	require.Len(t, lost, 2)
	require.True(t, next.Equal(loser))

	_, untold := s.Follow(fromSnapshot, true)
	require.False(t, untold)
	require.Empty(t, s.Uncertified)
}
