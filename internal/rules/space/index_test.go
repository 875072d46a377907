package space

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/airpact/airpact/internal/base/effort"
	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	second = 1_000_000
	minute = 60 * second
	hour   = 60 * minute
	today  = 1_800_000_000 * second
)

// offset moves by metres east and north on a tangent plane, so it works at a pole.
func offset(from geo.LngLat, east, north float64) geo.LngLat {
	sin, cos := math.Sincos(from.Lat * math.Pi / 180)
	x, y, z := 6371e3*cos-north*sin, east, 6371e3*sin+north*cos
	return geo.LngLat{
		Lng: math.Remainder(from.Lng+math.Atan2(y, x)*180/math.Pi, 360),
		Lat: math.Atan2(z, math.Hypot(x, y)) * 180 / math.Pi,
	}
}

// strip is a rectangle from (x, y) along a heading.
func strip(origin geo.LngLat, x, y, heading, lengthM, widthM float64) geo.Volume {
	sin, cos := math.Sincos(heading)
	at := func(along, across float64) geo.LngLat {
		return offset(origin, x+along*cos-across*sin, y+along*sin+across*cos)
	}
	return geo.Volume{Polygon: []geo.LngLat{at(0, -widthM/2), at(lengthM, -widthM/2), at(lengthM, widthM/2), at(0, widthM/2)}}
}

// sky draws volumes of every size and length of life round one place.
type sky struct {
	*rand.Rand
	origin        geo.LngLat
	sizeM, spanUs float64
}

func (s sky) volume() geo.Volume {
	x, y := s.sizeM*(s.Float64()-0.5), s.sizeM*(s.Float64()-0.5)
	lengthM := 1 + s.sizeM*math.Pow(s.Float64(), 3)
	if s.IntN(30) == 0 {
		lengthM = math.Pow(1e6, s.Float64())
	}
	v := strip(s.origin, x, y, 7*s.Float64(), lengthM, 0.1+lengthM*math.Pow(s.Float64(), 6))
	if s.IntN(5) == 0 {
		v = geo.Volume{Center: offset(s.origin, x, y), RadiusM: lengthM / 4}
	}
	if v.Polygon != nil && s.IntN(5) == 0 { // a thin chevron, whose box is nearly all empty
		at := func(east, north float64) geo.LngLat { return offset(s.origin, x+east*lengthM, y+north*lengthM) }
		v.Polygon = []geo.LngLat{at(0, 0), at(0.5, 0.8), at(1, 0), at(0.5, 0.7)}
	}
	v.FloorM = []float64{0, 29.5, 30, 59.9, 40_000}[s.IntN(5)]
	v.CeilingM = v.FloorM + 30
	v.Start = today + int64(s.spanUs*s.Float64())
	v.End = v.Start + 1 + int64(s.spanUs*math.Pow(s.Float64(), 8))
	return v
}

func (s sky) plan(t require.TestingT) *geo.Plan {
	volumes := make([]geo.Volume, 1+s.IntN(6))
	for i := range volumes {
		volumes[i] = s.volume()
	}
	p, err := geo.NewPlan(volumes)
	if v := volumes[0]; s.IntN(10) == 0 {
		v.FloorM, v.Start = math.Inf(-1), []int64{geo.Always, -hour, v.Start}[s.IntN(3)]
		v.CeilingM, v.End = math.Inf(1), []int64{geo.Forever, 5 * today, v.End}[s.IntN(3)]
		p, err = geo.NewArea(v)
	}
	require.NoError(t, err)
	return p
}

type found struct {
	plan   *geo.Plan
	volume int
}

func checkSearch(t *rapid.T, x *Index[*geo.Plan], live map[*geo.Plan]Handle, p *geo.Plan) {
	seen := map[found]bool{}
	start, end := p.Times(0)
	x.Search(p, 0, start, end, func(other *geo.Plan, j int) bool {
		if seen[found{other, j}] || live[other] == 0 {
			t.Fatalf("repeated or removed: %v", other.Volume(j))
		}
		seen[found{other, j}] = true
		return true
	})
	for other := range live {
		for j := range other.Len() {
			if geo.Overlap(p, 0, other, j) && !seen[found{other, j}] {
				t.Fatalf("%v missed %v", p.Volume(0), other.Volume(j))
			}
		}
	}
	visits := 0
	x.Search(p, 0, start, end, func(*geo.Plan, int) bool { visits++; return false })
	require.Equal(t, min(1, len(seen)), visits)
}

// route draws volumes that follow each other, with now and then a leap.
func (s sky) route(t require.TestingT) *geo.Plan {
	volumes, stepM := make([]geo.Volume, 1+s.IntN(40)), min(s.sizeM/10, 1000)
	var x, y, heading float64
	var start int64
	for i := range volumes {
		v := s.volume()
		if i == 0 || s.IntN(10) == 0 {
			x, y, start, volumes[i] = s.sizeM*(s.Float64()-0.5), s.sizeM*(s.Float64()-0.5), v.Start, v
			continue
		}
		heading += s.NormFloat64()
		v.Polygon, v.RadiusM = strip(s.origin, x, y, heading, stepM, stepM/10).Polygon, 0
		v.Start, v.End = start, start+1+s.Int64N(minute)
		x, y, start, volumes[i] = x+stepM*math.Cos(heading), y+stepM*math.Sin(heading), v.End, v
	}
	p, err := geo.NewPlan(volumes)
	require.NoError(t, err)
	return p
}

