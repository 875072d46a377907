package charter

import (
	"math"

	"github.com/airpact/airpact/internal/rules/geo"
)

const (
	// defaultHeldHours is how long one provider could hold all of the pool's regions. Larkmoor's
	// quota is then some eighty times what a provider holds at twenty times the peak.
	defaultHeldHours = 6
	// leastHeldKm2Hours is the default of a pool with little or no area.
	leastHeldKm2Hours = 20_000
)

// defaultQuotas leave one provider room for several times the whole of a pool that
// takes 30,000 writes a second and holds 6 million volumes. Held airspace follows from the regions' area.
func defaultQuotas(regions []geo.Region) Quotas {
	km2 := 0.0
	for _, region := range regions {
		area, err := geo.NewArea(geo.Volume{Polygon: region.Polygon, FloorM: math.Inf(-1), CeilingM: math.Inf(1), Start: geo.Always, End: geo.Forever})
		if err == nil { // Validate says what is wrong with any other.
			km2 += area.AreaKm2(0)
		}
	}
	held := min(max(int64(km2*defaultHeldHours/1000)*1000, leastHeldKm2Hours), maxQuota)
	return Quotas{HeldKm2Hours: held, StoredMiB: 2048, Hazards: 10_000, WritesPerSecond: 100_000}
}
