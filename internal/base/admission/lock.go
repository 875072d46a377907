package admission

// This file is the scheduler's one lock, which every request takes several times.
//
// Whatever delays its holder delays the whole node, and a goroutine that sleeps on it must then wait for a
// processor too, while others queue behind it. So nothing that is done for each request allocates under the
// lock, which could make the holder help the garbage collector. Nobody is woken under it, which is a system
// call. And whoever finds it taken tries again for a moment: journal/turns-at-size.md.

import "github.com/airpact/airpact/internal/base/crew"

// lockTries last about 5 µs, which is several times the usual hold.
const lockTries = 4000

// lock takes s.mu. A sync.Mutex spins only while its processor has nothing else to run, so never at a busy node.
func (s *Scheduler) lock() {
	for range s.lockTries {
		if s.mu.TryLock() {
			return
		}
	}
	s.mu.Lock()
}

// answer ends a wait, with a slot or else a refusal. The waiter must have left its line, and hears of it in unlock.
func (s *Scheduler) answer(w *waiter, refusal error) {
	w.answered, w.refusal = true, refusal
	w.next, s.answered = s.answered, w
}

// unlock releases s.mu, and wakes the waiters that have been answered. The first of those
// is woken last, since the runtime then runs it first.
func (s *Scheduler) unlock() {
	w := s.answered
	s.answered = nil
	s.mu.Unlock()
	for w != nil {
		next, job := w.next, w.job // Once it is awake, it may wait again.
		if w.waiting.Done(); job != nil {
			crew.Go(job)
		}
		w = next
	}
}
