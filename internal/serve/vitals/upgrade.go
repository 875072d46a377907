package vitals

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/airpact/airpact/client"
)

var (
	poolVersion = describe("pool_version", "The pool version in force.", "log")
	runsUpTo    = describe("node_runs_up_to", "The newest pool version that each node of the pool runs, or 0 if it has not been heard of.", "party", "peer", "release")
)

// Upgrade is a prometheus.Collector of the pool's programs.
type Upgrade func() *client.Upgrade

// Describe implements prometheus.Collector.
func (Upgrade) Describe(descs chan<- *prometheus.Desc) {
	descs <- poolVersion
	descs <- runsUpTo
}

// Collect implements prometheus.Collector.
func (read Upgrade) Collect(metrics chan<- prometheus.Metric) {
	u, out := read(), gauges(metrics)
	out.set(poolVersion, float64(u.PoolVersion), "index")
	out.set(poolVersion, float64(u.BookVersion), "book")
	for _, n := range u.Nodes {
		out.set(runsUpTo, float64(n.RunsUpTo), n.Provider, n.Node, n.Release)
	}
}
