package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
)

func TestKnownIssueStatusSaysSpreadWhileAProviderIsDown(t *testing.T) {
	s := account("a")
	for i := range s.Index.Peers {
		s.Index.Peers[i].Zone = "zone of " + s.Index.Peers[i].Party
	}
	require.True(t, Judge(s).Spread)
	s.Index.Peers[2].Heard, s.Index.Peers[2].Agrees = false, false
	known.Issue(t, !Judge(s).Spread, "two seats of three run, and status says that the pool outlasts the loss of a zone")
}
