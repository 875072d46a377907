package chaos

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/admin/pool"
)

const (
	droppedChange = "an undone change of the charter no longer fits, and must be made again: "
	hiddenChange  = "a change of the charter may have been undone, and later ones hide whether it was"
	updateOfA     = droppedChange + "an update of the key or nodes of a: stale"
	anAmendment   = droppedChange + "amendment 3: stale"
)

func TestOnlyRivalChangesDuringALieExcuseACharterAlarm(t *testing.T) {
	n := nodeThatSaid(t, "fetched a snapshot", time.Hour)
	c := &cluster{liar: "e"}
	c.noteChange(charterChange{provider: "a"})
	require.False(t, c.mayHaveDropped(n, hiddenChange))
	c.noteChange(charterChange{provider: "a"})
	require.False(t, c.mayHaveDropped(n, updateOfA))

	c = &cluster{liar: "e", endLie: func() {}}
	c.noteChange(charterChange{provider: "a"})
	c.noteChange(charterChange{signers: []string{"b", "c", "d"}})
	for _, message := range []string{updateOfA, anAmendment, hiddenChange} {
		require.False(t, c.mayHaveDropped(n, message), "each fits beside the other")
	}

	c.noteChange(charterChange{provider: "a"})
	require.True(t, c.mayHaveDropped(n, updateOfA))
	require.True(t, c.mayHaveDropped(n, hiddenChange))
	require.False(t, c.mayHaveDropped(n, droppedChange+"an update of the key or nodes of ab: stale"))
	require.False(t, c.mayHaveDropped(n, anAmendment))

	c.noteChange(charterChange{provider: "b"})
	require.True(t, c.mayHaveDropped(n, anAmendment))
	require.False(t, c.mayHaveDropped(n, "the charter has lost this book's founding"))
}

func TestChangesThatEveryNodeHasSeenCertifiedExcuseNothing(t *testing.T) {
	n := nodeThatSaid(t, "fetched a snapshot", time.Hour)
	c := &cluster{liar: "e", endLie: func() {}, pool: &pool.Pool{Nodes: []*pool.Node{{Dir: t.TempDir()}}}}
	c.noteChange(charterChange{provider: "a"})
	c.noteChange(charterChange{provider: "a"})
	require.True(t, c.mayHaveDropped(n, updateOfA))
	c.closeChanges(t.Context())
	require.False(t, c.mayHaveDropped(n, updateOfA))
	require.False(t, c.mayHaveDropped(n, hiddenChange))
}

func TestOnlyASnapshotAtThatNodeExcusesAHiddenChange(t *testing.T) {
	for _, endLie := range []func(){nil, func() {}} {
		c := &cluster{liar: "e", endLie: endLie}
		c.noteChange(charterChange{provider: "a"})
		c.noteChange(charterChange{provider: "a"})
		require.False(t, c.mayHaveDropped(nodeThatSaid(t, "fetched a snapshot", -time.Hour), hiddenChange))
		require.True(t, c.mayHaveDropped(nodeThatSaid(t, "fetched a snapshot", time.Hour), hiddenChange))
		require.True(t, c.mayHaveDropped(nodeThatSaid(t, "stopped taking part", time.Hour), hiddenChange))
	}
}

func nodeThatSaid(t *testing.T, message string, fromNow time.Duration) *pool.Node {
	n := &pool.Node{Dir: t.TempDir()}
	line := fmt.Appendf(nil, `{"time":%q,"msg":%q,"log":"index"}`, time.Now().Add(fromNow).Format(time.RFC3339), message)
	require.NoError(t, os.WriteFile(filepath.Join(n.Dir, pool.LogFile), line, 0o600))
	return n
}
