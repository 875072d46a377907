package attempts

// This file notices when the index's idea of the present is stale.
//
// The index learns the time from readings in the log. After the log has stalled, or the pool
// has been off, it is behind until new readings are ordered, and a drone whose plan ended
// meanwhile has no hazard yet. So a node proposes no write until the index has caught up
// (AwaitPresent), and tells the index how late each clearance may be answered (AnswerBy).
//
// The node's own clock may be wrong, so it keeps an estimate with a stopwatch. That counts on
// from the clock at the start, or from the furthest ahead that the index has been seen. An
// estimate that is too late only makes the node wait. So it is set back only once the log has
// moved for three seconds and the index has stayed behind, which cannot happen in a stall.

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/replica"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

const (
	// staleAfter is how far the present may be behind. It is within index.OverdueLead,
	// and well over the time between two readings.
	staleAfter = 7 * index.OverdueLead / 10
	// paceInterval is the time between samples of the present, in microseconds.
	paceInterval = 250_000
	// drift is how much a stopwatch may gain in that time, in microseconds.
	drift = 100
	// patientSamples is how often the log may move and leave the present behind, before that is believed.
	patientSamples = 12
	// settledSamples is how often the present must gain, before a node with a slow clock believes it.
	settledSamples = 4
	// presentPause is how often a waiting request looks again.
	presentPause = 10 * time.Millisecond
)

// pace follows the index's present with a stopwatch.
type pace struct {
	// origin plus the stopwatch is what the present should be. It is zero before FollowPresent.
	origin atomic.Int64
	// gains counts the samples in which the present had moved, or was believed not to.
	gains atomic.Int64
}

// stopwatch reads the monotonic clock, which setting the time does not move.
func stopwatch() int64 { return time.Since(stopwatchStart).Microseconds() }

var stopwatchStart = time.Now()

// FollowPresent starts the estimate from the node's clock. It returns the task that keeps it up until ctx ends.
func (p *Proposer) FollowPresent(ctx context.Context) (task func()) {
	p.pace.origin.Store(p.Now().UnixMicro() - stopwatch())
	return func() { p.samplePresent(ctx) }
}

func (p *Proposer) samplePresent(ctx context.Context) {
	origin, lagging := p.pace.origin.Load(), 0
	for was, seq := p.Index.Present(), p.Index.Seq(); ctx.Err() == nil; Pause(ctx, paceInterval*time.Microsecond) {
		present, moved := p.Index.Present(), p.Index.Seq() != seq
		shown := present - stopwatch()
		origin = max(origin-drift, shown)
		switch gained := present - was; {
		case gained > 0 && origin-shown <= staleAfter:
			lagging = 0
		case moved && gained <= 2*paceInterval: // One that gains more is catching up.
			lagging++
		}
		believed := moved && lagging >= patientSamples
		if believed {
			origin = shown
		}
		if present > was || believed {
			p.pace.gains.Add(1)
		}
		p.pace.origin.Store(origin)
		was, seq = present, p.Index.Seq()
	}
}

// AwaitPresent returns once the index knows that it is as late as it was at the call.
// That is at once, unless the log has just stalled. It fails if the pool has no majority.
func (p *Proposer) AwaitPresent(ctx context.Context) error {
	for called := stopwatch(); p.staleAt(called); Pause(ctx, presentPause) {
		if p.Ready() != nil || ctx.Err() != nil {
			return replica.ErrNoMajority
		}
	}
	return nil
}

// HasPresent reports whether AwaitPresent would return at once.
func (p *Proposer) HasPresent() bool { return !p.staleAt(stopwatch()) }

func (p *Proposer) staleAt(elapsed int64) bool {
	return p.counted(elapsed) > p.Index.Present()+staleAfter
}

// Time is the best guess at the true time: the node's clock while that agrees with the present,
// and else the present. It runs on between readings. After a stall, call AwaitPresent first.
func (p *Proposer) Time() int64 {
	present, own := p.Index.Present(), p.Now().UnixMicro()
	if own < present || own > present+index.ClockLead {
		return present
	}
	return own
}

// Latest is the latest time that it can be, by the pool's clocks or this node's stopwatch.
// It needs no wait, and may be far too late at a node that has just started.
func (p *Proposer) Latest() int64 { return max(p.Time(), p.Index.Latest(), p.counted(stopwatch())) }

// AnswerBy returns the latest time at which a clearance that is proposed now can be answered. The
// node's own clock counts, since it may be the only right one. If it is wrong, the node only waits.
func (p *Proposer) AnswerBy() int64 {
	return max(p.Latest(), p.Now().UnixMicro()) + index.AnswerTime
}

// counted returns what the present should be at a reading of the stopwatch.
func (p *Proposer) counted(elapsed int64) int64 {
	origin := p.pace.origin.Load()
	switch {
	case p.pace.gains.Load() < settledSamples && p.Now().UnixMicro() < p.Index.Present()-staleAfter:
		return geo.Forever / 2 // The node has just started, and its clock is slow. It may be any time.
	case origin == 0:
		return p.Now().UnixMicro()
	}
	return origin + elapsed
}
