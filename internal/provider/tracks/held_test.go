package tracks

import (
	"math/rand/v2"
	"testing"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// BenchmarkHeld is what a shipping node does every 3 s, for 1,000 drones that are half way through their pieces.
func BenchmarkHeld(b *testing.B) {
	k, random := New(Config{}), rand.New(rand.NewPCG(1, 1))
	for i := range 1000 {
		for _, r := range wander(random, geo.LngLat{Lng: 1, Lat: 1}, 30, 1) {
			k.Hear(index.ID{byte(i), byte(i >> 8)}, r)
		}
	}
	var size int
	for b.Loop() {
		size = 0
		for _, put := range k.inMemory(0, func(index.ID, span) bool { return true }).pieces {
			size += 2*len(put.Key) + len(put.Value) // The last one's key is deleted.
		}
	}
	b.ReportMetric(float64(size)/1000, "bytes/drone")
}
