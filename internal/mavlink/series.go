package mavlink

import (
	"reflect"
	"time"

	"github.com/bluenviron/gomavlib/v3/pkg/message"
)

// overtakenFor is how long after a later frame an earlier one of the same series may come.
const overtakenFor = 1500 * time.Millisecond

// series follows the numbers of frames. One autopilot numbers all its frames in one series, whatever its fix and its
// clock do. A link may lose, repeat or reorder them, but never gives two frames one number. Two autopilots do.
type series struct {
	newest byte
	slots  [256]slot // By number.
	// brokeAt is when a frame last had no place in the series, which then began again from that frame.
	brokeAt time.Time
}

type slot struct {
	reachedAt time.Time       // Zero until a frame has been heard.
	message   message.Message // Nil if the number was skipped.
}

func (s *series) hear(m message.Message, number byte, now time.Time) {
	switch at := s.slots[number]; {
	case at.reachedAt.IsZero():
		s.begin(number, now)
	case int8(number-s.newest) > 0:
		for s.newest != number {
			s.newest++
			s.slots[s.newest] = slot{reachedAt: now}
		}
	case at.message == nil && now.Sub(at.reachedAt) <= overtakenFor:
	case reflect.DeepEqual(at.message, m): // A repeat.
	default:
		s.begin(number, now)
		s.brokeAt = now
	}
	s.slots[number].message = m
}

func (s *series) begin(number byte, now time.Time) {
	s.newest = number
	for i := range s.slots {
		s.slots[i] = slot{reachedAt: now}
	}
}
