package index

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheLatestForgottenFlightsOutlastASnapshot(t *testing.T) {
	p, other := newPool(t), emptyPool(t)
	for n := range maxSpent {
		p.state.Load().accounts["a"].spent.add(Spent{Closed: int64(n)})
	}
	closed := p.must(Done, "a", &Close{ID: p.file("a", flight("f", pad(0, hour))).ID, State: Cancelled}).Entry
	p.must(Done, "a", &Forget{Through: closed.Cursor})
	require.NoError(t, other.Restore(bytes.NewReader(p.snapshot()), p.Hash()))

	kept := other.Spent("a")
	require.Len(t, kept, maxSpent)
	require.Equal(t, []Spent{{Closed: 1}, {ID: closed.ID, Closed: closed.StateSince, Cancelled: true}}, []Spent{kept[0], kept[maxSpent-1]})
	require.Empty(t, other.Spent("b"))
}
