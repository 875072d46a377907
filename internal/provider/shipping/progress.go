package shipping

// This file tells the log and the metrics how shipping goes.

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// step is a part of shipping that can fail by itself.
type step string

const (
	reading        step = "read"
	sendingChanges step = "changes"
	sendingWhole   step = "whole"
	pruning        step = "prune"
)

var (
	ageDesc = prometheus.NewDesc("airpact_backup_age_seconds",
		"How much a restore from this node's shipped backup would lose. It is infinite from the node's start until it has shipped the whole book.", nil, nil)
	failingDesc = prometheus.NewDesc("airpact_backup_failing", "Whether the last try at a step of shipping failed. The log says why.", []string{"step"}, nil)
)

type progress struct {
	logger *slog.Logger

	mu      sync.Mutex
	failing map[step]bool
	// sent is the reach of the present run's last object. It is worth nothing until the run has a whole book.
	sent     time.Time
	hasWhole bool
	// safe is the last reach that could be restored.
	safe time.Time
}

func newProgress(logger *slog.Logger) *progress {
	return &progress{logger: logger, failing: map[step]bool{reading: false, sendingChanges: false, sendingWhole: false, pruning: false}}
}

// note logs when a step begins to fail, and when it works again.
func (p *progress) note(ctx context.Context, s step, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if ctx.Err() != nil || p.failing[s] == (err != nil) {
		return
	}
	if p.failing[s] = err != nil; err != nil {
		p.logger.Warn("cannot ship the backup", "step", s, "error", err)
	} else {
		p.logger.Info("shipping the backup again", "step", s)
	}
}

func (p *progress) beginRun() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hasWhole = false
}

func (p *progress) shipped(o shipment) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if o.began.After(p.sent) {
		p.sent = o.began
	}
	if p.hasWhole = p.hasWhole || o.whole; p.hasWhole {
		p.safe = p.sent
	}
}

// Describe implements prometheus.Collector.
func (*progress) Describe(descs chan<- *prometheus.Desc) {
	descs <- ageDesc
	descs <- failingDesc
}

// Collect implements prometheus.Collector.
func (p *progress) Collect(metrics chan<- prometheus.Metric) {
	p.mu.Lock()
	defer p.mu.Unlock()
	age := math.Inf(1)
	if !p.safe.IsZero() {
		age = time.Since(p.safe).Seconds()
	}
	metrics <- prometheus.MustNewConstMetric(ageDesc, prometheus.GaugeValue, age)
	for s, failing := range p.failing {
		value := 0.0
		if failing {
			value = 1
		}
		metrics <- prometheus.MustNewConstMetric(failingDesc, prometheus.GaugeValue, value, string(s))
	}
}
