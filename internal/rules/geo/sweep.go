package geo

import (
	"cmp"
	"slices"
	"sort"
)

// sweep looks for two edges that touch, other than neighbours at their shared
// corner, in one ring or two (Shamos and Hoey's algorithm). It returns a corner
// of one, counted through a and then b, or -1. Whatever the shapes, it asks
// O(n log n) questions. All corners must be within 35° of the rings' first
// corners' midpoint.
func sweep(a, b []vec) int {
	s := sweeper{split: len(a), points: slices.Concat(a, b)}
	middle := a[0]
	if b != nil {
		middle = middle.plus(b[0])
	}
	turnToFace(s.points, middle)
	order := make([]event, len(s.points))
	for k, p := range s.points {
		order[k] = event{p.x / p.z, uint16(k)}
	}
	slices.SortFunc(order, s.compare)
	s.rank = make([]uint16, len(order))
	for i, e := range order {
		if i > 0 && s.compare(order[i-1], e) == 0 {
			return int(e.corner)
		}
		s.rank[e.corner] = uint16(i)
	}
	for _, e := range order {
		if k := s.pass(e.corner); k >= 0 {
			return k
		}
	}
	return -1
}

type sweeper struct {
	points []vec    // both rings, turned so that every z is positive
	split  int      // where the second ring starts
	rank   []uint16 // each corner's place in the order of x/z, then y/z
	open   []span   // the edges that the sweep line cuts, from the bottom up
}

type event struct {
	x      float64
	corner uint16
}

// span is an edge, from its earlier corner to its later one.
type span struct{ from, to uint16 }

// turnToFace rotates points, exactly, so that middle is nearest the +z axis.
func turnToFace(points []vec, middle vec) {
	axis := middle.nearestAxis()
	flip := middle.dot(axis) < 0
	for k, p := range points {
		switch axis {
		case xAxis:
			p = vec{p.y, p.z, p.x}
		case yAxis:
			p = vec{p.z, p.x, p.y}
		}
		if flip {
			p = vec{-p.x, p.y, -p.z}
		}
		points[k] = p
	}
}

func (s *sweeper) compare(e, f event) int {
	if e.x != f.x { // rounding a quotient never reverses an order
		return cmp.Compare(e.x, f.x)
	}
	p, q := s.points[e.corner], s.points[f.corner]
	return cmp.Or(side(q, p, yAxis), side(p, q, xAxis))
}

func (s *sweeper) neighbours(corner uint16) [2]uint16 {
	first, n := 0, s.split
	if int(corner) >= s.split {
		first, n = s.split, len(s.points)-s.split
	}
	k := int(corner) - first
	return [2]uint16{uint16(first + (k+n-1)%n), uint16(first + (k+1)%n)}
}

func (s *sweeper) side(e span, corner uint16) int {
	if corner == e.to {
		return 0
	}
	return side(s.points[e.from], s.points[e.to], s.points[corner])
}

// pass moves the sweep line over a corner, and returns as sweep does.
func (s *sweeper) pass(corner uint16) int {
	low := sort.Search(len(s.open), func(i int) bool { return s.side(s.open[i], corner) <= 0 })
	high := low
	for ; high < len(s.open) && s.side(s.open[high], corner) == 0; high++ {
		if s.open[high].to != corner {
			return int(corner)
		}
	}
	starting := make([]span, 0, 2)
	for _, next := range s.neighbours(corner) {
		if s.rank[next] > s.rank[corner] {
			starting = append(starting, span{corner, next})
		}
	}
	if len(starting) == 2 {
		switch s.side(starting[0], starting[1].to) {
		case 0:
			return int(corner)
		case -1:
			slices.Reverse(starting)
		}
	}
	s.open = slices.Replace(s.open, low, high, starting...)
	for _, i := range [2]int{low, low + len(starting)} {
		if i > 0 && i < len(s.open) && s.touch(s.open[i-1], s.open[i]) {
			return int(s.open[i].from)
		}
	}
	return -1
}

func (s *sweeper) touch(e, f span) bool {
	if e.from == f.from || e.to == f.to {
		return false // neighbours; pass notices if one lies along the other
	}
	var first edge
	first.set(s.points[e.from], s.points[e.to])
	return first.firstTouch([]vec{s.points[f.from], s.points[f.to]}, 1, 2) >= 0
}
