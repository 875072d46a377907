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
	checking       step = "check"
	pruning        step = "prune"
)

var (
	ageDesc = prometheus.NewDesc("airpact_backup_age_seconds",
		"How much a restore from this node's shipped backup would lose. It is infinite from the node's start until the store lists a backup that ends in its changes.", nil, nil)
	failingDesc = prometheus.NewDesc("airpact_backup_failing", "Whether the last try at a step of shipping failed. The log says why.", []string{"step"}, nil)
)

// sent is what the store has taken of the present run.
type sent struct {
	// last is the object with the highest number, and whole is the last whole book, if there is one.
	last, whole object
	// reach is that of last, by this process's stopwatch.
	reach time.Time
}

type progress struct {
	logger *slog.Logger

	mu      sync.Mutex
	failing map[step]bool
	sent    sent
	// restorable says that the store was last seen to have all that the present run rests on (check.go).
	restorable bool
	// safe is the last reach that could be restored.
	safe time.Time
}

func newProgress(logger *slog.Logger) *progress {
	return &progress{logger: logger, failing: map[step]bool{reading: false, sendingChanges: false, sendingWhole: false, checking: false, pruning: false}}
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
	p.sent, p.restorable = sent{}, false
}

func (p *progress) shipped(o shipment) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if o.whole {
		p.sent.whole = o.object
	}
	if o.number >= p.sent.last.number {
		p.sent.last, p.sent.reach = o.object, o.began
	}
	if p.restorable {
		p.safe = p.sent.reach
	}
}

func (p *progress) sentSoFar() sent {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.sent
}

// confirm counts what the run has sent, and what it sends from now on.
func (p *progress) confirm() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.restorable, p.safe = true, p.sent.reach
}

// doubt counts nothing more until the next confirm.
func (p *progress) doubt() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.restorable = false
}

// fallBackTo is doubt for a store whose backup ends at reach, which is zero if it has none.
func (p *progress) fallBackTo(reach time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.restorable = false
	if reach.Before(p.safe) {
		p.safe = reach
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
