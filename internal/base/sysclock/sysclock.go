// Package sysclock asks the kernel what it knows of the machine's clocks. It never sets one.
package sysclock

import "time"

// Stopwatch measures time on a clock that setting the date does not move. Go's monotonic clock stands still
// while the machine is suspended, so this adds that time. It never runs ahead, and belongs to one goroutine.
type Stopwatch struct {
	started time.Time
	// suspended returns bounds on how long the machine has been suspended since it booted.
	suspended func() (least, most time.Duration)
	// before is the most that this had been at the start, and since the least that has been added.
	before, since time.Duration
}

// Start returns a running Stopwatch.
func Start() *Stopwatch { return start(suspended) }

func start(suspended func() (least, most time.Duration)) *Stopwatch {
	_, before := suspended()
	return &Stopwatch{started: time.Now(), suspended: suspended, before: before}
}

// Elapsed returns the time since the start.
func (w *Stopwatch) Elapsed() time.Duration {
	least, _ := w.suspended()
	w.since = max(w.since, least-w.before)
	return time.Since(w.started) + w.since
}
