package provider_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/index"
)

func TestARemovalCanBeRepeatedAtANodeWhoseBookLags(t *testing.T) {
	inPool(t, options{Nodes: 2}, func(w world) {
		first, lagging, id := w.Node("alpha-1"), w.Node("alpha-2"), index.ID{1}
		_, _, err := first.Commit(w.ctx(), admin, id, w.request(0.01))
		require.NoError(w, err)
		w.wait(time.Second)
		lagging.BookLog.Lag(true)
		for _, n := range []*node{first, lagging} {
			removed, err := n.Remove(w.ctx(), admin, id, "")
			require.NoError(w, err)
			require.Equal(w, index.Cancelled, removed.State)
		}
	})
}
