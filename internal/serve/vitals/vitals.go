// Package vitals gives Prometheus what an on-call engineer needs to know of a
// node beyond its requests. Everything is read when it is scraped, except the machine's load.
package vitals

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/index"
)

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("airpact_"+name, help, labels, nil)
}

var (
	buildInfo      = describe("build_info", "Always 1.", "version", "provider", "node")
	diskFree       = describe("disk_free_bytes", "Room left on the disk that holds the node's data.")
	diskSize       = describe("disk_size_bytes", "The size of that disk.")
	waiting        = describe("log_waiting", "Whether /v1/status says that the log waits for something.", "log")
	alarm          = describe("log_alarm", "1 for each alarm that /v1/status lists.", "log", "kind", "party")
	checkpointAge  = describe("log_checkpoint_age_seconds", "Time since this node last matched a majority's checkpoint.", "log")
	stale          = describe("log_stale_seconds", "Time since this node last proved that it holds all that was acknowledged.", "log")
	uncertified    = describe("log_uncertified_entries", "Committed entries that only a bare majority holds.", "log")
	seatHeard      = describe("log_seat_heard", "Whether this node hears a seat directly. Only voters hear all.", "log", "party")
	seatAgrees     = describe("log_seat_agrees", "Whether a seat has just signed the state that this node has or, while none is signed, is heard and votes.", "log", "party")
	seatRoundTrip  = describe("log_seat_round_trip_seconds", "The recent mean round trip to a seat that this node hears directly.", "log", "party")
	seatSync       = describe("log_seat_sync_seconds", "How long such a seat says that its last sync took.", "log", "party")
	seatSlow       = describe("log_seat_slow", "Whether a seat's disk or link is slow.", "log", "party")
	charterVersion = describe("charter_version", "The version of the charter in force.")
	clockAhead     = describe("clock_ahead_seconds", "The node's clock minus the pool's present, which trails by about a quarter of a second.")
	clockSynced    = describe("clock_synced", "Whether the kernel has a time daemon's word that the clock is within 2 s.")
	timeGap        = describe("pool_time_gap_seconds", "A majority's clocks minus pool time: above zero while a jump is disputed, below while pool time stands still.")
	volumes        = describe("live_volumes", "Volumes in the index, by their owner.", "owner")
	quotaUsed      = describe("quota_used_ratio", "The share of a quota that the node's provider uses.", "quota")
)

// Collector is a prometheus.Collector of one node.
type Collector struct {
	Version, Provider, Node string
	// Dir is a folder on the disk that holds the node's data.
	Dir string
	// Logs gives each log's status, by its name.
	Logs map[string]func() replica.Status
	// Index and Now are nil while the node has no index.
	Index *index.Index
	Now   func() time.Time
	// Synced says that a time daemon vouches for the clock. It may be nil.
	Synced func() bool
}

// Describe names nothing, since which series exist depends on the node's state.
func (Collector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c Collector) Collect(metrics chan<- prometheus.Metric) {
	out := gauges(metrics)
	out.set(buildInfo, 1, c.Version, c.Provider, c.Node)
	var disk unix.Statfs_t
	if unix.Statfs(c.Dir, &disk) == nil {
		out.set(diskFree, float64(disk.Bavail)*float64(disk.Bsize))
		out.set(diskSize, float64(disk.Blocks)*float64(disk.Bsize))
	}
	if c.Synced != nil {
		out.flag(clockSynced, c.Synced())
	}
	for name, status := range c.Logs {
		out.log(name, status())
	}
	if c.Index != nil {
		c.collectIndex(out)
	}
}

func (c Collector) collectIndex(out gauges) {
	pact := c.Index.Charter()
	out.set(charterVersion, float64(pact.Version))
	out.set(timeGap, c.Index.TimeGap().Seconds())
	if present := c.Index.Present(); present != 0 {
		out.set(clockAhead, c.Now().Sub(time.UnixMicro(present)).Seconds())
	}
	for i := range pact.Providers {
		p := &pact.Providers[i]
		used, quotas := c.Index.Usage(p.ID), pact.QuotasOf(p)
		out.set(volumes, float64(used.Volumes), p.ID)
		if p.ID == c.Provider {
			out.set(quotaUsed, float64(used.HeldM2Hours)/1e6/float64(quotas.HeldKm2Hours), "held_km2_hours")
			out.set(quotaUsed, float64(used.StoredBytes)/(1<<20)/float64(quotas.StoredMiB), "stored_mib")
			out.set(quotaUsed, float64(used.Hazards)/float64(quotas.Hazards), "hazards")
		}
	}
}

type gauges chan<- prometheus.Metric

func (out gauges) set(desc *prometheus.Desc, value float64, labels ...string) {
	out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, labels...)
}

func (out gauges) flag(desc *prometheus.Desc, value bool, labels ...string) {
	if value {
		out.set(desc, 1, labels...)
	} else {
		out.set(desc, 0, labels...)
	}
}

func (out gauges) log(name string, s replica.Status) {
	out.flag(waiting, s.Waiting != "", name)
	if len(s.Peers) > 0 { // A log that is not open knows nothing of that.
		out.set(stale, s.Stale.Seconds(), name)
		out.set(uncertified, float64(s.Commit-min(s.Certified, s.Commit)), name)
	}
	for _, a := range s.Alarms {
		out.set(alarm, 1, name, a.Kind, a.Party)
	}
	if s.Checkpoint.Index > 0 {
		out.set(checkpointAge, s.Checkpoint.Age.Seconds(), name)
	}
	for _, seat := range s.Peers {
		out.flag(seatHeard, seat.Heard, name, seat.Party)
		out.flag(seatAgrees, seat.Agrees, name, seat.Party)
		out.flag(seatSlow, slices.Contains(s.Slow, seat.Party), name, seat.Party)
		if seat.Heard {
			out.set(seatRoundTrip, seat.RoundTrip.Seconds(), name, seat.Party)
			out.set(seatSync, seat.Sync.Seconds(), name, seat.Party)
		}
	}
}
