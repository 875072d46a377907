package registry

// A subscriber finds out that it has missed a change by a gap in its notification index. After a fork, the
// branch that stands counts on from where the two parted, so it would use the undone branch's numbers again.
// A node that has undone entries therefore has every index skip a number above any that it had counted.

import (
	"math"
	"sync"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/standard/tally"
)

// skipIndex gives a provider no new power, since any of its wide changes is counted as widely.
func (c *command) skipIndex(s *state) *Result {
	if s.subscriptions.Len() > 0 {
		world := geo.Box{}.Grown(math.MaxFloat64)
		s.tally.Change(tally.Scope{Box: world, Start: geo.Always, End: geo.Forever, Topics: tally.Intents | tally.Constraints}, world, nil)
	}
	return &Result{Outcome: Done}
}

// Counts is the notification indices of a state that has been replaced.
type Counts struct{ tally *tally.Tally }

type replaced struct {
	mu     sync.Mutex
	counts []Counts
}

func (r *replaced) add(t *tally.Tally) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if t != nil {
		r.counts = append(r.counts, Counts{t})
	}
}

// TakeReplaced returns the Counts of the states that have been replaced since it was last called.
func (m *Machine) TakeReplaced() (counts []Counts) {
	m.replaced.mu.Lock()
	defer m.replaced.mu.Unlock()
	counts, m.replaced.counts = m.replaced.counts, nil
	return counts
}

// Behind reports whether any subscription's index is lower than it was.
func (m *Machine) Behind(was Counts) bool {
	s := m.state.Load()
	s.mu.RLock()
	now := s.tally
	s.mu.RUnlock()
	return now != nil && now.Behind(was.tally)
}
