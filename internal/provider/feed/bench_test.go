package feed

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rig/sim/meter"
	"github.com/airpact/airpact/internal/rig/sim/traffic"
	"github.com/airpact/airpact/internal/rules/geo"
)

// BenchmarkMatch matches the peak's changes against one reader's standing subscriptions. Run it with -cpu 1.
func BenchmarkMatch(b *testing.B) {
	providers := []client.PoolProvider{{ID: "metro", Region: []client.LngLat{{-97.69, 38.05}, {-96.31, 38.05}, {-96.31, 38.95}, {-97.69, 38.95}}}}
	for _, count := range []int{8, 30, 200, 500, 1000, 2000, 20_000, 40_000} {
		scale := max(1, count/2000)
		b.Run(fmt.Sprint(count, " subscriptions"), func(b *testing.B) {
			const seed = 8101
			metro, err := traffic.NewMetro(providers, float64(scale), seed, time.Now())
			require.NoError(b, err)
			m := newMatcher()
			for i := range count {
				v, _ := metro.Query(traffic.Rand(seed, "subscription", i))
				v.Start, v.End, v.FloorM, v.CeilingM = geo.Always, geo.Forever, math.Inf(-1), math.Inf(1)
				area, err := geo.NewArea(v)
				require.NoError(b, err)
				m.add(fmt.Sprint("s", i), area)
			}
			schedule, err := metro.Schedule(b.Context(), traffic.Mix{
				Seed: seed, LiveVolumes: 30_000, CorridorShare: traffic.PeakCorridorShare,
				Due: meter.Arrivals(traffic.Rand(seed, "writes", 0), 1500, 4*time.Second),
			})
			require.NoError(b, err)
			plans := map[int]*geo.Plan{}
			var changes []*record
			for _, w := range slices.Concat(schedule.Preload, schedule.Writes) {
				changes, plans[w.Flight] = append(changes, &record{arriving: w.Plan, leaving: plans[w.Flight]}), w.Plan
			}
			changes = changes[len(schedule.Preload):]
			matched := 0
			for i := 0; b.Loop(); i++ {
				found := m.match(changes[i%len(changes):][:1])[0]
				matched += len(found.put) + len(found.removed)
			}
			b.ReportMetric(float64(matched)/float64(b.N), "matches/op")
		})
	}
}
