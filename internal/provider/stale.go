package provider

// This file passes the ids of flights that must be looked at again to the duty that does so, and wakes it.

import (
	"sync"

	"github.com/airpact/airpact/internal/rules/index"
)

// staleFlights is safe for concurrent use.
type staleFlights struct {
	mu  sync.Mutex
	ids []index.ID
	all bool
}

func (s *staleFlights) add(id index.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ids = append(s.ids, id)
}

func (s *staleFlights) addAll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all = true
}

func (s *staleFlights) take() (ids []index.ID, all bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	ids, all = s.ids, s.all
	s.ids, s.all = nil, false
	return ids, all
}

// signal wakes the reader of a channel with room for one, and never blocks.
func signal(wake chan struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
