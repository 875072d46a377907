package charter

// A region's first polygon has a field of its own, since earlier releases had no others. So their
// charters encode as they did, and the signatures on them hold.

import (
	"errors"
	"fmt"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// MaxPolygons is the most that one provider's region has.
const MaxPolygons = 256

// Polygons returns all the outlines of the provider's region.
func (p *Provider) Polygons() [][][2]float64 {
	if len(p.Region) == 0 {
		return nil
	}
	return append([][][2]float64{p.Region}, p.MorePolygons...)
}

func (p *Provider) checkPolygons() error {
	switch {
	case len(p.MorePolygons) > 0 && len(p.Region) == 0:
		return errors.New("more_polygons: needs a first polygon in region")
	case len(p.MorePolygons) >= MaxPolygons:
		return fmt.Errorf("more_polygons: a region has at most %d polygons", MaxPolygons)
	case slices.ContainsFunc(p.MorePolygons, func(outline [][2]float64) bool { return len(outline) == 0 }):
		return errors.New("more_polygons: has an empty polygon")
	}
	return nil
}

// Outlines returns every polygon of every region, in the charter's order.
func (c *Charter) Outlines() []geo.Region {
	var regions []geo.Region
	for _, p := range c.Providers {
		for _, outline := range p.Polygons() {
			polygon := make([]geo.LngLat, len(outline))
			for i, v := range outline {
				polygon[i] = geo.LngLat{Lng: v[0], Lat: v[1]}
			}
			regions = append(regions, geo.Region{ID: p.ID, Polygon: polygon})
		}
	}
	return regions
}
