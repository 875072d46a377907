package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
)

// shuttleGetsTheEarliestDelay files a plan that visits a region 24 times. The region is closed during one visit, and briefly between others.
func shuttleGetsTheEarliestDelay(t *testing.T, closedVisit int64, harmless int) bool {
	p := newPool(t)
	var shuttle []geo.Volume
	for k := range int64(24) {
		start := hour + 10*k*minute
		shuttle = append(shuttle, disc(1.5*stripM, 5000, 30, start, start+minute), pad(start+5*minute, start+6*minute))
	}
	closed := t0 + hour + 10*closedVisit*minute
	closures := []Closure{{Start: closed, End: closed + 2*minute, BelowPriority: 1}}
	for k := range int64(harmless) {
		start := t0 + hour + 7*minute + k*second/10
		closures = append(closures, Closure{Start: start, End: start + 1, BelowPriority: 1})
	}
	p.must(Done, "b", &Terms{Closures: closures})
	v := p.send("a", p.fresh(flight("shuttle", shuttle...).window(10*minute)))
	return v.Outcome == Created && v.Delay <= 2*minute+second
}

func TestAWindowGetsTheEarliestDelayPastSixteenStays(t *testing.T) {
	require.True(t, shuttleGetsTheEarliestDelay(t, 9, 0))
	require.True(t, shuttleGetsTheEarliestDelay(t, 19, 0))
}
