package mavlink

import (
	"math"
	"time"

	"github.com/airpact/airpact/client"
)

const (
	// wordsNeeded is how often in a row an autopilot must say that it is on the ground.
	wordsNeeded = 3
	// wordLife is how long each such word counts.
	wordLife = 3 * time.Second
	// An armed drone has left the ground once it is this far up or down, or across, whatever it says.
	leftUpM, leftAcrossM = 5, 30
)

// word is something that an autopilot says with no date, such as "landed" or "disarmed".
//
// A link that repeats a frame from before the take-off would land a hovering drone. So a word counts
// only if its sequence number lies between those of the two new positions that it arrived between. That number
// has eight bits, and an old frame may fit by chance. So it takes several in a row, and any denial starts again.
type word struct {
	pending     []byte // The sequence numbers with which it has come since the last position.
	count       int
	since, last time.Time // The dates of the first and last positions that it was counted at.
}

func (w *word) hear(said bool, sequence byte) {
	if !said {
		*w = word{}
	} else if len(w.pending) < 256 {
		w.pending = append(w.pending, sequence)
	}
}

// settle judges what has come between two positions, of which the second has the given date.
func (w *word) settle(after, before byte, date time.Time) {
	if date.Sub(w.last) > wordLife {
		w.count, w.since = 0, date
	}
	for _, sequence := range w.pending {
		if sequence-after < before-after {
			w.count, w.last = w.count+1, date
			break
		}
	}
	w.pending = w.pending[:0]
}

func (w *word) known() bool { return w.count >= wordsNeeded }

// stand catches an autopilot that has missed its take-off, and says "on the ground" as it flies.
// It lasts for as long as the autopilot says that it is both armed and on the ground.
type stand struct {
	from client.Position // Where it began to say so.
	left bool            // Whether it has since been too far from there.
}

func (s *stand) see(at client.Position) {
	if s.from.Time.IsZero() {
		s.from = at
	}
	s.left = s.left || math.Abs(at.AltitudeM-s.from.AltitudeM) > leftUpM || distanceM(at.Point, s.from.Point) > leftAcrossM
}
