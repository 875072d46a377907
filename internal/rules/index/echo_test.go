package index

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneProvidersClosesLeaveARivalsEchoes(t *testing.T) {
	p := newPool(t)
	withdrawn := flight("f", pad(0, hour))
	p.must(NotFound, "a", &Close{ID: withdrawn.ID, State: Cancelled})
	for i := range 33_000 {
		p.send("b", p.fresh(&Close{ID: idOf(i), State: Cancelled}))
	}
	require.Equal(t, UndoesWithdrawal, p.Undoes("a", withdrawn))
}

func TestAFloodOfClosesLeavesAProvidersOwnRecentEchoes(t *testing.T) {
	p := newPool(t)
	withdrawn := flight("f", pad(0, hour))
	p.must(NotFound, "a", &Close{ID: withdrawn.ID, State: Cancelled})
	for i := range 3 * leastEchoes {
		p.send("a", p.fresh(&Close{ID: idOf(i), State: Cancelled}))
	}
	require.Equal(t, UndoesWithdrawal, p.Undoes("a", withdrawn))
}
