package space

import (
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
)

// traffic is four hours of a metro 120 km across. A fifth of flights leave five
// hubs, the first of them far the busiest; the rest thin out from the centre.
type traffic struct{ *rand.Rand }

func (r traffic) place(hub bool) (x, y float64) {
	if hub {
		k := math.Floor(5 * math.Pow(r.Float64(), 2))
		return 7000*k + 100*float64(r.IntN(6)), -5000*k + 100*float64(r.IntN(6))
	}
	return 20_000 * r.NormFloat64(), 20_000 * r.NormFloat64()
}

func (r traffic) flight(b *testing.B, hub bool) *geo.Plan {
	x, y := r.place(hub)
	heading, floorM, at := 7*r.Float64(), 30*float64(r.IntN(8)), today+r.Int64N(4*hour)
	volumes := make([]geo.Volume, 5+r.IntN(11))
	for i := range volumes {
		lengthM := 100 + 900*r.Float64()
		v := strip(metro, x, y, heading, lengthM, 40)
		v.FloorM, v.CeilingM, v.Start, v.End = floorM, floorM+30, at-15*second, at+int64(lengthM/20*second)+15*second
		x, y, at = x+lengthM*math.Cos(heading), y+lengthM*math.Sin(heading), v.End-15*second
		volumes[i], heading = v, heading+0.3*r.NormFloat64()
	}
	p, err := geo.NewPlan(volumes)
	require.NoError(b, err)
	return p
}

func (r traffic) mixed(b *testing.B) *geo.Plan { return r.flight(b, r.IntN(5) == 0) }

func (r traffic) area(b *testing.B, hub bool, sideM float64) *geo.Plan {
	x, y := r.place(hub)
	v := strip(metro, x-sideM/2, y, 0, sideM, sideM)
	v.FloorM, v.CeilingM, v.Start = math.Inf(-1), math.Inf(1), today+r.Int64N(4*hour)
	v.End = v.Start + 10*minute
	p, err := geo.NewArea(v)
	require.NoError(b, err)
	return p
}

// awkward is a 60 km thin diagonal, or a small circle, and lasts three weeks.
func (r traffic) awkward(b *testing.B) *geo.Plan {
	x, y := r.place(false)
	v := strip(metro, x, y, 7*r.Float64(), 60_000, 40)
	if r.IntN(2) == 0 {
		v = geo.Volume{Center: offset(metro, x, y), RadiusM: 50}
	}
	return mustPlan(b, v, 30*float64(r.IntN(8)), today-hour, today+500*hour)
}

// crowded is a small circle in one square kilometre and one quarter of an hour.
func (r traffic) crowded(b *testing.B) *geo.Plan {
	v := geo.Volume{Center: offset(metro, 1000*r.Float64(), 1000*r.Float64()), RadiusM: 3}
	return mustPlan(b, v, 30*float64(r.IntN(8)), today, today+15*minute)
}

func heapBytes() float64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkIndex reports times for each volume searched with or changed. A search
// includes the exact test of each candidate.
func BenchmarkIndex(b *testing.B) {
	r := traffic{rand.New(rand.NewPCG(rand.Uint64(), 0))}
	for _, load := range []struct {
		name            string
		flights, others int
		other           func(*testing.B) *geo.Plan
	}{
		{"300k", 30_000, 0, nil}, {"300k+awkward", 30_000, 4000, r.awkward},
		{"300k+crowd", 30_000, 50_000, r.crowded}, {"3M", 300_000, 0, nil},
	} {
		b.Run(load.name, func(b *testing.B) {
			empty := heapBytes()
			x, handles := New[*geo.Plan](), make([]Handle, load.flights)
			for k := range 2 * load.flights { // the second round replaces plans at random
				if k >= load.flights {
					k = r.IntN(load.flights)
					x.Remove(handles[k])
				}
				p := r.mixed(b)
				handles[k] = x.Insert(p, p)
			}
			bytes := (heapBytes() - empty) / float64(10*load.flights)
			for range load.others {
				p := load.other(b)
				x.Insert(p, p)
			}
			benchmarkSearch(b, "flight", x, 20_000, func() *geo.Plan { return r.flight(b, false) })
			benchmarkSearch(b, "hub-flight", x, 5000, func() *geo.Plan { return r.flight(b, true) })
			benchmarkSearch(b, "query", x, 50_000, func() *geo.Plan { return r.area(b, false, 1000) })
			benchmarkSearch(b, "hub-query", x, 1000, func() *geo.Plan { return r.area(b, true, 1000) })
			benchmarkSearch(b, "metro-query", x, 10, func() *geo.Plan { return r.area(b, true, 150_000) })
			if load.other != nil {
				benchmarkSearch(b, "other", x, 1000, func() *geo.Plan { return load.other(b) })
			}
			b.Run("change", func(b *testing.B) {
				benchmarkChange(b, r, x, handles)
				b.ReportMetric(bytes, "B/volume-with-plan")
			})
		})
	}
}

func benchmarkSearch(b *testing.B, name string, x *Index[*geo.Plan], n int, draw func() *geo.Plan) {
	b.Run(name, func(b *testing.B) {
		plans := make([]*geo.Plan, n)
		for k := range plans {
			plans[k] = draw()
		}
		var candidates, overlaps float64
		for k, i := 0, 0; b.Loop(); i++ {
			if i == plans[k].Len() {
				k, i = (k+1)%n, 0
			}
			start, end := plans[k].Times(i)
			x.Search(plans[k], i, start, end, func(other *geo.Plan, j int) bool {
				if candidates++; geo.Overlap(plans[k], i, other, j) {
					overlaps++
				}
				return true
			})
		}
		b.ReportMetric(candidates/float64(b.N), "candidates")
		b.ReportMetric(overlaps/float64(b.N), "overlaps")
	})
}

func benchmarkChange(b *testing.B, r traffic, x *Index[*geo.Plan], handles []Handle) {
	var removing, inserting time.Duration
	volumes := 0
	for b.Loop() {
		k, p := r.IntN(len(handles)), r.mixed(b)
		began := time.Now()
		x.Remove(handles[k])
		removed := time.Now()
		handles[k] = x.Insert(p, p)
		removing, inserting, volumes = removing+removed.Sub(began), inserting+time.Since(removed), volumes+p.Len()
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(inserting)/float64(volumes), "ns/insert")
	b.ReportMetric(float64(removing)/float64(volumes), "ns/remove")
}
