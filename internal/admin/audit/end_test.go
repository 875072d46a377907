package audit

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// newest returns the last checkpoint as a node's status shows it.
func (h *history) newest() *Checkpoint {
	signed := h.keys.notary("a").Checkpoint(h.certified)
	c, err := ParseCheckpoint(fmt.Sprintf("%d:%x", h.certified.Point.Index, signed[:8]))
	require.NoError(h.t, err)
	return c
}

func (h *history) auditThrough(c *Checkpoint) *Report {
	report, err := Run(h.save(), h.first, c)
	require.NoError(h.t, err)
	return report
}

// The folder has been handed over, so its mark is on another machine.
func TestALogWhoseEndWasCutOffIsUnprovedOrFailsAgainstALaterCheckpoint(t *testing.T) {
	s := newStory(t, "")
	s.file("c", 4)
	last := s.checkpoint()
	require.Equal(t, ByCheckpoint, s.auditThrough(s.newest()).EndProof)

	s.entries = s.entries[:s.carrier]
	require.Equal(t, Unproved, s.auditThrough(nil).EndProof)
	report := s.auditThrough(s.newest())
	require.Equal(t, Unproved, report.EndProof)
	require.Equal(t, &Fault{First: s.carrier + 1, Last: last, Problem: "the log's end is missing: it stops before the given checkpoint"}, report.Fault)
}

func TestALogOfAnotherHistoryDoesNotReachACheckpoint(t *testing.T) {
	s, other := newStory(t, ""), newStory(t, "")
	s.file("c", 4)
	other.file("c", 5)
	require.Equal(t, s.checkpoint(), other.checkpoint())
	require.ErrorContains(t, s.auditThrough(other.newest()).Fault, "another history")
	require.ErrorContains(t, s.auditThrough(&Checkpoint{s.flight, s.newest().Hash}).Fault, "another history")
}

func TestASnapshotStandsForTheCheckpointsUpToIt(t *testing.T) {
	s := newStory(t, "")
	before := s.newest()
	s.snapshot()
	require.Equal(t, ByCheckpoint, s.auditThrough(before).EndProof)
	require.Equal(t, ByCheckpoint, s.auditThrough(s.newest()).EndProof)
	require.NotNil(t, s.auditThrough(&Checkpoint{s.last(), before.Hash}).Fault)
}

func TestACheckpointNeedsItsEntryAndEnoughOfItsHash(t *testing.T) {
	for _, text := range []string{"", "12", "12:", "12:8cff898c", "0:8cff898c8c992d68", "x:8cff898c8c992d68", "12:8cff898c8c992d6g"} {
		_, err := ParseCheckpoint(text)
		require.Error(t, err, text)
	}
}
