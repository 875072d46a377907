package provider_test

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/charter"
	"github.com/airpact/airpact/internal/rules/index"
)

// Before format 4, a place in two regions belonged to the first, even for the second's own flights.
func TestCustodyFollowsTheLegsThatAnUpgradeChanges(t *testing.T) {
	inPool(t, options{Charter: func(c *charter.Charter) { c.Providers[1].Region = c.Providers[0].Region }}, func(w world) {
		old, err := index.New(w.Charter)
		require.NoError(w, err)
		apply := func(party string, c index.Command) {
			v := old.ApplyPrepared(party, old.PrepareFormat3(party, c))
			require.True(w, v.Outcome.OK(), v.Reason)
		}
		id, now := index.ID{1}, time.Now().UnixMicro()
		for _, party := range []string{"alpha", "bravo", "charlie", "alpha", "bravo", "charlie"} {
			apply(party, &index.Clock{Now: now})
		}
		apply("bravo", &index.Commit{ID: id, Source: index.FromRaw, Basis: old.Seq(), Plan: w.plan(0, time.Hour, inAlpha)})
		apply("bravo", &index.Activate{ID: id, Basis: old.Seq()})
		apply("alpha", &index.Handoff{ID: id, At: now})
		var snapshot bytes.Buffer
		write, release := old.Snapshot()
		require.NoError(w, write(&snapshot))
		release()

		synctest.Wait()
		for _, member := range w.Charter.Providers {
			require.NoError(w, w.Node(member.Nodes[0].Name).Index.Restore(bytes.NewReader(snapshot.Bytes()), old.Hash()))
		}
		w.wait(5 * time.Second)
		require.Equal(w, "bravo", w.Node("bravo-1").Index.Get(id).Custodian)
	})
}