// SearchEach visits the volumes of each stack that Near does.
func (x *Index[T]) SearchEach(p *geo.Plan, visit func(i int, value T, volume int) bool) {
	x.Near(p, func(i int, h Handle, leader int) {
		x.slot(h).each(leader, p.Extent(i), func(value T, volume int) bool { return visit(i, value, volume) })
	})
}

func checkSearchEach(t *rapid.T, x *Index[*geo.Plan], p *geo.Plan) {
	meets := func(i int, other *geo.Plan, j int) bool {
		start, end := p.Times(i)
		begins, ends := other.Times(j)
		return start < ends && begins < end && geo.OverlapInSpace(p, i, other, j)
	}
	want, got := make([]map[found]int, p.Len()), make([]map[found]int, p.Len())
	for i := range want {
		want[i], got[i] = map[found]int{}, map[found]int{}
		start, end := p.Times(i)
		x.Search(p, i, start, end, func(other *geo.Plan, j int) bool {
			if meets(i, other, j) {
				want[i][found{other, j}] = 1
			}
			return true
		})
	}
	x.SearchEach(p, func(i int, other *geo.Plan, j int) bool {
		if meets(i, other, j) {
			got[i][found{other, j}]++
		}
		return true
	})
	require.True(t, slices.EqualFunc(want, got, maps.Equal))
}

func TestSearchMatchesBruteForce(t *testing.T) {
	origins := []geo.LngLat{{}, {Lat: 90}, {Lng: 30, Lat: -89.9}, {Lng: 180, Lat: 60}, {Lng: -93.2, Lat: 44.9}, {Lng: 45, Lat: -73}}
	changes := 1500
	if effort.Long() {
		changes *= 10
	}
	rapid.Check(t, func(t *rapid.T) {
		r := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), rapid.Uint64().Draw(t, "stream")))
		s := sky{r, origins[r.IntN(len(origins))], 10 * math.Pow(2e4, r.Float64()), second * math.Pow(1e7, r.Float64())}
		x, live := New[*geo.Plan](), map[*geo.Plan]Handle{}
		plans := make([]*geo.Plan, r.IntN(2)*r.IntN(changes/2)) // Half of the indexes begin by being loaded.
		for n := range plans {
			plans[n] = s.plan(t)
			live[plans[n]] = Handle(n + 1)
		}
		x.Load(plans, func(p *geo.Plan) *geo.Plan { return p })
		for step := 0; step < changes || len(plans) > 0; step++ {
			if step < changes && (len(plans) == 0 || r.IntN(4) > 0) {
				p := s.plan(t)
				plans, live[p] = append(plans, p), x.Insert(p, p)
			} else {
				k, last := r.IntN(len(plans)), len(plans)-1
				x.Remove(live[plans[k]])
				delete(live, plans[k])
				plans[k], plans = plans[last], plans[:last]
			}
			if step%20 == 0 {
				checkSearch(t, x, live, s.plan(t))
			}
			if step%100 == 0 {
				checkSearchEach(t, x, s.route(t))
			}
		}
		for level := range x.grids {
			require.Nil(t, x.grids[level].Load(), "an emptied index holds nothing")
		}
	})
}

func mustPlan(t require.TestingT, v geo.Volume, floorM float64, start, end int64) *geo.Plan {
	v.FloorM, v.CeilingM, v.Start, v.End = floorM, floorM+30, start, end
	p, err := geo.NewPlan([]geo.Volume{v})
	require.NoError(t, err)
	return p
}

func candidates(x *Index[int], p *geo.Plan) (values []int) {
	start, end := p.Span()
	x.Search(p, 0, start, end, func(value, _ int) bool { values = append(values, value); return true })
	return values
}

var metro = geo.LngLat{Lng: -93.2, Lat: 44.9}

func TestMoreThanTenThousandInOnePlace(t *testing.T) {
	var x Index[int]
	p := mustPlan(t, geo.Volume{Center: metro, RadiusM: 30}, 0, today, today+hour)
	for range 12_000 {
		x.Insert(p, 1)
	}
	require.Len(t, candidates(&x, p), 12_000)
}

func TestWhatIsPlainlyApartIsNoCandidate(t *testing.T) {
	pad := geo.Volume{Center: offset(metro, 30_000, 10_000), RadiusM: 30}
	diagonal := mustPlan(t, strip(metro, 0, 0, math.Pi/4, 60_000, 40), 0, today, today+hour)
	var x Index[int]
	x.Insert(diagonal, 1)
	x.Insert(mustPlan(t, pad, 30, today, today+hour), 2)
	x.Insert(mustPlan(t, pad, 0, today+hour+2*second, today+500*hour), 3)
	p := mustPlan(t, pad, 0, today, today+hour)
	x.Insert(p, 4)
	require.Equal(t, []int{4}, candidates(&x, p))
	require.Equal(t, []int{1}, candidates(&x, diagonal))
}

func TestWhatIsFarInsideARingIsNoCandidate(t *testing.T) {
	var x Index[int]
	x.Insert(mustPlan(t, geo.Volume{Center: metro, RadiusM: 30}, 0, today, today+hour), 1)
	x.Insert(mustPlan(t, geo.Volume{Center: offset(metro, 0, 30_500), RadiusM: 30}, 0, today, today+hour), 2)
	var ring geo.Volume
	for k := range 200 {
		radiusM, turn := 30_000.0, 0.06*float64(k)
		if k >= 100 {
			radiusM, turn = 31_000, 0.06*float64(199-k)
		}
		ring.Polygon = append(ring.Polygon, offset(metro, radiusM*math.Cos(turn), radiusM*math.Sin(turn)))
	}
	require.Equal(t, []int{2}, candidates(&x, mustPlan(t, ring, 0, today, today+hour)))
}
