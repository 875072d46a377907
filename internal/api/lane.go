package api

import (
	"sync"
	"time"
)

const (
	// A lane is judged once a window. It is congested if even the quickest
	// request of the window took longer than laneTarget and the backlog is not
	// draining. It stays so for as long as it has to turn requests away.
	laneWindow = 250 * time.Millisecond
	laneTarget = 500 * time.Millisecond
	// laneFloor is how many requests a congested lane still takes.
	laneFloor = 64
)

// lane bounds the requests of one kind that are in progress, and never queues.
//
// A fixed bound cannot suit both a laptop and a large machine, so the lane also
// watches for a standing queue, as CoDel does. While it has one, it takes only
// as many requests as it can finish in laneTarget. A burst, or a pause for an
// election, leaves no standing queue and is let in up to the fixed bound.
type lane struct {
	name               string
	maxCount, maxBytes int

	mu           sync.Mutex
	count, bytes int
	// congestedCount replaces maxCount until congestedUntil.
	congestedCount int
	congestedUntil time.Time
	// What has finished in the present window, and whether congestedCount turned any away.
	heldBack     bool
	countAtStart int
	windowEnd    time.Time
	finished     int
	quickest     time.Duration
}

// enter takes a place for a request of so many bytes, if there is one.
func (l *lane) enter(now time.Time, bytes int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.count >= l.congestedCount && now.Before(l.congestedUntil) {
		l.heldBack = true
		return false
	}
	if l.count >= l.maxCount || l.bytes+bytes > l.maxBytes {
		return false
	}
	l.count++
	l.bytes += bytes
	return true
}

func (l *lane) leave(bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.count--
	l.bytes -= bytes
}

// observe notes that a request has finished, after holding its place for so long.
func (l *lane) observe(now time.Time, held time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.After(l.windowEnd) {
		draining := l.count < l.countAtStart-l.countAtStart/16
		if (l.heldBack || (l.quickest > laneTarget && !draining)) && now.Before(l.windowEnd.Add(laneWindow)) {
			l.congestedCount = max(laneFloor, l.finished*int(laneTarget/laneWindow))
			l.congestedUntil = now.Add(2 * laneWindow)
		}
		l.windowEnd, l.finished, l.quickest, l.heldBack = now.Add(laneWindow), 0, held, false
		l.countAtStart = l.count
	}
	l.finished++
	l.quickest = min(l.quickest, held)
}

func (l *lane) inProgress() float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return float64(l.count)
}
