package api

import (
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/airpact/airpact/internal/base/admission"
	"github.com/airpact/airpact/internal/replica"
)

// metrics are labelled by route pattern, never by path, since a path holds an operator's flight id.
type metrics struct {
	answers *prometheus.CounterVec
	waits   *prometheus.HistogramVec
	events  prometheus.Counter
	filings *filingStages
}

func (s *Server) newMetrics() metrics {
	s.config.Registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	add := promauto.With(s.config.Registry)
	gauge := func(name, help string, labels prometheus.Labels, value func() float64) {
		add.NewGaugeFunc(prometheus.GaugeOpts{Name: "airpact_" + name, Help: help, ConstLabels: labels}, value)
	}
	for class, name := range map[Class]string{Read: "read", Write: "write", Urgent: "urgent"} {
		gauge("http_in_progress", "Requests with a credential in progress.", prometheus.Labels{"lane": name},
			func() float64 { return float64(s.scheduler.InProgress(class)) })
	}
	for name, log := range map[string]Log{"index": s.config.IndexLog, "book": s.config.BookLog} {
		for _, g := range logGauges {
			gauge("log_"+g.name, g.help, prometheus.Labels{"log": name}, func() float64 { return g.value(log.Status()) })
		}
	}
	stats := s.config.Feed.Stats
	gauge("subscriptions", "The provider's subscriptions.", nil, func() float64 { return float64(stats().Subscriptions) })
	gauge("event_streams", "Open event streams.", nil, func() float64 { return float64(stats().Streams) })
	gauge("event_history_bytes", "Memory kept for streams that resume.", nil, func() float64 { return float64(stats().RingBytes) })
	add.NewCounterFunc(prometheus.CounterOpts{Name: "airpact_event_resyncs_total", Help: "Readers told to query again."},
		func() float64 { return float64(stats().Resyncs) })
	filings := &filingStages{}
	s.config.Registry.MustRegister(filings)
	return metrics{
		filings: filings,
		events:  add.NewCounter(prometheus.CounterOpts{Name: "airpact_events_total", Help: "Events sent."}),
		answers: add.NewCounterVec(prometheus.CounterOpts{
			Name: "airpact_http_answers_total", Help: "Answers, by route and status.",
		}, []string{"route", "status"}),
		waits: add.NewHistogramVec(prometheus.HistogramOpts{
			Name: "airpact_http_wait_seconds", Help: "Time from a request's headers to its answer.",
			Buckets: []float64{.001, .0025, .005, .01, .025, .05, .075, .1, .25, .5, .75, 1, 2.5, 5},
		}, []string{"route"}),
	}
}

var logGauges = []struct {
	name, help string
	value      func(replica.Status) float64
}{
	{"ready", "Whether the log serves requests here.", func(s replica.Status) float64 { return oneIf(s.Ready) }},
	{"voter", "Whether this node votes.", func(s replica.Status) float64 { return oneIf(s.Voter) }},
	{"leader", "Whether this node leads.", func(s replica.Status) float64 { return oneIf(s.IsLeader) }},
	{"term", "The present term, which rises with each election.", func(s replica.Status) float64 { return float64(s.Term) }},
	{"commit", "The last entry known to be committed.", func(s replica.Status) float64 { return float64(s.Commit) }},
	{"applied", "The last entry applied here.", func(s replica.Status) float64 { return float64(s.Applied) }},
	{"alarms", "Alarms that /v1/status lists.", func(s replica.Status) float64 { return float64(len(s.Alarms)) }},
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

// routeMetrics spares each request the look-up of its labels.
type routeMetrics struct {
	all     *metrics
	pattern string
	answers [600]atomic.Pointer[prometheus.Counter]
	waits   func() prometheus.Observer
}

func (m *metrics) route(pattern string) *routeMetrics {
	return &routeMetrics{all: m, pattern: pattern, waits: sync.OnceValue(func() prometheus.Observer { return m.waits.WithLabelValues(pattern) })}
}

func (m *routeMetrics) count(status int) {
	counter := m.answers[status].Load()
	if counter == nil {
		counter = new(m.all.answers.WithLabelValues(m.pattern, strconv.Itoa(status)))
		m.answers[status].Store(counter)
	}
	(*counter).Inc()
}

func (m *routeMetrics) observe(ticket *admission.Ticket, wait time.Duration) {
	m.waits().Observe(wait.Seconds())
	if m.pattern == filingRoute {
		m.all.filings.add(wait, stagesOf(ticket, wait))
	}
}
