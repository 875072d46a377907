package api

// This file tells one request's story: its id, and where its time went. The story is put together
// after the answer, and only if it will be logged or exported. It names the route and never the path,
// the operator or an error's message, since those can hold what is private to a flight.

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"

	"github.com/airpact/airpact/client"
)

const (
	// slowRequest is where the alert of slow clearances begins.
	slowRequest = 500 * time.Millisecond
	// Refusals are everyday answers, so they have an allowance of their own and cannot crowd failures out of the log.
	troublesPerSecond, refusalsPerSecond, storyBurst = 10, 2, 100
)

// storyKind is one kind of line in the log, and how many of them may still be written.
type storyKind struct {
	level     slog.Level
	message   string
	allowance *rate.Limiter
	skipped   atomic.Int64
}

type stories struct{ troubles, refusals *storyKind }

func newStories() stories {
	return stories{
		troubles: &storyKind{level: slog.LevelWarn, message: "a request was slow or failed", allowance: rate.NewLimiter(troublesPerSecond, storyBurst)},
		refusals: &storyKind{level: slog.LevelInfo, message: "a request was refused", allowance: rate.NewLimiter(refusalsPerSecond, storyBurst)},
	}
}

// NameAnswer gives an answer its request's id, and the mark by which a client tells it from a gateway's.
func NameAnswer(w http.ResponseWriter) {
	var random [8]byte
	var text [2 * len(random)]byte
	binary.BigEndian.PutUint64(random[:], rand.Uint64())
	hex.Encode(text[:], random[:])
	w.Header()[client.RequestIDHeader] = []string{string(text[:])}
	w.Header()[client.AnswerHeader] = answerMark
}

var answerMark = []string{"1"}

// logKind returns the kind of line to write about an answered call, or nil for none.
func (c *Call) logKind(took time.Duration) *storyKind {
	kind := c.server.stories.refusals
	switch {
	case c.status >= http.StatusInternalServerError, took >= slowRequest && !c.route.Lasting:
		kind = c.server.stories.troubles
	case c.status < http.StatusBadRequest, c.status == http.StatusTooEarly:
		return nil
	}
	if c.route.Probe {
		return nil
	} else if !kind.allowance.Allow() {
		kind.skipped.Add(1)
		return nil
	}
	return kind
}

// tell logs an answered call if it went badly, and exports it if there is a collector.
func (c *Call) tell(began time.Time, took time.Duration) {
	config, kind := &c.server.config, c.logKind(took)
	if kind == nil && (config.Tracer == nil || c.route.Probe) {
		return
	}
	// Only the ids are taken from the caller. Its tracestate is free text.
	ctx := propagation.TraceContext{}.Extract(context.Background(), propagation.MapCarrier{"traceparent": c.Request.Header.Get("Traceparent")})
	facts := c.facts(took)
	if config.Tracer != nil {
		ctx = c.export(ctx, began, took, facts)
	}
	if kind == nil {
		return
	}
	line := make([]any, 0, 2*len(facts))
	for _, fact := range facts {
		line = append(line, string(fact.Key), fact.Value.AsInterface())
	}
	if span := trace.SpanContextFromContext(ctx); span.IsValid() {
		line = append(line, "trace_id", span.TraceID().String())
	}
	log := config.IndexLog.Status()
	line = append(line, "route", c.Request.Pattern, "status", c.status, "not_logged", kind.skipped.Swap(0),
		"leader", log.Leader, "overdue", strings.Join(log.Overdue, ","), "slow", strings.Join(log.Slow, ","),
		"waiting", log.Waiting, "unapplied", log.Commit-min(log.Applied, log.Commit))
	if config.LastSync != nil {
		line = append(line, "last_sync_ms", milliseconds(config.LastSync()))
	}
	config.Logger.Log(ctx, kind.level, kind.message, line...)
}

func (c *Call) facts(took time.Duration) []attribute.KeyValue {
	facts := []attribute.KeyValue{
		attribute.String("request_id", c.Writer.Header().Get(client.RequestIDHeader)),
		attribute.String("code", c.code),
		attribute.Float64("total_ms", milliseconds(took)),
	}
	for stage, wait := range stagesOf(&c.ticket, took) {
		facts = append(facts, attribute.Float64(stageNames[stage]+"_ms", milliseconds(wait)))
	}
	return facts
}

// export records the call as one span, under the caller's if ctx has one.
func (c *Call) export(ctx context.Context, began time.Time, took time.Duration, facts []attribute.KeyValue) context.Context {
	ctx, span := c.server.config.Tracer.Start(ctx, c.Request.Pattern, trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(began))
	defer span.End(trace.WithTimestamp(began.Add(took)))
	span.SetAttributes(facts...)
	span.SetAttributes(attribute.Int("http.response.status_code", c.status))
	if c.status >= http.StatusInternalServerError {
		span.SetStatus(codes.Error, c.code)
	}
	return ctx
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
