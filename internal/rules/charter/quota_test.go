package charter

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
)

func TestTheDefaultQuotaFollowsFromThePoolsArea(t *testing.T) {
	square := func(west, degrees float64) geo.Region {
		return geo.Region{Polygon: []geo.LngLat{{Lng: west}, {Lng: west + degrees}, {Lng: west + degrees, Lat: degrees}, {Lng: west, Lat: degrees}}}
	}
	const squareDegreeKm2 = 111.32 * 110.57
	require.InEpsilon(t, 2*squareDegreeKm2*defaultHeldHours, defaultQuotas([]geo.Region{square(0, 1), square(1, 1)}).HeldKm2Hours, 0.02)
	for _, small := range [][]geo.Region{nil, {square(0, 0.01)}} {
		require.EqualValues(t, leastHeldKm2Hours, defaultQuotas(small).HeldKm2Hours)
	}
}
