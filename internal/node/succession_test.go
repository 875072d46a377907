package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/base/known"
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
				n.hear("rival", nil)
			}
			now = started.Add(max(c.until, 0))
			n.Leapt(started.Add(c.from).UnixMicro(), started.Add(c.until).UnixMicro())
			now = started.Add(max(c.until, c.notice))
			n.hear("rival", nil)
			require.Equal(t, c.stops && dismissed == nil, n.over.Load(), name)
			n.hear("another", nil)
			require.True(t, n.over.Load(), name)
		}
	}
}

func TestOnlyAPoolThatRunsOnOutlivesANotice(t *testing.T) {
	started := time.Unix(1e9, 0)
	for name, c := range map[string]struct {
		reached time.Duration // the date that a majority has heard, from the notice
		again   string        // the notice after a restart
		stops   bool
	}{
		"the pool ran on":                 {10 * time.Second, "notice", false},
		"the node only replayed its log":  {-time.Minute, "notice", true},
		"the provider left a second time": {10 * time.Second, "by a new key", true},
	} {
		now := started
		clock := func() time.Time { return now }
		first := &succession{now: clock, started: now, reached: make(chan struct{})}
		first.hear("rival", []byte("notice"))
		now = now.Add(10 * time.Second)
		first.Heard(started.Add(c.reached).UnixMicro(), 0)

		now = now.Add(time.Hour)
		second := &succession{now: clock, started: now, reached: make(chan struct{}), outlived: first.outlivedNotices()}
		second.hear("rival", []byte(c.again))
		second.Leapt(started.UnixMicro(), now.UnixMicro())
		require.Equal(t, c.stops, second.over.Load(), name)
		second.hear("another", nil)
		require.True(t, second.over.Load(), name)
	}
}

// A true successor sends the same notice, and then the pool must not run.
func TestKnownIssueAFalseNoticeAsThePoolReturnsStopsEveryRival(t *testing.T) {
	now := time.Unix(1e9, 0)
	s := &succession{now: func() time.Time { return now }, started: now, reached: make(chan struct{})}
	s.Leapt(now.Add(-time.Hour).UnixMicro(), now.UnixMicro())
	s.hear("liar", nil)
	known.Issue(t, !s.over.Load(), "one provider's word has stopped the node")
}
