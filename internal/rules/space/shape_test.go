package space

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/airpact/airpact/internal/rules/geo"
)

// stacked draws a route in which some outlines come again and again, at other times and altitudes.
func (s sky) stacked(t require.TestingT) *geo.Plan {
	volumes := s.route(t).Volumes()
	shared := volumes[:min(len(volumes), 3)]
	for range s.IntN(2) * s.IntN(40) {
		v, outline := s.volume(), shared[s.IntN(len(shared))]
		v.Polygon, v.Center, v.RadiusM = outline.Polygon, outline.Center, outline.RadiusM
		volumes = slices.Insert(slices.Clone(volumes), s.IntN(len(volumes)), v)
	}
	p, err := geo.NewPlan(volumes)
	require.NoError(t, err)
	return p
}

func seek(x *Index[*geo.Plan], p *geo.Plan) (map[Candidate[*geo.Plan]]int, int64) {
	seen, m := map[Candidate[*geo.Plan]]int{}, geo.NewMeter(math.MaxInt64)
	new(Seeker[*geo.Plan]).Seek(x, p, m, func(c Candidate[*geo.Plan]) { seen[c]++ })
	return seen, m.Spent()
}

func TestTheSketchesOfBoundsThatMeetMeet(t *testing.T) {
	origins := []geo.LngLat{{}, {Lat: 90}, {Lng: 30, Lat: -89.9}, {Lng: 180, Lat: 60}, {Lng: -93.2, Lat: -44.9}}
	r, met, passed := rand.New(rand.NewPCG(1, 2)), 0, 0
	for range 20_000 {
		s := sky{r, origins[r.IntN(len(origins))], 10 * math.Pow(2e4, r.Float64()), second * math.Pow(1e7, r.Float64())}
		a, b := NewShape(s.route(t)).Bounds().Longer(r.Int64N(2)*r.Int64N(1e10)), NewShape(s.route(t)).Halo()
		if a.Meets(&b) {
			require.True(t, a.Sketch().Meets(b.Sketch()), "%+v and %+v", a, b)
			met++
		} else if !a.Sketch().Meets(b.Sketch()) {
			passed++
		}
		require.False(t, a.Sketch().Meets(0))
	}
	require.Greater(t, min(met, passed), 200)
}

// Replicas agree on a verdict only if these hold.
func TestASearchCostsTheSameWhateverTheHistoryAndPairsCostsNoLess(t *testing.T) {
	origins := []geo.LngLat{{}, {Lat: 90}, {Lng: 30, Lat: -89.9}, {Lng: 180, Lat: 60}, {Lng: -93.2, Lat: 44.9}}
	rapid.Check(t, func(t *rapid.T) {
		r := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), rapid.Uint64().Draw(t, "stream")))
		s := sky{r, origins[r.IntN(len(origins))], 10 * math.Pow(2e4, r.Float64()), second * math.Pow(1e7, r.Float64())}
		worn, fresh := New[*geo.Plan](), New[*geo.Plan]()
		var plans []*geo.Plan
		var passing []Handle
		for range 1 + r.IntN(120) {
			p := s.stacked(t)
			plans, passing = append(plans, p), append(passing, worn.Insert(s.stacked(t), nil))
			worn.Insert(p, p)
		}
		for _, h := range passing {
			worn.Remove(h)
		}
		for _, p := range slices.Backward(plans) {
			fresh.Insert(p, p)
		}
		for range 10 {
			p, arrival := s.stacked(t), s.stacked(t)
			seen, cost := seek(worn, p)
			seenFresh, costFresh := seek(fresh, p)
			require.Equal(t, seen, seenFresh)
			require.Equal(t, cost, costFresh)
			generous := geo.GenerousMeter(math.MaxInt64)
			new(Seeker[*geo.Plan]).Seek(worn, p, generous, func(Candidate[*geo.Plan]) {})
			require.GreaterOrEqual(t, generous.Spent(), cost)

			sh, other, m := NewShape(p), NewShape(arrival), geo.NewMeter(math.MaxInt64)
			paired := map[Candidate[*geo.Plan]]int{}
			if bounds, halo := sh.Bounds(), other.Halo(); bounds.Meets(&halo) {
				sh.Pairs(other, 0, m, func(i, j int) bool { paired[Candidate[*geo.Plan]{arrival, uint16(i), uint16(j)}]++; return true })
			}
			h := fresh.Insert(arrival, arrival)
			seenAfter, costAfter := seek(fresh, p)
			checkSearchEach(t, fresh, p)
			fresh.Remove(h)
			require.GreaterOrEqual(t, costAfter, cost)
			require.LessOrEqual(t, costAfter, cost+m.Spent())
			for c := range seenAfter {
				require.Equal(t, 1, seen[c]+paired[c])
			}
			for i := range p.Len() {
				for j := range arrival.Len() {
					if geo.Overlap(p, i, arrival, j) {
						require.Equal(t, 1, seenAfter[Candidate[*geo.Plan]{arrival, p.Stack(i)[0], arrival.Stack(j)[0]}])
					}
				}
			}
		}
	})
}

func TestAMeterStopsASearchThatFindsNothing(t *testing.T) {
	var x Index[int]
	for i := range 100_000 { // above and below, so that no page can be passed over
		x.Insert(mustPlan(t, geo.Volume{Center: offset(metro, float64(i%300), 0), RadiusM: 30}, float64(i/300%2)*200, today, today+hour), i)
	}
	m := geo.NewMeter(100_000)
	new(Seeker[int]).Seek(&x, mustPlan(t, geo.Volume{Center: metro, RadiusM: 30}, 100, today, today+hour), m, func(Candidate[int]) { t.Fail() })
	require.True(t, m.Over())
}
