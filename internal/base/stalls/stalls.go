// Package stalls tells whether a process keeps being stopped, as on a machine that its host starves.
//
// A process finds that out for itself, since its timers come late or the kernel says so. One pause says little about
// the next, so the longest is left out of the case against a node. And a host may starve every node alike, so
// whoever would move work away must compare two nodes, with [Reading.WorseThan]. See journal/stalling-seats.md.
package stalls

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/airpact/airpact/internal/base/cadence"
)

const (
	// A timer that is late by less than shortest has only waited its turn. No stall counts for more than longest.
	shortest, longest = 10 * time.Millisecond, time.Second
	// A process keeps stalling once it has lost tooMuch, counted with a half-life of lately. That lasts until calmAfter has passed.
	tooMuch, lately, calmAfter = 200 * time.Millisecond, 2 * time.Second, 10 * time.Second
	// HalfLife is that of a Reading's times. A process that is younger cannot be said to be steady.
	HalfLife = 10 * time.Second
	// worseBy is far enough from one that machines which stall alike seldom differ so much.
	worseBy = 3
)

// Reading is what a process has lost to stalls.
type Reading struct {
	// Lost counts every stall, and Repeated all but the longest.
	Lost, Repeated time.Duration
	// Stalling says that the process keeps stalling.
	Stalling bool
}

// WorseThan reports whether one process keeps stalling, and another is far steadier.
// If the two are always stopped together it is false, even while the other's reading lacks the last stall.
func (r Reading) WorseThan(other Reading) bool {
	return r.Stalling && r.Repeated > worseBy*other.Lost
}

// Meter works out readings from the times at which a process ran. It has no clock, and its zero value is ready.
type Meter struct {
	ranAt, stallingUntil time.Duration
	recent, lasting      tally
}

// tally is a sum of stalls that fades, with the longest of them.
type tally struct{ all, longest float64 }

func (t *tally) add(stall, passed, halfLife time.Duration) {
	left := math.Exp2(-passed.Seconds() / halfLife.Seconds())
	t.all, t.longest = t.all*left+float64(stall), max(t.longest*left, float64(stall))
}

func (t *tally) repeated() time.Duration { return time.Duration(t.all - t.longest) }

// Ran notes that the process runs, at a time above zero. While it runs, it must say so at each multiple of cadence.Step.
func (m *Meter) Ran(now time.Duration) Reading {
	passed, due := now-m.ranAt, m.ranAt.Truncate(cadence.Step)+cadence.Step
	stall := min(now-due, longest)
	if stall < shortest || m.ranAt == 0 {
		stall = 0
	}
	m.ranAt = now
	m.recent.add(stall, passed, lately)
	m.lasting.add(stall, passed, HalfLife)
	if m.recent.repeated() >= tooMuch {
		m.stallingUntil = now + calmAfter
	}
	return Reading{Lost: time.Duration(m.lasting.all), Repeated: m.lasting.repeated(), Stalling: now < m.stallingUntil}
}

// Watcher is a Meter for this process. It is safe for concurrent use.
type Watcher struct {
	began time.Time
	mu    sync.Mutex
	meter Meter
}

// Watch returns a Watcher, whose readings are good until ctx ends.
func Watch(ctx context.Context) *Watcher { return watch(ctx, readTheft) }

func watch(ctx context.Context, read func() theft) *Watcher {
	w := &Watcher{began: cadence.Last().Add(-cadence.Step)}
	go w.run(ctx, read)
	return w
}

func (w *Watcher) run(ctx context.Context, read func() theft) {
	last, readAt := read(), time.Now()
	for ctx.Err() == nil {
		w.Reading()
		if time.Since(readAt) > theftEvery-cadence.Step/2 {
			latest := read()
			w.mu.Lock()
			w.meter.Robbed(latest.shareSince(last))
			w.mu.Unlock()
			last, readAt = latest, time.Now()
		}
		time.Sleep(cadence.Step - time.Since(w.began)%cadence.Step)
	}
}

// Reading includes a stall that has only just ended.
func (w *Watcher) Reading() Reading {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.meter.Ran(time.Since(w.began))
}
