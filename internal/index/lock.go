package index

import (
	"sync"
	"sync/atomic"
)

// Each is some tens of microseconds: several times the usual hold, and about
// what it costs to wake a thread.
const writerSpins, readerSpins = 500, 30_000

// lock is a sync.RWMutex for one writer, whose waiters spin briefly before they sleep.
//
// A reader that sleeps in an RWMutex is handed the lock while still asleep, so
// the writer's next change waits for that thread to wake. With thousands of
// changes a second, the ordered step would spend most of its time so.
type lock struct {
	rw sync.RWMutex
	// wanted keeps new readers back while the writer spins. It is only a hint.
	wanted atomic.Bool
}

func (l *lock) Lock() {
	l.wanted.Store(true)
	for range writerSpins {
		if l.rw.TryLock() {
			return
		}
	}
	l.rw.Lock()
}

func (l *lock) Unlock() {
	l.rw.Unlock()
	l.wanted.Store(false)
}

func (l *lock) RLock() {
	for range readerSpins {
		if !l.wanted.Load() && l.rw.TryRLock() {
			return
		}
	}
	l.rw.RLock()
}

func (l *lock) RUnlock() { l.rw.RUnlock() }
