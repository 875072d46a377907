// This file fits a list of volumes into a bounded number of outlines and vertices.

package console

import (
	"cmp"
	"math"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/index"
)

// maxShapes and maxShapeVertices bound what is drawn of each of a painter's lists.
const maxShapes, maxShapeVertices = 2000, 40_000

// placed is a volume that is in the view.
type placed struct {
	entry            *index.Entry
	volume, provider int
}

func (v placed) box() geo.Box { return v.entry.Plan.Box(v.volume) }

func (v placed) size() int64 {
	box := v.box()
	return int64(box.Width) + int64(box.North) - int64(box.South)
}

// outline draws the largest volumes of a list as shapes, and the rest as dots. If they have
// too many vertices, those that need few keep all theirs, and the others share what is left.
func (p *painter) outline(list []placed) {
	if len(list) > maxShapes {
		slices.SortFunc(list, func(a, b placed) int {
			if order := cmp.Compare(b.size(), a.size()); order != 0 {
				return order
			}
			return cmp.Or(a.entry.ID.Compare(b.entry.ID), a.volume-b.volume) // So that each picture picks the same.
		})
		for _, v := range list[maxShapes:] {
			p.addDot(v)
		}
		list = list[:maxShapes]
	}
	counts := make([]int, len(list))
	for i, v := range list { // Each is decoded again below, so that only one is held whole at a time.
		counts[i] = max(len(v.entry.Plan.Volume(v.volume).Polygon), 1)
	}
	most := fairShare(counts, maxShapeVertices)
	for _, v := range list {
		volume := v.entry.Plan.Volume(v.volume)
		if volume.Polygon == nil {
			volume.Polygon = []geo.LngLat{volume.Center}
		} else if len(volume.Polygon) > most {
			volume.Polygon = thinned(volume.Polygon, most)
			p.Rough++
		}
		s := shape{Provider: v.provider, Kind: v.entry.Kind.String(), Flying: v.entry.State.Flying(), RadiusM: volume.RadiusM}
		for _, at := range volume.Polygon {
			s.Points = append(s.Points, math.Round(at.Lng*1e7)/1e7, math.Round(at.Lat*1e7)/1e7)
		}
		p.Shapes = append(p.Shapes, s)
	}
}

// fairShare returns the highest limit under which the counts, which it sorts, add up to at most total.
func fairShare(counts []int, total int) int {
	slices.Sort(counts)
	for i, count := range counts {
		if share := total / (len(counts) - i); count > share {
			return share
		}
		total -= count
	}
	return math.MaxInt
}

// thinned cuts a polygon's perimeter into equal stretches, and keeps the first vertex
// in each. So no vertex is further than one stretch from one that is kept.
func thinned(polygon []geo.LngLat, stretches int) (kept []geo.LngLat) {
	along := make([]float64, len(polygon)+1)
	for i, from := range polygon {
		to := polygon[(i+1)%len(polygon)]
		along[i+1] = along[i] + math.Hypot(math.Remainder(to.Lng-from.Lng, 360)*math.Cos(from.Lat*math.Pi/180), to.Lat-from.Lat)
	}
	last := -1
	for i, at := range polygon {
		if stretch := min(int(along[i]/along[len(polygon)]*float64(stretches)), stretches-1); stretch > last {
			kept, last = append(kept, at), stretch
		}
	}
	return kept
}
