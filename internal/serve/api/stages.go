package api

// This file adds up where filings' time goes, apart for quick and for slow ones. A mean over all of
// them would say nothing of the slowest hundredth, which the pool is judged by.

import (
	"math"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/airpact/airpact/internal/base/admission"
)

const (
	// filingRoute is the route whose stages are added up.
	filingRoute = "PUT /v1/flights/{id}"
	// The bands of whole waits begin at 1 ms and end at 16 s.
	bandsPerDoubling = 4
	bands            = 14*bandsPerDoubling + 1
)

// stageNames are those of the log of slow requests, and stagesOf gives their times in this order.
var stageNames = [...]string{"admission", "book", "pool", "leader", "disk", "applying", "pool_behind", "other"}

type stageTimes [len(stageNames)]time.Duration

func stagesOf(ticket *admission.Ticket, took time.Duration) stageTimes {
	turn, book, pool, behind := ticket.Waited(admission.Turn), ticket.Waited(admission.Book), ticket.Waited(admission.Pool), ticket.Waited(admission.Behind)
	return stageTimes{
		turn, book, pool, ticket.Waited(admission.Leader), ticket.Waited(admission.Disk), ticket.Waited(admission.Applying),
		behind, max(0, took-turn-book-pool-behind),
	}
}

// filingStages is a prometheus.Collector. It leaves out the bands that no filing has fallen in.
type filingStages struct {
	mu    sync.Mutex
	bands [bands]stageBand
}

type stageBand struct {
	filings int
	stages  stageTimes
}

var (
	filingsDesc = prometheus.NewDesc("airpact_filings_total",
		"Filings and changes of plan, by the band of their whole wait.", []string{"up_to_ms"}, nil)
	stagesDesc = prometheus.NewDesc("airpact_filing_stage_seconds_total",
		"What those filings waited for. Leader, disk and applying divide pool.", []string{"up_to_ms", "stage"}, nil)
)

func (f *filingStages) add(took time.Duration, stages stageTimes) {
	band := &f.bands[min(bands-1, int(math.Ceil(bandsPerDoubling*math.Log2(max(1, milliseconds(took))))))]
	f.mu.Lock()
	defer f.mu.Unlock()
	band.filings++
	for i, wait := range stages {
		band.stages[i] += wait
	}
}

func (f *filingStages) Describe(out chan<- *prometheus.Desc) {
	out <- filingsDesc
	out <- stagesDesc
}

func (f *filingStages) Collect(out chan<- prometheus.Metric) {
	f.mu.Lock()
	all := f.bands
	f.mu.Unlock()
	for i, band := range all {
		if band.filings == 0 {
			continue
		}
		upTo := "+Inf"
		if i < bands-1 {
			upTo = strconv.FormatFloat(math.Exp2(float64(i)/bandsPerDoubling), 'f', 1, 64)
		}
		out <- prometheus.MustNewConstMetric(filingsDesc, prometheus.CounterValue, float64(band.filings), upTo)
		for stage, wait := range band.stages {
			out <- prometheus.MustNewConstMetric(stagesDesc, prometheus.CounterValue, wait.Seconds(), upTo, stageNames[stage])
		}
	}
}
