package index_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/index"
)

// The log has two imports, of which the second is cut short and leaves two stand-ins. Before that, an
// admission and a lift by hand reach stand-ins, and the first import's turn and a stale copy are refused.
func TestAStandInOf280435fStaysUntilASwitchLiftsIt(t *testing.T) {
	r := readRecordings(t, "280435f-imports.logs.gz")[0]
	whole, _, err := r.Replay()
	require.NoError(t, err)

	x := whole.Index()
	id := func(name string) index.ID { return index.BrandOf("a").On(index.ImportedID("fire", name)) }
	standIns := []index.ID{id("copy land/a"), id("copy land/b")}
	for _, zone := range []string{"land/a", "land/b"} {
		byHand := &index.Close{ID: id(zone), Basis: x.Seq(), State: index.Cancelled, Source: index.FromRaw, Authority: "fire"}
		require.Equal(t, "done", outcomeOf(whole, "a", index.Encode(byHand)))
	}
	for _, standIn := range standIns {
		require.Equal(t, "land", x.Get(standIn).Set())
	}
	next := &index.Switch{Authority: "fire", Set: "land", Lifts: standIns, Follows: x.SetEdition("fire", "land").Until, Basis: x.Seq()}
	require.Equal(t, "done", outcomeOf(whole, "a", index.Encode(next)))
	require.Zero(t, x.Usage("a").Entries)
	requireRestores(t, r, whole)
}
