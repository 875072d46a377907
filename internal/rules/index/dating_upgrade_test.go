package index

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPeriodOfHistoryBeginsAtAnUpgradeHoweverShortItsStop(t *testing.T) {
	x, _ := replayRecording(t, "testdata/edition2.log.gz")
	c, stopped := &chronicle{x: x}, x.Now()
	x.Observe(c)
	for range 3 {
		for _, p := range x.Charter().Providers {
			x.Apply(p.ID, x.Prepare(p.ID, Encode(&Clock{Now: stopped + 2})))
		}
	}
	require.Len(t, c.turns, 1)
	require.Equal(t, c.turns[0].At, c.turns[0].Until)
	require.InDelta(t, stopped, c.turns[0].At, 2)
}
