package turns

import (
	"cmp"
	"math"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/standard/registry"
)

const (
	// marginM is over half of the distance within which a standard key needs a neighbour's token.
	marginM = 30
	// widestM is the widest sky that a turn covers. Short flights must not queue behind a corridor.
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

// narrow cuts a corridor's sky down to where it meets the newest reference that its key lacked, which is where it lost its race.
func (s *sky) narrow(missing []*registry.Reference) {
	if s.isLocal() || len(missing) == 0 {
		return
	}
	winner := slices.MaxFunc(missing, func(a, b *registry.Reference) int { return cmp.Compare(a.Granted, b.Granted) })
	corridor := s.boxes
	s.boxes = nil
	for _, theirs := range skyOf(winner.Plan).boxes {
		i := slices.IndexFunc(corridor, theirs.Meets)
		if i >= 0 && !s.add(theirs) && !s.add(corridor[i]) {
			s.add(middle(theirs, corridor[i])) // Both are too wide. One point of both is enough to hold up the winner's like.
		}
	}
}

// middle returns the point in the middle of what two boxes share. They must meet.
func middle(a, b geo.Box) geo.Box {
	if b.West-a.West > a.Width { // Longitudes wrap. From here on, b's west is inside a.
		a, b = b, a
	}
	lat := int32((int64(max(a.South, b.South)) + int64(min(a.North, b.North))) / 2)
	return geo.Box{West: b.West + min(b.Width, a.Width-(b.West-a.West))/2, South: lat, North: lat}
}

// add takes in a box, unless the sky would then be too wide.
func (s *sky) add(b geo.Box) bool {
	whole := b
	if len(s.boxes) > 0 {
		whole = s.whole.Union(b)
	}
	if !whole.Fits(widestM) {
		return false
	}
	s.whole, s.boxes = whole, append(s.boxes, b)
	return true
}

func (s *sky) meets(other *sky) bool {
	switch {
	case s.end <= other.start, other.end <= s.start:
		return false
	case s.ceilingM <= other.floorM, other.ceilingM <= s.floorM:
		return false
	}
	return s.whole.Meets(other.whole) && slices.ContainsFunc(s.boxes, func(b geo.Box) bool { return slices.ContainsFunc(other.boxes, b.Meets) })
}
