package geo

import (
	"math"
	"math/rand/v2"
	"testing"
)

// flights are ten-volume chains of diagonal rectangles, all near one place.
func flights(b *testing.B, n int, decimals int) []*Plan {
	r := rand.New(rand.NewPCG(rand.Uint64(), 0))
	plans := make([]*Plan, n)
	for f := range plans {
		origin := nearby(r, metro, 300)
		sin, cos := math.Sincos(7 * r.Float64())
		at := func(x, y float64) LngLat {
			p, scale := place(origin, x*cos-y*sin, x*sin+y*cos), math.Pow10(decimals)
			return LngLat{math.Round(p.Lng*scale) / scale, math.Round(p.Lat*scale) / scale}
		}
		volumes := make([]Volume, 10)
		for i := range volumes {
			x := 400 * float64(i)
			volumes[i] = polygon(at(x, -20), at(x+420, -20), at(x+420, 20), at(x, 20))
			volumes[i].Start -= r.Int64N(hour)
		}
		plans[f] = mustPlan(b, volumes...)
	}
	return plans
}

func BenchmarkFlight(b *testing.B) {
	plans, short := flights(b, 1024, 15), flights(b, 1024, 7)
	encoded := make([][]byte, len(plans))
	for f, p := range plans {
		encoded[f] = p.AppendBinary(nil)
	}
	regions, buffer := threeRegions(b), make([]byte, 0, 4096)
	each := func(name string, run func(f int)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for f := 0; b.Loop(); f++ {
				run(f % len(plans))
			}
		})
	}
	each("decode-10-volumes", func(f int) { _, _ = decodePlan(encoded[f]) })
	each("legs-10-volumes", func(f int) { regions.Legs(plans[f]) })
	each("overlap", func(f int) { Overlap(plans[f], 0, plans[f^1], 0) })
	each("json-15-decimals", func(f int) { plans[f].AppendVolumeJSON(buffer, f%10) })
	each("json-7-decimals", func(f int) { short[f].AppendVolumeJSON(buffer, f%10) })
}

// Each pair interlocks without touching, so no test can stop early.
func BenchmarkTenThousandCorners(b *testing.B) {
	for name, pair := range map[string][]Volume{
		"spirals": {spiral(10_000, 0), spiral(10_000, 5)},
		"combs":   {comb(9_999, 1), comb(9_999, -1)},
	} {
		p := mustPlan(b, pair...)
		small := mustPlan(b, rectangle(metro, 20_000, 0, 20_040, 400), rectangle(metro, 3000, 0, 3040, 400))
		each := func(what string, run func()) {
			b.Run(name+"/"+what, func(b *testing.B) {
				for b.Loop() {
					run()
				}
			})
		}
		each("prepare", func() { _, _ = NewPlan(pair[:1]) })
		each("overlap", func() { Overlap(p, 0, p, 1) })
		each("against-small", func() { _ = Overlap(p, 0, small, 0) || Overlap(p, 0, small, 1) })
	}
}
