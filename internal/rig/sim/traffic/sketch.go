package traffic

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/paulmach/orb"

	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	groundM  = 180
	marginUs = 15e6 // a volume is held this long before and after the drone is due in it
)

// band is a stack of cruising layers.
type band struct {
	floorM, layerM float64
	layers         int
	speedMS        float64
}

var (
	cityBand     = band{floorM: 210, layerM: 15, layers: 8, speedMS: 20}
	corridorBand = band{floorM: 330, layerM: 20, layers: 12, speedMS: 35}
)

// anyLayer picks a layer's floor and ceiling.
func (b band) anyLayer(rng *rand.Rand) (floorM, ceilingM float64) {
	floorM = b.floorM + b.layerM*float64(rng.IntN(b.layers))
	return floorM, floorM + b.layerM
}

// piece is a volume on the flat map: a polygon, or else a circle round inside.
type piece struct {
	outline          []orb.Point
	inside           orb.Point // a point well within it
	radiusM          float64
	floorM, ceilingM float64
	start, end       int64
}

// sketch is a plan being drawn, with the drone's place, heading and time at its end.
type sketch struct {
	rng              *rand.Rand
	band             band
	floorM, ceilingM float64
	halfWidthM       float64
	at               orb.Point
	heading          float64
	now              int64
	pieces           []piece
	track            []fix // where the drone is at each turn
}

type fix struct {
	at   orb.Point
	time int64
}

func newSketch(rng *rand.Rand, b band, at orb.Point, heading float64, departure int64) *sketch {
	s := &sketch{rng: rng, band: b, halfWidthM: between(rng, 15, 40), at: at, heading: heading, now: departure}
	s.floorM, s.ceilingM = b.anyLayer(rng)
	return s
}

// column adds a circle from the ground to the cruising layer, for a climb or a descent.
func (s *sketch) column(radiusM float64, held time.Duration) {
	end := s.now + held.Microseconds()
	s.pieces = append(s.pieces, piece{inside: s.at, radiusM: radiusM, floorM: groundM, ceilingM: s.ceilingM, start: s.now, end: end})
	s.track = append(s.track, fix{s.at, s.now}, fix{s.at, end})
	s.now = end
}

// cruise adds a volume in the cruising layer, and moves the drone to its far end.
func (s *sketch) cruise(outline []orb.Point, inside, to orb.Point, seconds float64) {
	arrival := s.now + int64(seconds*1000)*1000
	s.pieces = append(s.pieces, piece{
		outline: outline, inside: inside, floorM: s.floorM, ceilingM: s.ceilingM, start: s.now - marginUs, end: arrival + marginUs,
	})
	s.track = append(s.track, fix{inside, (s.now + arrival) / 2}, fix{to, arrival})
	s.at, s.now = to, arrival
}

func (s *sketch) beside(p orb.Point, heading, widths float64) orb.Point {
	return step(p, heading+math.Pi/2, widths*s.halfWidthM)
}

// straight adds a rectangle along the present heading.
func (s *sketch) straight(metres float64) {
	h, to := s.heading, step(s.at, s.heading, metres)
	outline := []orb.Point{s.beside(s.at, h, -1), s.beside(to, h, -1), s.beside(to, h, 1), s.beside(s.at, h, 1)}
	s.cruise(outline, step(s.at, h, metres/2), to, metres/s.band.speedMS)
}

// dogleg adds a concave hexagon round a turn, wound the other way from straight's.
func (s *sketch) dogleg(metres float64) {
	turn := math.Copysign(between(s.rng, 0.4, 1.3), s.rng.NormFloat64())
	in, mid, out, mitre := s.heading, s.heading+turn/2, s.heading+turn, 1/math.Cos(turn/2)
	knee := step(s.at, in, metres/2)
	to := step(knee, out, metres/2)
	outline := []orb.Point{
		s.beside(s.at, in, 1), s.beside(knee, mid, mitre), s.beside(to, out, 1),
		s.beside(to, out, -1), s.beside(knee, mid, -mitre), s.beside(s.at, in, -1),
	}
	s.cruise(outline, knee, to, metres/s.band.speedMS)
	s.heading = out
}

// survey adds a ragged field that is held for half an hour to two hours.
func (s *sketch) survey() {
	outline := make([]orb.Point, 8+s.rng.IntN(17))
	for i := range outline {
		outline[i] = step(s.at, 2*math.Pi*float64(i)/float64(len(outline)), between(s.rng, 100, 400))
	}
	s.cruise(outline, s.at, s.at, between(s.rng, 1800, 7200))
}

// wander adds volumes of a gently winding route until there is room only for the landing.
func (s *sketch) wander(volumes int) {
	for len(s.pieces) < volumes-1 {
		metres := between(s.rng, 300, 900)
		switch roll := s.rng.Float64(); {
		case roll < 0.003:
			s.survey()
		case roll < 0.15:
			s.dogleg(metres)
		default:
			s.straight(metres)
		}
		s.heading += 0.15 * s.rng.NormFloat64()
	}
}

// site adds a take-off or landing away from any hub.
func (s *sketch) site() { s.column(math.Round(between(s.rng, 15, 40)), 40*time.Second) }

// move shifts the sketch's volumes in space and time.
func (s *sketch) move(by orb.Point, laterUs int64) {
	for i := range s.pieces {
		p := &s.pieces[i]
		p.start, p.end = p.start+laterUs, p.end+laterUs
		p.inside = orb.Point{p.inside[0] + by[0], p.inside[1] + by[1]}
		for j, corner := range p.outline {
			p.outline[j] = orb.Point{corner[0] + by[0], corner[1] + by[1]}
		}
	}
}

func (m *Metro) crosses(s *sketch) bool {
	home := m.regionAt(s.pieces[0].inside)
	for _, p := range s.pieces[1:] {
		if m.regionAt(p.inside) != home {
			return true
		}
	}
	return false
}

func (m *Metro) volume(p piece) geo.Volume {
	v := geo.Volume{FloorM: p.floorM, CeilingM: p.ceilingM, Start: p.start, End: p.end}
	if p.outline == nil {
		v.Center, v.RadiusM = m.round(p.inside), p.radiusM
		return v
	}
	v.Polygon = make([]geo.LngLat, len(p.outline))
	for i, corner := range p.outline {
		v.Polygon[i] = m.round(corner)
	}
	return v
}

func (m *Metro) volumes(s *sketch) []geo.Volume {
	volumes := make([]geo.Volume, len(s.pieces))
	for i, p := range s.pieces {
		volumes[i] = m.volume(p)
	}
	return volumes
}
