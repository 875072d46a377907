package charter

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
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

func TestKnownIssueASnapshotPastTwoChangesDropsAnUndoneOne(t *testing.T) {
	first := three(t)
	s := &Standing{}
	s.Follow(moved(t, first, 0, "loser:1"), false)
	fromSnapshot, err := Parse(moved(t, moved(t, first, 0, "winner:1"), 0, "winner:2").JSON())
	require.NoError(t, err)
	s.Follow(fromSnapshot, true)
	_, lost := s.Over(fromSnapshot)
	known.Issue(t, len(lost) == 1, "the node cannot tell that its change was undone")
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
