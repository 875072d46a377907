package chaos

import (
	"testing"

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
	c := &cluster{liar: "e"}
	c.noteChange(charterChange{provider: "a"})
	require.False(t, c.mayHaveDropped(hiddenChange))
	c.noteChange(charterChange{provider: "a"})
	require.False(t, c.mayHaveDropped(updateOfA))

	c = &cluster{liar: "e", endLie: func() {}}
	c.noteChange(charterChange{provider: "a"})
	c.noteChange(charterChange{signers: []string{"b", "c", "d"}})
	for _, message := range []string{updateOfA, anAmendment, hiddenChange} {
		require.False(t, c.mayHaveDropped(message), "each fits beside the other")
	}

	c.noteChange(charterChange{provider: "a"})
	require.True(t, c.mayHaveDropped(updateOfA))
	require.True(t, c.mayHaveDropped(hiddenChange))
	require.False(t, c.mayHaveDropped(droppedChange+"an update of the key or nodes of ab: stale"))
	require.False(t, c.mayHaveDropped(anAmendment))

	c.noteChange(charterChange{provider: "b"})
	require.True(t, c.mayHaveDropped(anAmendment))
	require.False(t, c.mayHaveDropped("the charter has lost this book's founding"))
}

func TestChangesThatEveryNodeHasSeenCertifiedExcuseNothing(t *testing.T) {
	c := &cluster{liar: "e", endLie: func() {}, pool: &pool.Pool{Nodes: []*pool.Node{{Dir: t.TempDir()}}}}
	c.noteChange(charterChange{provider: "a"})
	c.noteChange(charterChange{provider: "a"})
	require.True(t, c.mayHaveDropped(updateOfA))
	c.closeChanges(t.Context())
	require.False(t, c.mayHaveDropped(updateOfA))
	require.False(t, c.mayHaveDropped(hiddenChange))
}
