package bucket

// This file times and repeats each request to S3 by itself.
//
// One limit for a whole object cannot be right. A small object whose request a firewall has dropped must be sent again
// within seconds, while a store may take minutes to join a large one's parts. And one 503 must not cost the parts that have landed.

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// A first try may be silent for leastSilence. That doubles after each try that was, up to mostSilence.
	leastSilence, mostSilence = 3 * time.Second, 30 * time.Second
	// A request is repeated for repeatFor after its first failure. But a failure to connect to a store that has never answered is
	// repeated only for repeatBrieflyFor, since its address is probably wrong.
	repeatFor, repeatBrieflyFor = time.Minute, 5 * time.Second
	// The pause between tries doubles from leastPause to mostPause.
	leastPause, mostPause = 100 * time.Millisecond, time.Second
	// leastBytesPerSecond is 3 Mbit/s, the slowest link that is supported.
	leastBytesPerSecond = 375_000
)

// sendingTime is how long a request may seem still, while what it has sent waits in buffers on the way.
func sendingTime(sizeBytes int) time.Duration {
	return time.Duration(sizeBytes) * time.Second / leastBytesPerSecond
}

// patience is what has been learned of one store.
type patience struct {
	hasAnswered atomic.Bool
	// latency is the shorter of the last two small objects', so that a store which is always slow is not asked everything twice.
	latency, lastLatency atomic.Int64
}

func (p *patience) noteLatency(d time.Duration) {
	p.latency.Store(min(int64(d), p.lastLatency.Swap(int64(d))))
}

// repeat makes one request until it succeeds, is refused for good, or has failed for too long. It may be silent for work longer than others.
func (p *patience) repeat(ctx context.Context, work time.Duration, request func(context.Context) error) error {
	callers := watchdogOf(ctx)
	callers.rest()
	defer callers.feed()
	silence := max(leastSilence, 2*time.Duration(p.latency.Load()))
	var firstFailure time.Time
	for pause := leastPause; ; pause = min(2*pause, mostPause) {
		silence = min(silence, mostSilence)
		trying, _, stop := Watch(ctx, silence+work)
		err := request(trying)
		stalled := context.Cause(trying)
		stop()
		if err == nil {
			p.hasAnswered.Store(true)
			return nil
		}
		limit := repeatFor
		if stalled != nil {
			err, silence = stalled, 2*silence
		} else if !p.hasAnswered.Load() && minio.ToErrorResponse(err).StatusCode == 0 {
			limit = repeatBrieflyFor
		}
		firstFailure = cmp.Or(firstFailure, time.Now())
		if isFinal(err) || time.Since(firstFailure) > limit {
			return err
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return err
		}
	}
}

// isFinal reports whether the store has understood a request, and would refuse it again.
func isFinal(err error) bool {
	refusal := minio.ToErrorResponse(err)
	switch status := refusal.StatusCode; {
	case status == http.StatusRequestTimeout, status == http.StatusTooManyRequests:
		return false
	case slices.Contains([]string{"RequestTimeout", "IncompleteBody", "BadDigest"}, refusal.Code): // The link spoiled it.
		return false
	case refusal.Code == minio.AccessDenied: // A refusal to delete one of several objects has no status.
		return true
	default:
		return status >= http.StatusMultipleChoices && status < http.StatusInternalServerError || status == http.StatusNotImplemented
	}
}
