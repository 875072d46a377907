// Package traffic draws Larkmoor's or a nation's flights, queries and subscriptions from a
// seed. It does no I/O: the same regions, scale, seed and first departure give
// the same traffic on every load machine.
package traffic

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/planar"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	// Horizon is how long after the first departure the last one may be.
	Horizon = 4 * time.Hour

	hubsAtScaleOne  = 12 // the nth busiest launches 600/n flights an hour
	metresPerDegree = 111_195
	maxDraws        = 200 // ends each search for a random point, whatever the regions' shapes
)

// Metro is the ground that traffic flies over, as a flat map in metres.
type Metro struct {
	// Share is its part of its country's traffic.
	Share     float64
	salt      uint64     // is added to a seed, so that metros differ
	providers Weights    // nil if its regions are the providers' own
	joined    *orb.Point // the middle of a metro from which half of its corridors come, or nil

	centre     geo.LngLat
	eastScale  float64 // metres in a degree of longitude
	regions    []region
	borders    *geo.Regions
	hubs       []orb.Point
	hubWeights []float64 // running total of how busy the hubs are
	first      int64     // the earliest departure, in Unix microseconds
}

type region struct {
	outline orb.Ring
	bound   orb.Bound
	hubs    []orb.Point
}

// NewMetro places hubs in the providers' regions. No booking departs before first.
func NewMetro(providers []client.PoolProvider, scale float64, seed uint64, first time.Time) (*Metro, error) {
	var corners orb.MultiPoint
	outlines := make([]geo.Region, len(providers))
	for i, provider := range providers {
		if len(provider.Region) < 3 {
			return nil, fmt.Errorf("provider %q has no region to fly in", provider.ID)
		}
		outlines[i].ID = provider.ID
		for _, corner := range provider.Region {
			corners = append(corners, corner)
			outlines[i].Polygon = append(outlines[i].Polygon, geo.LngLat{Lng: corner[0], Lat: corner[1]})
		}
	}
	borders, err := geo.NewRegions(outlines)
	if err != nil {
		return nil, err
	}
	centre := corners.Bound().Center()
	m := &Metro{
		Share:     1,
		centre:    geo.LngLat{Lng: centre.Lon(), Lat: centre.Lat()},
		eastScale: metresPerDegree * math.Cos(centre.Lat()*math.Pi/180),
		borders:   borders,
		first:     first.UnixMicro(),
	}
	for _, outline := range outlines {
		var ring orb.Ring
		for _, corner := range outline.Polygon {
			ring = append(ring, m.flat(corner))
		}
		if !ring.Closed() {
			ring = append(ring, ring[0])
		}
		m.regions = append(m.regions, region{outline: ring, bound: ring.Bound()})
	}
	rng, total := Rand(seed, "hubs", 0), 0.0
	for i := range max(1, int(math.Round(hubsAtScaleOne*scale))) {
		r := &m.regions[i%len(m.regions)]
		site := r.anywhere(rng)
		r.hubs, m.hubs = append(r.hubs, site), append(m.hubs, site)
		total += 1 / float64(1+i%hubsAtScaleOne)
		m.hubWeights = append(m.hubWeights, total)
	}
	return m, nil
}

// Legs splits a plan by region, as the pool will.
func (m *Metro) Legs(plan *geo.Plan) []geo.Leg { return m.borders.Legs(plan) }

// Rand returns the nth random stream for a purpose. Streams are independent,
// so things can be drawn in any order, or side by side.
func Rand(seed uint64, purpose string, n int) *rand.Rand {
	for _, c := range []byte(purpose) {
		seed = mix(seed + uint64(c))
	}
	return rand.New(rand.NewPCG(seed, mix(seed+uint64(n))))
}

func mix(x uint64) uint64 { return rand.NewPCG(x, x).Uint64() }

func (m *Metro) flat(p geo.LngLat) orb.Point {
	return orb.Point{(p.Lng - m.centre.Lng) * m.eastScale, (p.Lat - m.centre.Lat) * metresPerDegree}
}

// round returns a position to seven decimals, about a centimetre.
func (m *Metro) round(p orb.Point) geo.LngLat {
	return geo.LngLat{
		Lng: math.Round((m.centre.Lng+p[0]/m.eastScale)*1e7) / 1e7,
		Lat: math.Round((m.centre.Lat+p[1]/metresPerDegree)*1e7) / 1e7,
	}
}

// regionAt returns the number of the region that holds p, or -1.
func (m *Metro) regionAt(p orb.Point) int {
	return slices.IndexFunc(m.regions, func(r region) bool { return r.holds(p) })
}

// busyHub picks a hub in proportion to its traffic.
func (m *Metro) busyHub(rng *rand.Rand) orb.Point {
	i, _ := slices.BinarySearch(m.hubWeights, rng.Float64()*m.hubWeights[len(m.hubs)-1])
	return m.hubs[i]
}

// anyPlace picks a place where people live, in any region.
func (m *Metro) anyPlace(rng *rand.Rand) orb.Point {
	return m.regions[rng.IntN(len(m.regions))].place(rng)
}

// departure picks a time in the booked hours, on the pads' grid of slots.
func (m *Metro) departure(rng *rand.Rand) int64 {
	return m.first + rng.Int64N(int64(Horizon/padSlot))*padSlot.Microseconds()
}

func (r *region) holds(p orb.Point) bool {
	return r.bound.Contains(p) && planar.RingContains(r.outline, p)
}

func (r *region) anywhere(rng *rand.Rand) orb.Point {
	for range maxDraws {
		p := orb.Point{between(rng, r.bound.Min[0], r.bound.Max[0]), between(rng, r.bound.Min[1], r.bound.Max[1])}
		if r.holds(p) {
			return p
		}
	}
	return r.outline[0]
}

// place picks a point in the region, one time in three in the town round a hub.
func (r *region) place(rng *rand.Rand) orb.Point {
	if len(r.hubs) > 0 && rng.IntN(3) == 0 {
		p := step(r.hubs[rng.IntN(len(r.hubs))], anyHeading(rng), 1000+4000*math.Abs(rng.NormFloat64()))
		if r.holds(p) {
			return p
		}
	}
	return r.anywhere(rng)
}

// onBorder picks a point on the region's outline, and the heading along it.
func (r *region) onBorder(rng *rand.Rand) (orb.Point, float64) {
	i := rng.IntN(len(r.outline) - 1)
	a, b := r.outline[i], r.outline[i+1]
	return step(a, heading(a, b), rng.Float64()*planar.Distance(a, b)), heading(a, b)
}

func between(rng *rand.Rand, low, high float64) float64 { return low + rng.Float64()*(high-low) }

// Headings are radians anticlockwise from east.
func anyHeading(rng *rand.Rand) float64 { return rng.Float64() * 2 * math.Pi }

func heading(from, to orb.Point) float64 { return math.Atan2(to[1]-from[1], to[0]-from[0]) }

func step(from orb.Point, heading, metres float64) orb.Point {
	sin, cos := math.Sincos(heading)
	return orb.Point{from[0] + metres*cos, from[1] + metres*sin}
}
