package api

import (
	"container/list"
	"sync"
	"time"
)

const (
	// maxQueueWait leaves a request most of its time for the work itself.
	maxQueueWait = 2 * time.Second
	// A queue is long past either of these. It stands if it moves, is long in two
	// windows running, and is hardly shorter in the second.
	longQueue, longWait = 256, 500 * time.Millisecond
	queueWindow         = 500 * time.Millisecond
	// The lane then keeps it under its floor and shedWait, until it has refused nothing for shedFor.
	shedWait, shedFor = 50 * time.Millisecond, time.Second
	// maxSpeedUp bounds what one quick request says about room for more.
	maxSpeedUp = 4
)

// lane bounds the requests of one kind that a node works on.
//
// Work that has been let in cannot be passed: every node applies the log in order,
// and the Go scheduler knows no priorities. So the lane lets in only what it can
// finish within its target, by Little's law, and the rest wait here, unread. A burst
// or an election leaves a queue that drains. Only one that stands is overload.
type lane struct {
	name string
	// These bound memory, and so count the requests that wait too.
	maxCount, maxBytes int
	// floor is how many it works on however slow they are, and slack is its
	// target, beyond the time that the network needs.
	floor float64
	slack time.Duration

	mu           sync.Mutex
	count, bytes int
	working      int
	extra        float64   // how many it may work on beyond floor
	queue        list.List // of *waiter; empty unless there is no room
	// peak is the queue's greatest length while it was long in this window, and lastPeak in the one before.
	peak, lastPeak       int
	windowEnd, shedUntil time.Time
}

type waiter struct {
	since   time.Time
	started chan struct{}
}

// enter takes a place for a request of so many bytes, and starts it if there is room.
func (l *lane) enter(bytes int) (entered, started bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.count >= l.maxCount || l.bytes+bytes > l.maxBytes {
		return false, false
	}
	l.count++
	l.bytes += bytes
	return true, l.start()
}

func (l *lane) start() bool {
	if float64(l.working) >= l.floor+l.extra {
		return false
	}
	l.working++
	return true
}

// sheds says whether to refuse a request that found no room.
func (l *lane) sheds(now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	first := l.queue.Front()
	if first == nil || now.After(l.shedUntil) || float64(l.queue.Len()) < l.floor && now.Sub(first.Value.(*waiter).since) < shedWait {
		return false
	}
	l.shedUntil = now.Add(shedFor)
	return true
}

// await starts a request in its turn, unless that is too long after it entered.
func (l *lane) await(entered time.Time) (started bool) {
	l.mu.Lock()
	if l.start() {
		l.mu.Unlock()
		return true
	}
	w := &waiter{since: time.Now(), started: make(chan struct{})}
	place := l.queue.PushBack(w)
	l.mu.Unlock()
	select {
	case <-w.started:
		return true
	case <-time.After(maxQueueWait - time.Since(entered)):
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	select {
	case <-w.started:
		return true
	default:
		l.queue.Remove(place)
		return false
	}
}

// finish ends the work on a request that was started. speed is the target over
// the time that it took, or 0 if that says nothing about the lane.
func (l *lane) finish(now time.Time, speed float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if speed > 0 { // Each full turnover moves it most of the way.
		l.extra += (float64(l.working)*min(speed, maxSpeedUp) - l.extra) / (l.floor + l.extra)
	}
	l.working--
	for l.queue.Len() > 0 && l.start() {
		w := l.queue.Remove(l.queue.Front()).(*waiter)
		close(w.started)
		if l.queue.Len() >= longQueue || now.Sub(w.since) > longWait {
			l.noteLong(now)
		}
	}
}

func (l *lane) noteLong(now time.Time) {
	if late := now.Sub(l.windowEnd); late > 0 {
		if late > queueWindow {
			l.peak = 0
		} else if l.lastPeak > 0 && l.peak > l.lastPeak*7/8 {
			l.shedUntil = now.Add(shedFor)
		}
		l.peak, l.lastPeak, l.windowEnd = 0, l.peak, now.Add(queueWindow)
	}
	l.peak = max(l.peak, l.queue.Len())
}

func (l *lane) leave(bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.count--
	l.bytes -= bytes
}

func (l *lane) inProgress() float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return float64(l.count)
}
