package geo

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlansKeepTheirVolumesWhileOthersAreMadeAndCollected(t *testing.T) {
	var sent [][]Volume
	var plans []*Plan
	for _, sample := range packedSamples(t) {
		for n := 1; n <= sample.Len(); n++ {
			volumes := sample.Volumes()[:n]
			sent, plans = append(sent, volumes), append(plans, mustPlan(t, volumes...).Shift(1).Shift(-1))
			runtime.GC()
		}
	}
	require.True(t, plans[0].isPlain())
	require.True(t, slices.ContainsFunc(plans, func(p *Plan) bool { return len(p.stacks) > 0 }))
	for k, p := range plans {
		require.Equal(t, sent[k], p.Volumes())
		require.True(t, OutlinesOverlap(p, 0, mustPlan(t, sent[k][0]), 0))
	}
	require.Zero(t, noExtras)
	require.Zero(t, testing.AllocsPerRun(10, func() { OutlinesOverlap(plans[0], 0, plans[1], 1) }))
}
