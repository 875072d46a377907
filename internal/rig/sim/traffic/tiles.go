package traffic

// This file gives each of the nation's providers a region. A region is one polygon, so it
// cannot follow a provider's metros. The regions tile the country instead.

import (
	"math"

	"github.com/paulmach/orb"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
)

// NationRegions returns a region for each provider. Their borders run through metros where they can, so that
// flights cross them. A few providers cannot cover the country, since a polygon's size is limited.
func NationRegions(providers int) (regions [][]client.LngLat) {
	for _, tile := range cut(nationBound, providers, metroCentres()) {
		for !fits(outline(tile)) {
			tile = shrunk(tile)
		}
		regions = append(regions, outline(tile))
	}
	return regions
}

// cut splits a box into tiles of about one size.
func cut(box orb.Bound, count int, centres []orb.Point) []orb.Bound {
	if count == 1 {
		return []orb.Bound{box}
	}
	axis := longAxis(box)
	side := box.Max[axis] - box.Min[axis]
	even := box.Min[axis] + side*float64(count/2)/float64(count)
	at, furthest := even, side/4
	for _, centre := range centres {
		if off := math.Abs(centre[axis] - even); box.Contains(centre) && off < furthest {
			at, furthest = centre[axis], off
		}
	}
	low, high := box, box
	low.Max[axis], high.Min[axis] = at, at
	return append(cut(low, count/2, centres), cut(high, count-count/2, centres)...)
}

// shrunk takes a little off both ends of a box's long side.
func shrunk(box orb.Bound) orb.Bound {
	axis := longAxis(box)
	box.Min[axis], box.Max[axis] = box.Min[axis]+0.1, box.Max[axis]-0.1
	return box
}

// longAxis is 0 for a box that is wider than it is high, and else 1.
func longAxis(box orb.Bound) int {
	if (box.Right()-box.Left())*math.Cos(box.Center().Lat()*math.Pi/180) > box.Top()-box.Bottom() {
		return 0
	}
	return 1
}

// outline starts in the middle of a long side, since a polygon's reach is counted from its first vertex.
// An edge is the shortest way between its ends, so a side that runs east has a vertex at each half degree.
func outline(box orb.Bound) (ring []client.LngLat) {
	const apart = 0.5
	lngs := []float64{box.Left()}
	for lng := math.Ceil(box.Left()/apart+0.01) * apart; lng < box.Right()-0.01; lng += apart {
		lngs = append(lngs, lng)
	}
	lngs = append(lngs, box.Right())
	for _, lng := range lngs {
		ring = append(ring, client.LngLat{lng, box.Bottom()})
	}
	for i := range lngs {
		ring = append(ring, client.LngLat{lngs[len(lngs)-1-i], box.Top()})
	}
	if longAxis(box) == 0 {
		return append(ring[len(lngs)/2:], ring[:len(lngs)/2]...)
	}
	return append([]client.LngLat{{box.Left(), box.Center().Lat()}}, ring...)
}

func fits(ring []client.LngLat) bool {
	var region geo.Region
	for _, at := range ring {
		region.Polygon = append(region.Polygon, geo.LngLat{Lng: at[0], Lat: at[1]})
	}
	_, err := geo.NewRegions([]geo.Region{region})
	return err == nil
}
