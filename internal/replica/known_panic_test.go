package replica_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/base/known"
)

// TestACommandIsNotVoidedWhileANodeThatMayApplyItIsAway is the run that looks the same.
func TestKnownIssueACommandThatPanicsStopsThePoolWhileANodeIsDown(t *testing.T) {
	effort.NeedsFull(t)
	t.Parallel()
	p := newPoisoned(t, false)
	require.NoError(t, p.members["c0"].Close())
	p.members["a0"].write([]byte("before"))
	p.feed(map[string]int32{"a0": 2, "b0": 2})
	p.manage(func() bool {
		return alarmed("panics")(p.members["a0"].Status()) && alarmed("panics")(p.members["b0"].Status())
	})
	time.Sleep(2500 * time.Millisecond) // several polls of the peers
	notes, err := os.ReadFile(p.members["a0"].dir + ".panics")
	require.NoError(t, err)
	known.Issue(t, strings.Contains(string(notes), `"Fate":3`), "a majority stays stopped before the entry")
}
