package registry

// This file keeps a state that has been replaced, so that a node can tell what a fork has undone.

import (
	"sync"

	"github.com/airpact/airpact/internal/rules/index"
)

// Replaced is a state that is no longer in force. Nothing changes it any more.
type Replaced struct{ state *state }

type replaced struct {
	mu     sync.Mutex
	states []Replaced
}

func (r *replaced) add(s *state) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.used {
		r.states = append(r.states, Replaced{s})
	}
}

// TakeReplaced returns the states that have been replaced since it was last called.
func (m *Machine) TakeReplaced() (states []Replaced) {
	m.replaced.mu.Lock()
	defer m.replaced.mu.Unlock()
	states, m.replaced.states = m.replaced.states, nil
	return states
}

// Behind reports whether any subscription's index is lower than it was.
func (m *Machine) Behind(was Replaced) bool {
	s := m.state.Load()
	s.mu.RLock()
	now := s.tally
	s.mu.RUnlock()
	return now != nil && was.state.tally != nil && now.Behind(was.state.tally)
}

// Count returns the notification index that a subscription had, or 0.
func (was Replaced) Count(subscription index.ID) (count uint32) {
	if was.state.tally != nil {
		count, _ = was.state.tally.Count(subscription)
	}
	return count
}

// Lost returns the versions of a provider's references that are no longer in force, although their time is not over.
// Some may have been changed or deleted since by their own managers. Take a barrier first.
func (m *Machine) Lost(was Replaced, provider string) (lost []*Reference) {
	was.state.references.frozen(was.state).Scan(func(r row[*Reference]) bool {
		if r.value.Owner != provider || r.value.extent.end <= m.index.Now() {
			return true
		}
		if stands := m.Reference(r.id); stands == nil || stands.Token != r.value.Token {
			lost = append(lost, r.value)
		}
		return true
	})
	return lost
}
