package vitals

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Syncs measures how long the logs wait for the disk.
type Syncs struct {
	*prometheus.HistogramVec
	last *atomic.Int64
}

// NewSyncs returns a collector with buckets from 0.1 ms to 3.3 s.
func NewSyncs() Syncs {
	return Syncs{prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "airpact_disk_sync_seconds", Help: "How long each sync of a log's files took.",
		Buckets: prometheus.ExponentialBuckets(0.0001, 2, 16),
	}, []string{"log"}), new(atomic.Int64)}
}

// Of returns the function to which a log reports each sync.
func (s Syncs) Of(log string) func(time.Duration) {
	histogram := s.WithLabelValues(log)
	return func(took time.Duration) {
		histogram.Observe(took.Seconds())
		s.last.Store(int64(took))
	}
}

// Last returns how long the latest sync of either log took.
func (s Syncs) Last() time.Duration { return time.Duration(s.last.Load()) }
