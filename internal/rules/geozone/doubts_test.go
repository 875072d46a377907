package geozone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
)

func TestAnOutlineWithNoAreaIsClosedWithAMargin(t *testing.T) {
	for name, ring := range map[string]string{
		"east to west":   `[8, 47], [8.0002, 47], [8.0002, 47], [8, 47], [8, 47]`,
		"north to south": `[8, 47], [8, 47.0001], [8, 47.0002], [8, 47]`,
		"one point":      `[8, 47], [8, 47], [8, 47], [8, 47]`,
		"a long line":    `[7.9, 47], [8.1, 47], [8, 47], [7.9, 47]`,
	} {
		zone := read(t, valley, feature(`"type": "Polygon", "coordinates": [[`+ring+`]]`, low, ""))
		require.True(t, zone.Plan.Contains(geo.LngLat{Lng: 7.99995, Lat: 46.99995}, 50, today.UnixMicro()), name)
		require.True(t, zone.Plan.Contains(geo.LngLat{Lng: 8.00005, Lat: 47.00005}, 50, today.UnixMicro()), name)
		require.False(t, zone.Plan.Contains(geo.LngLat{Lng: 8, Lat: 46.9998}, 50, today.UnixMicro()), name)
		require.Equal(t, []string{"An outline has no area, so 0.0001 degrees round it are closed."}, zone.Notes, name)
	}
}

func TestDatesAmongAZonesPropertiesAreReadOrNoted(t *testing.T) {
	const march = `, "startDateTime": "2027-03-10T00:00:00Z", "endDateTime": "2027-03-20T00:00:00+01:00"`
	closedOn := func(zone Zone, date string) bool {
		return zone.Plan.Contains(inside, 50, at(date+"T12:00:00Z").UnixMicro())
	}

	zone := read(t, valley, feature(square, low, march+`, "permanent": "NO"`))
	require.Equal(t, []bool{false, true, false}, []bool{closedOn(zone, "2027-03-09"), closedOn(zone, "2027-03-15"), closedOn(zone, "2027-03-21")})
	require.Empty(t, zone.Notes)

	for _, doubtful := range []string{march, march + `, "permanent": "YES"`, `, "permanent": "NO", "endDateTime": "20.3.2027"`} {
		zone := read(t, valley, feature(square, low, doubtful))
		require.True(t, closedOn(zone, "2027-03-09") && closedOn(zone, "2027-03-21"), doubtful)
		require.NotEmpty(t, zone.Notes, doubtful)
	}
}
