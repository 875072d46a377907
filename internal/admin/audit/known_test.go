package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
)

// The folder has been handed over, so its mark is on another machine.
func TestKnownIssueALogWhoseEndWasCutOffPassesTheAudit(t *testing.T) {
	s := newStory(t, "")
	s.file("c", 4)
	s.checkpoint()
	s.entries = s.entries[:s.carrier]
	report, err := Run(s.save(), keys("").charter(t))
	require.NoError(t, err)
	known.Issue(t, report.Fault != nil, "the log is called sound through entry %d, and its last flight is gone", report.Last)
}
