package vitals

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/airpact/airpact/internal/provider/news"
	"github.com/airpact/airpact/internal/rules/index"
)

var (
	hazards         = describe("hazards", "Hazards in the index, whoever published them.")
	offNominal      = describe("flights_off_nominal", "The provider's own flights that are off nominal, by their state.", "state")
	handoffsOverdue = describe("handoffs_overdue", "The provider's own flights whose next custodian should have taken over, and has not.")
)

type troubles struct {
	index *index.Index
	news  *news.Room
}

// Troubles returns a collector of what needs attention in the sky.
func Troubles(x *index.Index, room *news.Room) prometheus.Collector {
	return &troubles{index: x, news: room}
}

func (*troubles) Describe(descs chan<- *prometheus.Desc) {
	descs <- hazards
	descs <- offNominal
	descs <- handoffsOverdue
}

func (t *troubles) Collect(metrics chan<- prometheus.Metric) {
	own, out := t.news.Troubles(), gauges(metrics)
	out.set(hazards, float64(t.index.OpenHazards()))
	out.set(offNominal, float64(own.Nonconforming), index.Nonconforming.String())
	out.set(offNominal, float64(own.Contingent), index.Contingent.String())
	out.set(handoffsOverdue, float64(own.HandoffsOverdue))
}
