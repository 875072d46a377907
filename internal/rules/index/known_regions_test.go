package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
	"github.com/airpact/airpact/internal/rules/geo"
)

func TestKnownIssueAVolumeOnAProvidersOwnSeamIsRefusedByARivalsTerms(t *testing.T) {
	p := withPolygons(t, map[int][]geo.Volume{
		1: {rectangle(farCity, 0, 20_000, 20_000, 0, 1)},
		2: {rectangle(farCity+2000, 2000, 8000, 8000, 0, 1), rectangle(farCity+10_000, 2000, 8000, 8000, 0, 1)},
	})
	p.must(Done, "b", &Terms{Closures: []Closure{{Start: geo.Always, End: geo.Forever, BelowPriority: 1}}})
	p.file("c", flight("beside", disc(farCity+9000, 5000, 30, 0, hour)))
	v := p.Check("c", flight("across", disc(farCity+10_000, 5000, 30, 0, hour)))
	known.Issue(t, v.Outcome == Done, "a flight inside its own provider's region is closed by %v", v.ClosedRegions)
}

func TestKnownIssueAWindowMissesTheEarliestDelayPastSixteenStays(t *testing.T) {
	getsEarliest := func(closedVisit int64) bool {
		p := newPool(t)
		var shuttle []geo.Volume
		for k := range int64(24) {
			start := hour + 10*k*minute
			shuttle = append(shuttle, disc(1.5*stripM, 5000, 30, start, start+minute), pad(start+5*minute, start+6*minute))
		}
		closed := t0 + hour + 10*closedVisit*minute
		p.must(Done, "b", &Terms{Closures: []Closure{{Start: closed, End: closed + 2*minute, BelowPriority: 1}}})
		v := p.send("a", p.fresh(flight("shuttle", shuttle...).window(10*minute)))
		return v.Outcome == Created && v.Delay <= 2*minute+second
	}
	require.True(t, getsEarliest(9))
	known.Issue(t, getsEarliest(19), "a plan that is clear two minutes later is not given that delay")
}
