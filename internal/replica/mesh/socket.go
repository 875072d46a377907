package mesh

import (
	"errors"
	"sync"

	"github.com/airpact/airpact/internal/base/rawtcp"
)

// maxUnsentBytes is far more than one turn writes. Only a peer that makes TLS
// answer it, and reads nothing, can reach it.
const maxUnsentBytes = 8 * turnBytes

var errUnread = errors.New("the peer does not read")

// socket lies beneath TLS on a dialled connection. Once it is eager a write
// never waits: what the kernel will not take yet is kept for drain.
type socket struct {
	*rawtcp.Conn
	mu     sync.Mutex
	eager  bool
	unsent []byte
}

func (s *socket) makeEager() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.eager = true
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	if !s.eager {
		s.mu.Unlock()
		return s.Conn.Write(p)
	}
	defer s.mu.Unlock()
	if len(s.unsent) > maxUnsentBytes {
		return 0, errUnread
	}
	taken := 0
	if len(s.unsent) == 0 {
		taken = s.Offer(p) // drain meets any error
	}
	s.unsent = append(s.unsent, p[taken:]...)
	return len(p), nil
}

func (s *socket) kept() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unsent
}

// offerKept gives the kernel what it will take, and reports whether nothing is left.
func (s *socket) offerKept() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unsent) > 0 {
		s.unsent = s.unsent[s.Offer(s.unsent):]
	}
	return len(s.unsent) == 0
}

// drain waits until the kernel has taken everything.
func (s *socket) drain() error {
	for kept := s.kept(); len(kept) > 0; kept = s.kept() {
		if _, err := s.Conn.Write(kept); err != nil {
			return err
		}
		s.mu.Lock()
		s.unsent = s.unsent[len(kept):]
		s.mu.Unlock()
	}
	return nil
}
