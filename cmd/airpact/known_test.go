package main

import (
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
)

func TestKnownIssueTheAdvisedRepeatOfAGroundStopIsNotSent(t *testing.T) {
	sent := 0
	put := func(more ...string) error {
		status := http.StatusGatewayTimeout
		return runAt(t, func(w http.ResponseWriter, _ *http.Request) {
			sent++
			w.WriteHeader(status)
			status = http.StatusUnauthorized
		}, "", io.Discard, append([]string{"ground-stops", "put", "squall", "--until", "+20m"}, more...)...)
	}
	advice := regexp.MustCompile(`--repeat[ =]\S+`).FindString(put().Error())
	require.NotEmpty(t, advice)
	time.Sleep(time.Second) // The command reads the time to the second.
	sent = 0
	err := put(strings.Fields(advice)...)
	known.Issue(t, sent > 0, "the repeat gets: %v", err)
}
