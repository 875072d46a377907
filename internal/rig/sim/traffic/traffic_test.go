package traffic

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/admin/pool"
	"github.com/airpact/airpact/internal/rig/sim/meter"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/space"
)

var first = time.Date(2027, 3, 1, 12, 0, 0, 0, time.UTC)

func larkmoor(t testing.TB, scale float64, seed uint64) *Metro {
	var providers []client.PoolProvider
	for _, region := range pool.Larkmoor() {
		providers = append(providers, client.PoolProvider{ID: region.ID, Region: region.Polygon})
	}
	m, err := NewMetro(providers, scale, seed, first)
	require.NoError(t, err)
	return m
}

func schedule(t testing.TB, scale float64, seed uint64, length time.Duration) (*Metro, *Schedule) {
	m := larkmoor(t, scale, seed)
	due := meter.Arrivals(Rand(seed, "writes", 0), 1500*scale, length)
	s, err := m.Schedule(t.Context(), Mix{Seed: seed, LiveVolumes: int(300_000 * scale), Due: due, CorridorShare: PeakCorridorShare})
	require.NoError(t, err)
	return m, s
}

// The schedule is replayed one write at a time, as a pool would apply it.
func TestScheduleHasThePeaksMix(t *testing.T) {
	m, s := schedule(t, 0.2, 1, time.Minute)
	sky, live := planner{m, space.New[*booking]()}, make([]booking, s.Flights)
	volumes := 0
	apply := func(w Write) (refused bool) {
		b := &live[w.Flight]
		for i := 0; w.Plan != nil && i < w.Plan.Len(); i++ {
			if sky.blocked(w.Plan, i, b) {
				return true
			}
		}
		if b.plan != nil {
			sky.sky.Remove(b.handle)
			volumes -= b.plan.Len()
		}
		if b.plan = w.Plan; b.plan != nil {
			b.handle = sky.sky.Insert(b.plan, b)
			volumes += b.plan.Len()
		}
		return false
	}
	for _, w := range s.Preload {
		apply(w)
	}
	require.InEpsilon(t, 60_000, volumes, 0.02)

	var changed, cancelled, refused, crossing, corridors, ordinary, ordinaryVolumes float64
	for _, w := range s.Writes {
		changed += one(w.Plan != nil && live[w.Flight].plan != nil)
		cancelled += one(w.Plan == nil)
		crossing += one(w.Plan != nil && len(m.Legs(w.Plan)) > 1)
		corridors += one(w.Class == Corridor)
		if w.Plan != nil && w.Class == Ordinary {
			require.True(t, w.Plan.Len() >= 5 && w.Plan.Len() <= 20)
			ordinary, ordinaryVolumes = ordinary+1, ordinaryVolumes+float64(w.Plan.Len())
		}
		refused += one(apply(w))
	}
	writes := float64(len(s.Writes))
	require.InDelta(t, 0.4, changed/writes, 0.02)
	require.InDelta(t, 0.3, cancelled/writes, 0.02)
	require.InDelta(t, 0.05, refused/(writes-cancelled), 0.01)
	require.InDelta(t, 0.2, crossing/(writes-cancelled), 0.015)
	require.InDelta(t, 0.005, corridors/writes, 0.002)
	require.InDelta(t, 10, ordinaryVolumes/ordinary, 0.7)
	require.InEpsilon(t, 60_000, volumes, 0.06)
}

// Load machines of different sizes must draw the same schedule.
func TestScheduleDependsOnlyOnItsSeed(t *testing.T) {
	_, want := schedule(t, 0.05, 7, 10*time.Second)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	_, same := schedule(t, 0.05, 7, 10*time.Second)
	_, other := schedule(t, 0.05, 8, 10*time.Second)
	require.True(t, want.Flights > 0)
	require.Equal(t, want, same)
	require.NotEqual(t, Volumes(want.Preload[0].Plan), Volumes(other.Preload[0].Plan))
}

func TestADroneOnItsTrackIsInsideItsVolumes(t *testing.T) {
	m := larkmoor(t, 1, 1)
	inside, reports := 0, 0
	for i := range 200 {
		trip := m.Trip(Rand(1, "trip", i), i%5, i%2 == 0)
		plan, err := geo.NewPlan(trip.Volumes(first))
		require.NoError(t, err)
		for after := 1234567 * time.Microsecond; after < min(trip.Length(), 10*time.Minute); after += 7 * time.Second {
			at, altitudeM := trip.Position(after, 0)
			reports++
			inside += int(one(plan.Contains(at, altitudeM, first.Add(after).UnixMicro())))
		}
	}
	require.InEpsilon(t, reports, inside, 0.001) // a report right on the joint of two volumes may round either way
}

func BenchmarkSchedule(b *testing.B) {
	for _, scale := range []float64{1, 10} {
		b.Run(fmt.Sprint("scale=", scale), func(b *testing.B) {
			for b.Loop() {
				schedule(b, scale, 1, time.Minute)
			}
		})
	}
}
