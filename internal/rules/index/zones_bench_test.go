package index

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/internal/rules/geo"
)

// zone is a permanent restriction in a country 500 km square, with the metro in its middle.
// Most are small, and a few are tens of kilometres wide with thousands of vertices. One in ten has daily times.
func zone(r *rand.Rand) *Commit {
	x, y, radiusM := r.Float64()*500_000-200_000, r.Float64()*500_000-200_000, 100*math.Pow(200, math.Pow(r.Float64(), 6))
	v := geo.Volume{Polygon: make([]geo.LngLat, 8+int(radiusM/10)), FloorM: geo.MinAltitudeM, CeilingM: 500, End: NoEnd}
	for i := range v.Polygon {
		sin, cos := math.Sincos(2 * math.Pi * float64(i) / float64(len(v.Polygon)))
		reachM := radiusM * (1 + 0.2*sin*cos + 0.01*r.Float64())
		v.Polygon[i] = at(x+cos*reachM, y+sin*reachM)
	}
	volumes := []geo.Volume{v}
	for day := int64(0); day < 70 && int(x)%10 == 0 && len(v.Polygon) < 250; day++ {
		volumes[0].Start = t0 + 70*24*hour
		v.Start, v.End = t0+day*24*hour, t0+day*24*hour+2*hour
		volumes = append(volumes, v)
	}
	return restriction(r.Uint64(), volumes...).with(func(c *Commit) { c.Notice = &Notice{} })
}

// BenchmarkAmongZones clears the same flights in two copies of a metro, by turns. One
// has a country's zones, which the flights miss. Run it with -benchtime 20000x.
func BenchmarkAmongZones(b *testing.B) {
	for _, zones := range []int{0, 3000, 20_000} {
		b.Run(fmt.Sprint("zones=", zones), func(b *testing.B) {
			m, zoned := newMetro(b, 300_000), newPool(b)
			require.NoError(b, zoned.Restore(bytes.NewReader(m.snapshot()), m.Hash()))
			require.NoError(b, m.Restore(bytes.NewReader(m.snapshot()), m.Hash()))
			for range zones {
				zoned.file("a", zone(m.rng))
			}
			var took [2]time.Duration
			for cleared := 0; cleared < b.N; {
				c := m.commit(false)
				if zoned.Check("b", c).Outcome != Done {
					continue
				}
				m.Check("b", c) // Both copies now have this part of the sky in the cache.
				for turn := range 2 {
					i := (turn + cleared) % 2
					p := []pool{m.pool, zoned}[i]
					command, began := Encode(p.fresh(c)), time.Now()
					v := p.Apply("b", p.Prepare("b", command)).(*Verdict)
					took[i] += time.Since(began)
					require.Equal(b, Created, v.Outcome)
					if cleared%1000 == 0 {
						p.tick(p.Now() - t0 + second)
					}
				}
				cleared++
			}
			b.ReportMetric(float64(took[0].Nanoseconds())/float64(b.N), "ns/without")
			b.ReportMetric(float64(took[1].Nanoseconds())/float64(b.N), "ns/with")
			b.ReportMetric(0, "ns/op")
		})
	}
}
