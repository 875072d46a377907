package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	_ "github.com/airpact/airpact/internal/base/effort" // It fixes rapid's seed.
	"github.com/airpact/airpact/internal/replica"
)

func TestBookRosterFillsThreePartiesAndMovesFewNodes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		old := new(replica.Roster)
		for version := range uint64(6) {
			names := rapid.SliceOfNDistinct(rapid.StringMatching("[a-h]"), 1, 7, rapid.ID).Draw(t, "names")
			next := bookRoster(old, version, names)
			require.Len(t, next.Parties, min(bookSeats, len(names)))
			var listed []string
			for _, party := range next.Parties {
				for _, n := range party.Nodes {
					listed = append(listed, n.Name)
					if was, _ := old.Find(n.Name); was != nil && was.ID != party.ID {
						require.Len(t, party.Nodes, 1, "%s moved to a party that had a node", n.Name)
					}
				}
			}
			require.Equal(t, slices.Sorted(slices.Values(names)), slices.Sorted(slices.Values(listed)))
			old = next
		}
	})
}
