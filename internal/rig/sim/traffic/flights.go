package traffic

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/planar"
)

const (
	// A hub has a ring of pads, each with a lane that leads straight outwards.
	pads    = 6
	padSlot = 20 * time.Second // so a hub can launch 1,080 flights an hour
	padM    = 12               // a pad's radius
	laneM   = 420

	alongBorderShare = 0.15 // of the ordinary flights that cross a boundary
)

// volumeCount picks from 5 to 20, about 10 on average.
func volumeCount(rng *rand.Rand) int {
	u := rng.Float64()
	return 5 + int(16*u*u)
}

// ordinary draws a flight from a region that does or does not leave it.
func (m *Metro) ordinary(rng *rand.Rand, home int, cross bool, departure int64) *sketch {
	volumes, alongBorder := volumeCount(rng), cross && rng.Float64() < alongBorderShare
	var s *sketch
	for range maxDraws {
		if alongBorder {
			at, along := m.regions[home].onBorder(rng)
			s = newSketch(rng, cityBand, at, along, departure)
			s.site()
			for side := 1.0; len(s.pieces) < volumes-1; side = -side {
				s.heading = along + side*between(rng, 0, 0.05)
				s.straight(between(rng, 300, 900))
			}
		} else {
			s = newSketch(rng, cityBand, m.regions[home].place(rng), anyHeading(rng), departure)
			s.site()
			s.wander(volumes)
		}
		s.site()
		if m.crosses(s) == cross && m.regionAt(s.at) >= 0 {
			break
		}
	}
	return s
}

// launch draws the part of a flight that lies in its hub's cell: a slot on a pad, then that pad's lane.
func launch(rng *rand.Rand, hub orb.Point, departure int64) *sketch {
	outwards := 0.3 + 2*math.Pi*float64(rng.IntN(pads))/pads
	s := newSketch(rng, cityBand, step(hub, outwards, 60), outwards, departure)
	s.column(padM, padSlot)
	s.leavePad()
	return s
}

func (s *sketch) leavePad() {
	s.at = step(s.at, s.heading, padM+1) // or the lane would block the pad's next slot
	halfWidthM := s.halfWidthM
	s.halfWidthM = padM
	s.straight(laneM)
	s.halfWidthM = halfWidthM
}

// fromHub draws a whole flight from a hub.
func fromHub(rng *rand.Rand, hub orb.Point, departure int64) *sketch {
	s := launch(rng, hub, departure)
	s.heading += between(rng, -0.5, 0.5)
	s.wander(volumeCount(rng))
	s.site()
	return s
}

// corridor draws a flight that ends at a given place after criss-crossing the
// metro, over its busiest hubs. Most are 200 to 260 km long, in volumes of
// 1 km. A giant covers up to 1,000 cells of 1 km², in up to 2,000 volumes.
func (m *Metro) corridor(rng *rand.Rand, end orb.Point, giant bool, departure int64) *sketch {
	km, pieceM := between(rng, 200, 260), 1000.0
	if giant {
		km, pieceM = between(rng, 260, 790), 400 // a slanting kilometre meets about 1.27 cells
	}
	turns := []orb.Point{end}
	if m.joined != nil && rng.IntN(2) == 0 { // It comes straight from another metro.
		from := step(*m.joined, anyHeading(rng), between(rng, 0, 10_000))
		turns, km = append(turns, step(end, heading(end, from), pieceM*math.Ceil(planar.Distance(end, from)/pieceM))), 0
	}
	for leftM := km * 1000; leftM > 0; {
		from, to := turns[len(turns)-1], m.anyPlace(rng)
		if len(turns)%2 == 1 {
			to = m.busyHub(rng)
		}
		metres := pieceM * max(1, math.Ceil(min(leftM, planar.Distance(from, to))/pieceM))
		turns = append(turns, step(from, heading(from, to), metres))
		leftM -= metres
	}
	slices.Reverse(turns)
	s := newSketch(rng, corridorBand, turns[0], 0, departure)
	s.site()
	for _, to := range turns[1:] {
		s.heading = heading(s.at, to)
		for range int(math.Round(planar.Distance(s.at, to) / pieceM)) {
			s.straight(pieceM)
		}
	}
	s.site()
	return s
}
