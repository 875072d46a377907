package geo

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

// Region is one polygon of the airspace in a provider's custody. Those with one ID make one region.
type Region struct {
	ID      string
	Polygon []LngLat
}

// Regions is an immutable list of regions. A place belongs to the first region that holds it.
// A region's ordinal counts the distinct ids before it.
type Regions struct {
	ids   []string
	parts *boxTree[regionPart]
	// home is the ordinal of a region that comes before all others, or else outside.
	home int
	// yields says that a flight leaves a region on going into an earlier one that overlaps it.
	yields bool
	// version6 says that Legs follows the rules from before pool version 7.
	version6 bool
	// views has what For returns, by home + 1, and then the same for ForVersion6.
	views []Regions
}

// regionPart is one polygon of the region with an ordinal.
type regionPart struct {
	ordinal int
	area    *Plan
}

// outside is the ordinal of the airspace in no region.
const outside = -1

// NewRegions checks and prepares regions. A region with no polygon is empty. An
// error is a *FieldError.
func NewRegions(regions []Region) (*Regions, error) {
	r := &Regions{home: outside}
	var parts []boxed[regionPart]
	counts := map[string]int{}
	for _, region := range regions {
		if counts[region.ID]++; counts[region.ID] == 1 {
			r.ids = append(r.ids, region.ID)
		}
		if len(region.Polygon) == 0 {
			continue
		}
		area, err := NewArea(Volume{
			Polygon: region.Polygon, FloorM: math.Inf(-1), CeilingM: math.Inf(1), Start: Always, End: Forever,
		})
		if bad, ok := errors.AsType[*FieldError](err); ok {
			field := fmt.Sprintf("regions[%q].polygon", region.ID)
			if n := counts[region.ID]; n > 1 {
				field += fmt.Sprintf("s[%d]", n-1)
			}
			return nil, &FieldError{Field: field, Problem: bad.Problem}
		}
		parts = append(parts, boxed[regionPart]{area.Box(0), regionPart{slices.Index(r.ids, region.ID), area}})
	}
	r.parts, r.views = newBoxTree(parts), make([]Regions, 2*(len(r.ids)+1))
	for k := range r.views {
		r.views[k] = Regions{ids: r.ids, parts: r.parts, home: k%(len(r.ids)+1) - 1, yields: true, version6: k > len(r.ids), views: r.views}
	}
	return r, nil
}

// For returns the regions as a provider's flights meet them: its own comes first. It
// returns the same pointer each time.
func (r *Regions) For(provider string) *Regions { return &r.views[slices.Index(r.ids, provider)+1] }

// ForVersion6 is For, with the legs that plans had before pool version 7.
func (r *Regions) ForVersion6(provider string) *Regions {
	return &r.views[len(r.ids)+slices.Index(r.ids, provider)+2]
}

// precedes reports whether a place that two regions hold belongs to the first.
func (r *Regions) precedes(first, second int) bool {
	switch second {
	case first:
		return false
	case outside:
		return true
	case r.home:
		return false
	}
	return first == r.home || first < second
}

// Near appends the ordinals of the regions that may meet a box, once each.
func (r *Regions) Near(ordinals []int, box Box) []int {
	r.parts.any(box, func(part regionPart) bool {
		if !slices.Contains(ordinals, part.ordinal) {
			ordinals = append(ordinals, part.ordinal)
		}
		return false
	})
	return ordinals
}

// anyOf reports whether a test holds for some polygon of a region whose box meets box.
func (r *Regions) anyOf(ordinal int, box Box, test func(area *Plan) bool) bool {
	return r.parts.any(box, func(part regionPart) bool { return part.ordinal == ordinal && test(part.area) })
}

// MayTouch reports whether outline i overlaps the region with this ordinal, at m's cost.
// Once m is over, it goes by the outlines' boxes.
func (r *Regions) MayTouch(ordinal int, p *Plan, i int, m *Meter) bool {
	return r.anyOf(ordinal, p.Box(i), func(area *Plan) bool { return m.Over() || m.RecallOverlap(p, i, area, 0) || m.Over() })
}

// HeldBefore reports whether all of outline i lies in one polygon of a region that comes before
// the one with this ordinal, at m's cost. Once m is over, it says no.
func (r *Regions) HeldBefore(ordinal int, p *Plan, i int, m *Meter) bool {
	return r.parts.any(p.Box(i), func(part regionPart) bool {
		return r.precedes(part.ordinal, ordinal) && m.liesInPolygon(p, i, part.area)
	})
}

// Holds reports whether all of outline i lies in one polygon of the region with this id.
func (r *Regions) Holds(id string, p *Plan, i int) bool {
	return r.anyOf(slices.Index(r.ids, id), p.Box(i), func(area *Plan) bool { return (*Meter)(nil).liesInPolygon(p, i, area) })
}

// liesInPolygon reports whether outline i is inside an area's polygon, and clear of its border.
func (m *Meter) liesInPolygon(p *Plan, i int, area *Plan) bool {
	if m.Over() {
		return false
	}
	inner, outer := m.outline(p, i, new(room)), m.outline(area, 0, new(room))
	if inner.isCircle() {
		return outer.holdsAllWithin(inner.ring[0], inner.radiusM+rimM) && !m.Over()
	}
	return outer.holds(inner.ring[0]) && !outer.borderTouches(inner.ring) && !m.Over()
}

// At returns the id of the region to which a position belongs, or "".
func (r *Regions) At(at LngLat) string {
	if !at.Valid() {
		return ""
	}
	return r.id(r.holding(at.point(), boxAround([]LngLat{at})))
}

// IsWithin reports whether a valid position is within metres of the region with this id.
func (r *Regions) IsWithin(id string, at LngLat, metres float64) bool {
	return r.near(slices.Index(r.ids, id), at.point(), boxAround([]LngLat{at}), metres)
}

func (r *Regions) id(ordinal int) string {
	if ordinal == outside {
		return ""
	}
	return r.ids[ordinal]
}

// holding returns the ordinal of the region to which p belongs. p is in box.
func (r *Regions) holding(p vec, box Box) int {
	first := outside
	for _, metres := range [2]float64{0, rimM} { // a point on a border is not outside
		r.parts.any(box, func(part regionPart) bool {
			if r.precedes(part.ordinal, first) && part.area.kept[0].near(p, metres) {
				first = part.ordinal
			}
			return false
		})
		if first != outside {
			break
		}
	}
	return first
}

// near reports whether p, which is in box, is within metres of a region.
func (r *Regions) near(ordinal int, p vec, box Box, metres float64) bool {
	return r.anyOf(ordinal, box.Grown(metres+1), func(area *Plan) bool { return area.kept[0].near(p, metres) })
}

// overlaps reports whether outline i overlaps a region.
func (r *Regions) overlaps(ordinal int, p *Plan, i int) bool {
	return r.anyOf(ordinal, p.Box(i), func(area *Plan) bool { return OutlinesOverlap(p, i, area, 0) })
}
