package geozone

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/index"
)

func TestAZoneContinuesInALaterEditionOnlyIfItIsTheSame(t *testing.T) {
	zoneOf := func(text string, validFrom, now time.Time) Zone {
		file, err := Read([]byte(`{"metadata": {"validFrom": "`+validFrom.Format(time.RFC3339)+`"}, "features": [`+text+`]}`), valley, now)
		require.NoError(t, err)
		return file.Zones[0]
	}
	daily := scheduled(`{"day": ["ANY"], "startTime": "10:00Z", "endTime": "11:00Z"}`)
	for _, text := range []string{feature(square, low, ""), daily} {
		for validFrom, same := range map[time.Duration]bool{-week: true, week: true, 4 * week: false} {
			was := zoneOf(text, today.Add(validFrom), today)
			held := &index.Entry{Plan: was.Plan, Notice: &index.Notice{Reason: was.Reason, Schedule: was.Schedule}}
			continues := func(text string) bool {
				next := zoneOf(text, today.Add(3*week), today.Add(2*week))
				return next.Continues(held)
			}
			require.Equal(t, same, continues(text), "%s from %v", text, validFrom)
			require.False(t, continues(strings.ReplaceAll(text, "8.01", "8.02")))
			require.False(t, continues(strings.Replace(daily, "11:00Z", "12:00Z", 1)))
		}
	}
}
