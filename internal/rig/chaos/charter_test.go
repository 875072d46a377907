package chaos

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAChangeThatWasTriedDuringALieExcusesACharterAlarm(t *testing.T) {
	const (
		dropped = "an undone change of the charter no longer fits, and must be made again: "
		hidden  = "a change of the charter may have been undone, and later ones hide whether it was"
		ofA     = dropped + "an update of the key or nodes of a: stale"
	)
	c := &cluster{liar: "e"}
	c.noteChange("a", false)
	require.False(t, c.mayHaveDropped(ofA))
	require.False(t, c.mayHaveDropped(hidden))

	c.endLie = func() {}
	c.noteChange("a", false)
	require.True(t, c.mayHaveDropped(ofA))
	require.True(t, c.mayHaveDropped(hidden))
	require.False(t, c.mayHaveDropped(dropped+"an update of the key or nodes of ab: stale"))
	require.False(t, c.mayHaveDropped(dropped+"amendment 3: stale"))

	c.noteChange("b", true)
	require.True(t, c.mayHaveDropped(dropped+"amendment 3: stale"))
	require.False(t, c.mayHaveDropped("the charter has lost this book's founding"))
}
