package turns

import (
	"math"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	// marginM is over half of the distance within which a standard key needs a neighbour's token.
	marginM = 30
	// widestM is the widest plan that gets a turn. Short flights must not queue behind a corridor.
	widestM   = 10_000
	mostBoxes = 16
)

// sky is roughly what a plan's key covers: a few boxes, through all its altitudes and times.
// It is coarse so that a comparison costs little, whatever the plans.
type sky struct {
	whole            geo.Box
	boxes            []geo.Box
	floorM, ceilingM float64
	start, end       int64
}

func skyOf(p *geo.Plan) sky {
	s := sky{whole: p.BoxAround(0, p.Len()).Grown(marginM), floorM: math.Inf(1), ceilingM: math.Inf(-1)}
	s.start, s.end = p.Span()
	for i := range p.Len() {
		floorM, ceilingM := p.Altitudes(i)
		s.floorM, s.ceilingM = min(s.floorM, floorM), max(s.ceilingM, ceilingM)
	}
	size := (p.Len() + mostBoxes - 1) / mostBoxes
	for from := 0; from < p.Len(); from += size {
		s.boxes = append(s.boxes, p.BoxAround(from, min(from+size, p.Len())).Grown(marginM))
	}
	return s
}

func (s *sky) isLocal() bool { return s.whole.Fits(widestM) }

func (s *sky) meets(other *sky) bool {
	switch {
	case s.end <= other.start, other.end <= s.start:
		return false
	case s.ceilingM <= other.floorM, other.ceilingM <= s.floorM:
		return false
	}
	return s.whole.Meets(other.whole) && slices.ContainsFunc(s.boxes, func(b geo.Box) bool { return slices.ContainsFunc(other.boxes, b.Meets) })
}
