package history

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// Stored is the size of the pages that a node keeps.
func Stored(h *History) int64 {
	labels, _ := h.list()
	return sizeOf(labels)
}

func TestWhatIsLeftOfAPageKeepsItsProofs(t *testing.T) {
	random, providers := rand.New(rand.NewPCG(1, 2)), []string{"a", "b", "c"}
	plan, err := geo.NewPlan([]geo.Volume{{RadiusM: 10, CeilingM: 100, Start: 1e15, End: 1e15 + 1e8}})
	require.NoError(t, err)
	for size := range 140 {
		var all []holding
		for i := range size / 2 {
			owner := providers[random.IntN(3)]
			all = append(all, holding{entry: &index.Entry{ID: index.ID{1}, Owner: owner, Custodian: owner, Cursor: uint64(i + 1), Plan: plan}, until: 1})
		}
		l := layout{ByProvider: size%2 == 0} // An earlier release's are in order of cursor.
		if l.ByProvider {
			slices.SortFunc(all, byProvider)
		}
		whole := treeOf(all)
		for _, n := range random.Perm(3) {
			p := &page{HistoryPage: client.HistoryPage{Root: whole.root()}, body: l.record()}
			for _, h := range all {
				if !slices.Contains(l.Dropped, h.entry.Owner) {
					p.body = appendHolding(p.body, h)
				}
			}
			o, err := openLast([]*page{p})
			require.NoError(t, err)
			for leaf, h := range all {
				require.Equal(t, slices.Contains(l.Dropped, h.entry.Owner), o.all[leaf].entry == nil)
				if o.all[leaf].entry != nil {
					require.Equal(t, whole.path(int64(leaf)), o.tree.path(int64(leaf)))
				}
			}
			l = o.without(providers[n])
		}
	}
}
