package timeline

// This file dates a step that has waited out a stall of the log.
//
// A change is dated by the clock readings before it in the log, which may be much older than its
// commit. Only the node that applies it can see that, so it gives the step a latest time. A node that
// merely lags would doubt every step, so the doubt is narrowed once the log shows that the others had applied it.

import (
	"sync/atomic"
	"time"

	"github.com/airpact/airpact/internal/provider/attempts"
	"github.com/airpact/airpact/internal/rules/index"
)

// lateTurns is for how many intervals a step that was applied late waits for that.
const lateTurns = 8

// lateness is zero unless this node applied a step long after its date.
type lateness struct {
	// earliest is Index.Earliest at the step.
	earliest int64
	// appliedBy is a time by which it had taken effect, and narrowed is set once the log has said one too.
	appliedBy atomic.Int64
	narrowed  atomic.Bool
	// byClocks is the latest time that a clock read then. It stands in while a node that has just started has no estimate.
	byClocks int64
}

// now is the latest time that it can be.
func (s *Steps) now() int64 {
	if latest := s.latest.Load(); latest != nil {
		return (*latest)()
	}
	return time.Now().UnixMicro()
}

// noteLateness needs mu.
func (s *Steps) noteLateness(h *heldStep) {
	if now := s.now(); now > max(h.at, h.atLatest)+foundLate {
		h.appliedBy.Store(now)
		h.earliest, h.byClocks = s.index.Earliest(), max(time.Now().UnixMicro(), s.index.LatestPossible())
		s.late = append(s.late, h)
	}
}

// Heard implements index.Listener.
func (s *Steps) Heard(earliest, by int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; len(s.late) > 0 && s.late[0].earliest < earliest; s.late = s.late[1:] {
		s.late[0].appliedBy.Store(min(s.late[0].appliedBy.Load(), by))
		s.late[0].narrowed.Store(true)
	}
}

// latest returns the latest date that a step can have.
func (h *heldStep) latest() int64 {
	by := h.appliedBy.Load()
	if by >= attempts.AnyTime {
		by = h.byClocks
	}
	if by > h.at+foundLate {
		return max(h.atLatest, by)
	}
	return h.atLatest
}

// mayNarrow reports whether a step should wait to be written.
func (h *heldStep) mayNarrow() bool {
	return h.appliedBy.Load() != 0 && !h.narrowed.Load() && h.turns < lateTurns
}

var _ index.Listener = (*Steps)(nil)
