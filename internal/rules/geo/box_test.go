package geo

import (
	"math"
	"testing"
)

// Meets adds margins where it might compare ends. The sums must not overflow, and must wrap as longitudes do.
func TestBoxesMeetWhereTheirEndsSaySo(t *testing.T) {
	lngs := []uint32{0, 1, 2, 3, 1<<31 - 1, 1 << 31, fullWidth - 2, fullWidth - 1, fullWidth}
	lats := []int32{math.MinInt32, 0, 1, math.MaxInt32}
	var boxes []Box
	for n := range len(lngs) * len(lngs) {
		for k := range len(lats) * len(lats) {
			boxes = append(boxes, Box{lngs[n/len(lngs)], lngs[n%len(lngs)], lats[k/len(lats)], lats[k%len(lats)]})
		}
	}
	for _, b := range boxes {
		for _, c := range boxes {
			inLatitude := b.South <= c.North && c.South <= b.North
			inLongitude := c.West-b.West <= b.Width || b.West-c.West <= c.Width
			if got := b.Meets(c); got != (inLatitude && inLongitude) {
				t.Fatalf("%+v meets %+v: %v", b, c, got)
			}
		}
	}
}
