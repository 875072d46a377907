package space

import (
	"cmp"
	"math"
	"os"
	"slices"

	"github.com/airpact/airpact/internal/geo"
)

// useTrees picks the alternative structure, so that both run the same tests and benchmarks.
var useTrees = os.Getenv("AIRPACT_SPACE") == "rtree"

const fanout = 32

// trees is the alternative to grids: R-trees over longitude, latitude, time and
// altitude, one for ordinary volumes and one for large or long-lived ones.
type trees [2]branch

type rect struct{ low, high [4]uint32 }

type leaf struct {
	rect
	handle Handle
	volume uint32
}

// branch is a subtree with its bounds. It has leaves or branches.
type branch struct {
	rect
	leaves   []leaf
	branches []branch
}

func rectOf(p *geo.Plan, i int, start, end int64) rect {
	box, b := p.Box(i), ranges(p, i, start, end)
	west := box.West + 1<<31
	if west+box.Width < west {
		west, box.Width = 0, math.MaxUint32
	}
	return rect{
		[4]uint32{west, uint32(int64(box.South) - southPole), b.start, uint32(int(b.floorM) + 1<<15)},
		[4]uint32{west + box.Width, uint32(int64(box.North) - southPole), b.end, uint32(int(b.ceilingM) + 1<<15 - 1)},
	}
}

func (r *rect) meets(s *rect) bool {
	gap := func(d int) int64 { return (int64(r.high[d]) - int64(s.low[d])) | (int64(s.high[d]) - int64(r.low[d])) }
	return gap(0)|gap(1)|gap(2)|gap(3) >= 0
}

func (r *rect) holds(s *rect) bool {
	gap := func(d int) int64 { return (int64(s.low[d]) - int64(r.low[d])) | (int64(r.high[d]) - int64(s.high[d])) }
	return gap(0)|gap(1)|gap(2)|gap(3) >= 0
}

func (r *rect) include(s *rect) {
	for d := range 4 {
		r.low[d], r.high[d] = min(r.low[d], s.low[d]), max(r.high[d], s.high[d])
	}
}

// cost is the chance that a typical search meets the union of r and s.
func (r *rect) cost(s *rect) float64 {
	side := func(d int) float64 { return float64(max(r.high[d], s.high[d]) - min(r.low[d], s.low[d])) }
	return (side(0) + 50_000) * (side(1) + 50_000) * (side(2) + 200) * (side(3) + 100)
}

func (ts *trees) locate(p *geo.Plan, i int, h Handle) (*branch, leaf) {
	start, end := p.Times(i)
	l := leaf{rectOf(p, i, start, end), h, uint32(i)}
	if max(l.high[0]-l.low[0], l.high[1]-l.low[1]) > 1<<19 || l.high[2]-l.low[2] > 1<<11 {
		return &ts[1], l
	}
	return &ts[0], l
}

func (ts *trees) insert(p *geo.Plan, i int, h Handle) {
	root, l := ts.locate(p, i, h)
	if root.size() == 0 {
		*root = branch{rect: l.rect}
	}
	if root.insert(&l); root.size() == fanout {
		other := root.split()
		*root = branch{branches: []branch{*root, other}}
		root.refit()
	}
}

func (b *branch) size() int { return len(b.leaves) + len(b.branches) }

func (b *branch) insert(l *leaf) {
	b.include(&l.rect)
	if b.branches == nil {
		b.leaves = append(b.leaves, *l)
		return
	}
	best, least := 0, math.Inf(1)
	for k := range b.branches {
		r := &b.branches[k].rect
		if growth := r.cost(&l.rect) - 0.999*r.cost(r); growth < least {
			best, least = k, growth
		}
	}
	child := &b.branches[best]
	if child.insert(l); child.size() == fanout {
		other := child.split()
		b.branches = append(b.branches, other)
	}
}

func (b *branch) split() (other branch) {
	if b.branches == nil {
		b.leaves, other.leaves = halve(b.leaves, func(l *leaf) *rect { return &l.rect })
	} else {
		b.branches, other.branches = halve(b.branches, func(c *branch) *rect { return &c.rect })
	}
	b.refit()
	other.refit()
	return other
}

// halve cuts at the median of whichever dimension gives the cheapest halves.
func halve[E any](all []E, of func(*E) *rect) (first, second []E) {
	order := func(d int) {
		slices.SortFunc(all, func(a, b E) int { return cmp.Compare(of(&a).low[d], of(&b).low[d]) })
	}
	best, least := 0, math.Inf(1)
	for d := range 4 {
		order(d)
		halves := [2]rect{*of(&all[0]), *of(&all[fanout-1])}
		for k := range all {
			halves[2*k/fanout].include(of(&all[k]))
		}
		if cost := halves[0].cost(&halves[0]) + halves[1].cost(&halves[1]); cost < least {
			best, least = d, cost
		}
	}
	order(best)
	return all[:fanout/2], append(make([]E, 0, fanout), all[fanout/2:]...)
}

func (b *branch) refit() {
	b.rect = rect{low: [4]uint32{math.MaxUint32, math.MaxUint32, math.MaxUint32, math.MaxUint32}}
	for k := range b.leaves {
		b.include(&b.leaves[k].rect)
	}
	for k := range b.branches {
		b.include(&b.branches[k].rect)
	}
}

func (ts *trees) remove(p *geo.Plan, i int, h Handle) {
	root, l := ts.locate(p, i, h)
	root.remove(&l)
}

func (b *branch) remove(l *leaf) bool {
	if k := slices.IndexFunc(b.leaves, func(m leaf) bool { return m.handle == l.handle && m.volume == l.volume }); k >= 0 {
		b.leaves = slices.Delete(b.leaves, k, k+1)
		b.refit()
		return true
	}
	for k := range b.branches {
		if child := &b.branches[k]; child.holds(&l.rect) && child.remove(l) {
			if child.size() == 0 {
				b.branches = slices.Delete(b.branches, k, k+1)
				b.refit()
			}
			return true
		}
	}
	return false
}

func (ts *trees) search(p *geo.Plan, i int, start, end int64, visit visitor) {
	r := rectOf(p, i, start, end)
	_ = ts[0].search(&r, visit) && ts[1].search(&r, visit)
}

func (b *branch) search(r *rect, visit visitor) bool {
	for k := range b.leaves {
		if l := &b.leaves[k]; l.meets(r) && !visit(l.handle, int(l.volume)) {
			return false
		}
	}
	for k := range b.branches {
		if child := &b.branches[k]; child.meets(r) && !child.search(r, visit) {
			return false
		}
	}
	return true
}
