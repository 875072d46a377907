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

func TestKnownIssueAWindowMissesTheEarliestDelayAmongHundredsOfClosures(t *testing.T) {
	require.True(t, shuttleGetsTheEarliestDelay(t, 9, MaxClosures-1))
	known.Issue(t, shuttleGetsTheEarliestDelay(t, 19, MaxClosures-1), "a plan that is clear two minutes later is not given that delay")
}
