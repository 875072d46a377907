package index

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATokenThatBeginsLikeAForebearDoesNotPassForIt(t *testing.T) {
	aroundGate7(t, func(t *testing.T, p pool, gated bool) {
		first := p.file("a", flight("f", pad(0, hour)))
		next := p.must(Done, "a", &Activate{ID: first.ID}).Entry
		follows, _ := next.Succeeds(first)
		require.True(t, follows)

		undone := *first
		undone.Token[forebearBytes]++
		follows, _ = next.Succeeds(&undone)
		require.Equal(t, gated, !follows)
	})
}
