package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneRivalsNoticeCountsOnlyAsThePoolReturns(t *testing.T) {
	const s, hour = time.Second, time.Hour
	started := time.Unix(1e9, 0)
	for name, c := range map[string]struct {
		// The outage and the notice are timed from the node's start.
		from, until, notice time.Duration
		stops               bool
	}{
		"a pool that was off":                   {-hour, s, 0, true},
		"a notice that is a little late":        {-hour, s, 30 * s, true},
		"a quick return":                        {-5 * s, s, 0, true},
		"a sibling that starts just afterwards": {-hour, -5 * s, 0, true},
		"a majority that was cut apart":         {hour, 2 * hour, hour, true},
		"a restart in a pool that runs":         {-s / 4, 0, 0, false},
		"a slow election":                       {hour, hour + 15*s, 0, false},
		"a notice long after a power cut":       {-hour, s, hour, false},
		"an old outage that is replayed":        {-2 * hour, -hour, 0, false},
	} {
		for _, dismissed := range [][]string{nil, {"rival"}} {
			now := started.Add(c.until)
			n := &succession{own: "own", dismissed: dismissed, now: func() time.Time { return now }, started: started, reached: make(chan struct{})}
			if c.notice < c.until {
				n.hear("rival")
			}
			now = started.Add(max(c.until, 0))
			n.Leapt(started.Add(c.from).UnixMicro(), started.Add(c.until).UnixMicro())
			now = started.Add(max(c.until, c.notice))
			n.hear("rival")
			require.Equal(t, c.stops && dismissed == nil, n.over.Load(), name)
			n.hear("another")
			require.True(t, n.over.Load(), name)
		}
	}
}
