package main

import (
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheAdvisedRepeatOfAGroundStopIsSent(t *testing.T) {
	sent := 0
	put := func(more ...string) error {
		status := http.StatusGatewayTimeout
		return runAt(t, func(w http.ResponseWriter, _ *http.Request) {
			sent++
			w.WriteHeader(status)
			status = http.StatusUnauthorized
		}, "", io.Discard, append([]string{"ground-stops", "put", "squall", "--until", "+20m"}, more...)...)
	}
	advice := regexp.MustCompile(`--repeat .*`).FindString(put().Error())
	require.NotEmpty(t, advice)
	time.Sleep(time.Second) // The command reads the time to the second.
	sent = 0
	err := put(strings.Fields(advice)...)
	require.Positive(t, sent, "the repeat gets: %v", err)
}

func TestAGroundStopIsListedWithItsHeights(t *testing.T) {
	var out strings.Builder
	require.NoError(t, runAt(t, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"ground_stops": [{"id": "low", "end": "2030-01-01T00:00:00Z",
			"area": {"circle": {"center": [-97, 38.5], "radius_m": 600}, "floor_m": 0, "ceiling_m": 120}}]}`)
	}, "", &out, "ground-stops"))
	require.Contains(t, out.String(), "but ONLY from 0 m up to 120 m above the ellipsoid")
}
