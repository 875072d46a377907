package attempts

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/admission"
	"github.com/airpact/airpact/internal/geo"
	"github.com/airpact/airpact/internal/index"
	"github.com/airpact/airpact/internal/replica"
)

// The index learns the time from readings in the log. After the log has stalled, or
// the pool has been off, its present is stale until new readings are ordered, and a
// drone whose plan ended meanwhile has no hazard yet. So while the present is behind,
// a node judges no report, and clears nothing if any drone's alarm may be due.
//
// The node's own clock may be wrong, so it tells that by its stopwatch: it notes where
// the present stood while that kept pace, and counts on from there. Until the present
// has kept pace for a second, the node's clock is all that it has.

const (
	// staleAfter is how far the present may be behind. It is within index.OverdueLead,
	// and well over the time between two readings.
	staleAfter = 7 * index.OverdueLead / 10
	// paceSamples, paceInterval apart, span the second over which the pace is judged.
	paceSamples, paceInterval = 5, 250 * time.Millisecond
	// stuckSamples is how often the log may move while the present does not keep pace.
	// After that the present is not stale but stuck, and waiting would not help.
	stuckSamples = 12
	// presentPause is how often a waiting request looks again.
	presentPause = 10 * time.Millisecond
)

// pace follows the index's present with a stopwatch.
type pace struct {
	// origin is what the present would have read at the stopwatch's start, or zero if that is not known yet.
	origin atomic.Int64
	stuck  atomic.Int64

	// samples belongs to the goroutine that takes them.
	samples []paceSample
}

type paceSample struct {
	elapsed, present int64
	seq              uint64
}

// stopwatch reads the monotonic clock, which setting the time does not move.
func stopwatch() int64 { return time.Since(stopwatchStart).Microseconds() }

var stopwatchStart = time.Now()

// follow samples the present until ctx ends.
func (c *pace) follow(ctx context.Context, x *index.Index) {
	for ; ctx.Err() == nil; Pause(ctx, paceInterval) {
		c.sample(x)
	}
}

func (c *pace) sample(x *index.Index) {
	c.samples = append(c.samples[max(0, len(c.samples)+1-paceSamples):], paceSample{stopwatch(), x.Present(), x.Seq()})
	if len(c.samples) < paceSamples {
		return
	}
	first, last := c.samples[0], c.samples[paceSamples-1]
	passed, gained := last.elapsed-first.elapsed, last.present-first.present
	switch {
	case 2*gained >= passed && 2*gained <= 3*passed && last.present > c.samples[paceSamples-3].present && passed < (2*time.Second).Microseconds():
		origin := first.present - first.elapsed
		for _, s := range c.samples {
			origin = max(origin, s.present-s.elapsed)
		}
		c.origin.Store(origin)
		c.stuck.Store(0)
	case last.seq > c.samples[paceSamples-2].seq:
		c.stuck.Add(1)
	}
}

// AwaitPresent returns once the index knows that it is as late as it was at the call.
// That is at once, unless the log has just stalled. It fails if the pool has no majority.
func (p *Proposer) AwaitPresent(ctx context.Context) error {
	for called := stopwatch(); p.staleUntil(called) != 0; Pause(ctx, presentPause) {
		if p.Ready() != nil || ctx.Err() != nil {
			return replica.ErrNoMajority
		}
	}
	return nil
}

// awaitAlarms is AwaitPresent for a clearance, which need not wait unless some drone's alarm may be due.
func (p *Proposer) awaitAlarms(ctx context.Context) error {
	latest := p.staleUntil(stopwatch())
	if latest == 0 {
		return nil
	}
	admission.Of(ctx).StepAside()
	if p.Log.Barrier(ctx) != nil { // This copy may not have heard of every drone.
		return replica.ErrNoMajority
	}
	if p.Index.NextAlarm() > latest {
		return nil
	}
	return p.AwaitPresent(ctx)
}

// staleUntil returns the latest that the time may be at a reading of the stopwatch, or zero if the present is not behind.
func (p *Proposer) staleUntil(elapsed int64) int64 {
	present, origin := p.Index.Present(), p.pace.origin.Load()
	now := origin + elapsed
	if origin == 0 {
		now = p.Now().UnixMicro()
	}
	switch {
	case p.pace.stuck.Load() >= stuckSamples:
		return 0
	case now > present+staleAfter:
		return now + index.OverdueLead
	case origin == 0 && now < present-staleAfter:
		return geo.Forever - 1 // The node's clock is slow, so it says nothing.
	}
	return 0
}
