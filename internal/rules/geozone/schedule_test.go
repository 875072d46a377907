package geozone

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPermanentZoneNotesTheTimesThatItIgnores(t *testing.T) {
	const mornings = `[{"day": ["MON"], "startTime": "08:00Z", "endTime": "12:00Z"}]`
	for times, want := range map[string]string{
		`"schedule": ` + mornings:                 "its daily schedule is ignored",
		`"dailyPeriod": ` + mornings:              "its daily schedule is ignored",
		`"startDateTime": "2040-01-01T00:00:00Z"`: "its start is ignored",
		`"endDateTime": "2040-01-01T00:00:00Z"`:   "its end is ignored",
	} {
		zone := read(t, valley, feature(square, low, `, "limitedApplicability": [{"permanent": "YES", `+times+`}]`))
		require.Contains(t, strings.Join(zone.Notes, " "), want)
	}
}
