package index

import (
	"math/bits"

	"github.com/airpact/airpact/internal/geo"
)

// bounds hold some volumes in all four dimensions.
type bounds struct {
	start, end       int64
	box              geo.Box
	floorM, ceilingM float64
}

func boundsOf(p *geo.Plan, i int) bounds {
	b := bounds{box: p.Box(i)}
	b.start, b.end = p.Times(i)
	b.floorM, b.ceilingM = p.Altitudes(i)
	return b
}

func (a *bounds) meets(b *bounds) bool {
	return a.start < b.end && b.start < a.end && a.box.Meets(b.box) && a.floorM < b.ceilingM && b.floorM < a.ceilingM
}

func (a bounds) union(b bounds) bounds {
	return bounds{min(a.start, b.start), max(a.end, b.end), a.box.Union(b.box), min(a.floorM, b.floorM), max(a.ceilingM, b.ceilingM)}
}

// leafVolumes is the most volumes under a leaf of a shape.
const leafVolumes = 4

// shape is a binary tree of bounds over a plan's volumes, in their own order,
// which follows the route. It lets two plans be compared with no spatial index.
type shape struct {
	plan  *geo.Plan
	nodes []bounds // the root is 1, and n has the children 2n and 2n+1
}

// branch is node n of a shape, over the volumes [lo, hi).
type branch struct{ n, lo, hi int }

func (b branch) size() int { return b.hi - b.lo }

func (b branch) halves() (left, right branch) {
	mid := (b.lo + b.hi) / 2
	return branch{2 * b.n, b.lo, mid}, branch{2*b.n + 1, mid, b.hi}
}

func newShape(p *geo.Plan) *shape {
	sh := &shape{plan: p, nodes: make([]bounds, 2<<bits.Len(uint((p.Len()-1)/leafVolumes)))}
	sh.build(sh.root())
	return sh
}

func (sh *shape) root() branch { return branch{1, 0, sh.plan.Len()} }

func (sh *shape) build(b branch) bounds {
	var all bounds
	if b.size() > leafVolumes {
		left, right := b.halves()
		all = sh.build(left).union(sh.build(right))
	} else {
		all = boundsOf(sh.plan, b.lo)
		for i := b.lo + 1; i < b.hi; i++ {
			all = all.union(boundsOf(sh.plan, i))
		}
	}
	sh.nodes[b.n] = all
	return all
}

// pairs calls visit with each overlapping pair of volumes, i of sh and j of
// other, and returns false as soon as visit does.
func (sh *shape) pairs(other *shape, visit func(i, j int) bool) bool {
	return sh.descend(sh.root(), other, other.root(), visit)
}

func (sh *shape) overlaps(other *shape) bool {
	return !sh.pairs(other, func(int, int) bool { return false })
}

func (sh *shape) descend(a branch, other *shape, b branch, visit func(i, j int) bool) bool {
	switch {
	case !sh.nodes[a.n].meets(&other.nodes[b.n]):
		return true
	case a.size() > leafVolumes && a.size() >= b.size():
		left, right := a.halves()
		return sh.descend(left, other, b, visit) && sh.descend(right, other, b, visit)
	case b.size() > leafVolumes:
		left, right := b.halves()
		return sh.descend(a, other, left, visit) && sh.descend(a, other, right, visit)
	}
	for i := a.lo; i < a.hi; i++ {
		for j := b.lo; j < b.hi; j++ {
			if geo.Overlap(sh.plan, i, other.plan, j) && !visit(i, j) {
				return false
			}
		}
	}
	return true
}
