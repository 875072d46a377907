package geo

import (
	"errors"
	"fmt"
	"math"
)

// Region is the airspace in one provider's custody.
type Region struct {
	ID      string
	Polygon []LngLat
}

// Regions is an immutable list of regions. Where two overlap, the earlier has custody.
type Regions struct {
	ids   []string
	areas []*Plan // nil for a region with no polygon
}

// outside is the ordinal of the airspace in no region.
const outside = -1

// NewRegions checks and prepares regions. A region with no polygon is empty. An
// error is a *FieldError.
func NewRegions(regions []Region) (*Regions, error) {
	r := &Regions{ids: make([]string, len(regions)), areas: make([]*Plan, len(regions))}
	for k, region := range regions {
		r.ids[k] = region.ID
		if len(region.Polygon) == 0 {
			continue
		}
		var err error
		r.areas[k], err = NewArea(Volume{
			Polygon: region.Polygon, FloorM: math.Inf(-1), CeilingM: math.Inf(1), Start: Always, End: Forever,
		})
		if bad, ok := errors.AsType[*FieldError](err); ok {
			return nil, &FieldError{Field: fmt.Sprintf("regions[%q].polygon", region.ID), Problem: bad.Problem}
		}
	}
	return r, nil
}

// MayTouch reports whether outline i overlaps the region with this ordinal, at m's cost.
// Once m is over, it goes by the two outlines' boxes.
func (r *Regions) MayTouch(ordinal int, p *Plan, i int, m *Meter) bool {
	area := r.areas[ordinal]
	return area != nil && area.Box(0).Meets(p.Box(i)) && (m.Over() || m.RecallOverlap(p, i, area, 0) || m.Over())
}

// At returns the id of the region that holds a position, or "".
func (r *Regions) At(at LngLat) string {
	if !at.Valid() {
		return ""
	}
	return r.id(r.holding(at.point(), boxAround([]LngLat{at})))
}

func (r *Regions) id(ordinal int) string {
	if ordinal == outside {
		return ""
	}
	return r.ids[ordinal]
}

// holding returns the ordinal of the region that holds p, which is in box.
func (r *Regions) holding(p vec, box Box) int {
	for _, metres := range [2]float64{0, rimM} { // a point on a border is not outside
		for k, area := range r.areas {
			if area != nil && area.Box(0).Meets(box) && r.near(k, p, metres) {
				return k
			}
		}
	}
	return outside
}

func (r *Regions) near(ordinal int, p vec, metres float64) bool {
	return r.areas[ordinal].kept[0].near(p, metres)
}
