package geo

import (
	"math"
	"math/bits"
)

const (
	treeCorners = 24    // a polygon with more has a tree
	leafEdges   = 8     // a run of edges that is not halved again
	treeSlack   = 1e-11 // 64 µm, far over the rounding of a projection
)

// tree finds the edges of a large polygon that may be near a segment. It halves
// the ring again and again, and bounds each run of edges by a rectangle that lies
// along it, so that combs and diagonal slivers prune as well as round shapes.
// It only ever skips edges that an exact test would reject.
type tree struct {
	frame
	reach2 float64 // the square of the furthest corner's distance from the origin
	grain  xy      // the direction in which most of the border runs, of length 1
	strips []strip // the root is at 1, and the halves of i at 2i and 2i+1
}

// strip is a rectangle. Its centre and half sides are in its own axes.
type strip struct{ axis, center, half xy }

func (s *strip) local(p xy) xy { return xy{s.axis.dot(p), s.axis.cross(p)} }

func newTree(ring []vec) tree {
	t := tree{frame: frameAt(ring[0])}
	t.strips = make([]strip, 2<<bits.Len(uint((len(ring)-1)/leafEdges)))
	flat := make([]xy, len(ring)+1) // edge k is from flat[k] to flat[k+1]
	for k, corner := range ring {
		flat[k+1] = t.project(corner)
		t.reach2 = max(t.reach2, flat[k+1].dot(flat[k+1]))
	}
	flat[0] = flat[len(ring)]
	t.build(1, flat)
	t.grain = grain(flat)
	return t
}

// grain sums the edges as complex squares, so that opposite ones agree, and takes
// the root. A ray in that direction slips between the teeth of a comb.
func grain(run []xy) xy {
	var sum xy
	for k := range len(run) - 1 {
		d := run[k+1].minus(run[k])
		sum = xy{sum.x + (mul(d.x, d.x) - mul(d.y, d.y)), sum.y + mul(2, mul(d.x, d.y))}
	}
	root := xy{sum.x + math.Sqrt(sum.dot(sum)), sum.y}
	length := math.Sqrt(root.dot(root))
	if length < 1e-100 {
		return xy{0, 1}
	}
	return xy{root.x / length, root.y / length}
}

// build bounds a run of edges, and returns its longest edge.
func (t *tree) build(node int, run []xy) (longest xy) {
	longer := func(a, b xy) xy {
		if b.dot(b) > a.dot(a) {
			return b
		}
		return a
	}
	if edges := len(run) - 1; edges > leafEdges {
		longest = longer(t.build(2*node, run[:edges/2+1]), t.build(2*node+1, run[edges/2:]))
	} else {
		for k := range edges {
			longest = longer(longest, run[k+1].minus(run[k]))
		}
	}
	axis := longer(longest, run[len(run)-1].minus(run[0]))
	length := math.Sqrt(axis.dot(axis))
	s := &t.strips[node]
	s.axis = xy{axis.x / length, axis.y / length}
	low := s.local(run[0])
	high := low
	for _, p := range run[1:] {
		p = s.local(p)
		low, high = xy{min(low.x, p.x), min(low.y, p.y)}, xy{max(high.x, p.x), max(high.y, p.y)}
	}
	s.half = xy{div(high.x-low.x, 2) + treeSlack, div(high.y-low.y, 2) + treeSlack}
	s.center = xy{div(high.x+low.x, 2), div(high.y+low.y, 2)}
	return longest
}

// probe is a segment on a tree's frame, thickened by pad.
type probe struct {
	from, to xy
	pad      float64
	visited  int // counts strips tried
	meter    *Meter
}

// hold makes the probe hold a run of edges. It returns false if the run's ends are too close for that.
func (p *probe) hold(run []xy) bool {
	p.from, p.to = run[0], run[len(run)-1]
	chord := p.to.minus(p.from)
	length2 := chord.dot(chord)
	if length2 < treeSlack*treeSlack {
		return false
	}
	var across, beyond float64
	for _, point := range run {
		d := point.minus(p.from)
		along := chord.dot(d)
		across, beyond = max(across, math.Abs(chord.cross(d))), max(beyond, -along, along-length2)
	}
	p.pad = (across+beyond)/math.Sqrt(length2) + treeSlack
	return true
}

func (s *strip) meets(p *probe) bool {
	a, b := s.local(p.from).minus(s.center), s.local(p.to).minus(s.center)
	half, d := xy{s.half.x + p.pad, s.half.y + p.pad}, b.minus(a)
	return (a.x <= half.x || b.x <= half.x) && (a.x >= -half.x || b.x >= -half.x) &&
		(a.y <= half.y || b.y <= half.y) && (a.y >= -half.y || b.y >= -half.y) &&
		math.Abs(d.cross(a)) <= mul(half.x, math.Abs(d.y))+mul(half.y, math.Abs(d.x))
}

// find reports whether test holds for some run of edges, from <= k < to, that the
// probe may meet. A search starts at node 1 with the whole ring.
func (t *tree) find(p *probe, node, from, to int, test func(from, to int) bool) bool {
	p.visited++
	if !p.meter.Spend(stripWork) || !t.strips[node].meets(p) {
		return false
	}
	if to-from <= leafEdges {
		return p.meter.Spend(edgeWork*(to-from)) && test(from, to)
	}
	mid := from + (to-from)/2
	return t.find(p, 2*node, from, mid, test) || t.find(p, 2*node+1, mid, to, test)
}
