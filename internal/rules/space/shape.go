package space

import (
	"math"
	"math/bits"

	"github.com/airpact/airpact/internal/rules/geo"
)

// Bounds hold some volumes in all four dimensions, rounded outward at least as far
// as the index rounds them. The zero Bounds meet nothing.
type Bounds struct {
	start, end       uint32 // ticks, ends included
	floorM, ceilingM int16
	box              geo.Box
}

// Meets reports whether a volume in one may be a candidate for a volume in the other.
func (a *Bounds) Meets(b *Bounds) bool {
	// A difference is negative where they are apart. Each alone is a toss-up, so together they take one branch.
	apart := (int64(b.end) - int64(a.start)) | (int64(a.end) - int64(b.start)) |
		(int64(b.box.North) - int64(a.box.South)) | (int64(a.box.North) - int64(b.box.South))
	return apart >= 0 && a.box.Meets(b.box) && a.floorM < b.ceilingM && b.floorM < a.ceilingM && a.floorM < a.ceilingM && b.floorM < b.ceilingM
}

// Sketch is Bounds in one word, for passing over thousands of them: a ring of bits for each
// of time, longitude and latitude. The zero Sketch meets nothing.
type Sketch uint64

const (
	ringBits = 16
	ring     = 1<<ringBits - 1
)

// Sketch gives a bit to each 18 minutes, and to each second cell of the finest grid.
func (a *Bounds) Sketch() Sketch {
	arc := func(from, to int64, stepBits int) Sketch {
		first, last := from>>stepBits, to>>stepBits
		return Sketch(bits.RotateLeft16(uint16(1<<min(max(last-first+1, 1), ringBits)-1), int(first%ringBits)))
	}
	west := int64(a.box.West)
	return arc(int64(a.start), int64(a.end), 10) | arc(west, west+int64(a.box.Width), finestBits+1)<<ringBits |
		arc(int64(a.box.South), int64(a.box.North), finestBits+1)<<(2*ringBits)
}

// Meets is true of the sketches of any two Bounds that meet.
func (a Sketch) Meets(b Sketch) bool {
	// Adding a full ring carries out of each ring that is not empty. Alternate rings leave room for that.
	const outer, carries = ring | ring<<(2*ringBits), 1<<ringBits | 1<<(2*ringBits) | 1<<(3*ringBits)
	both := a & b
	return (both&outer+outer)&^outer|(both&(ring<<ringBits)+ring<<ringBits)&(1<<(2*ringBits)) == carries
}

func (a Bounds) union(b Bounds) Bounds {
	return Bounds{min(a.start, b.start), max(a.end, b.end), min(a.floorM, b.floorM), max(a.ceilingM, b.ceilingM), a.box.Union(b.box)}
}

// Longer returns bounds that hold the same volumes at any delay up to us.
func (a Bounds) Longer(us int64) Bounds {
	if us > 0 {
		a.end = saturate(int64(a.end) + int64(tick(us)) + 1)
	}
	return a
}

func saturate(ticks int64) uint32 { return uint32(max(0, min(ticks, math.MaxUint32))) }

// BoundsOf returns the bounds of the stack that volume i leads.
func BoundsOf(p *geo.Plan, i int) Bounds {
	r, box := ranges(p.StackExtent(i)), p.Box(i)
	level := levelOf(box)
	return Bounds{r.start, r.end, r.floorM, r.ceilingM, padded(box, level, 2<<(sizeBits(level)-cellBits))}
}

// halo holds everything whose search pays for the stack that volume i leads, which
// has these bounds: all that reaches its cell, at a time that its key allows.
func (a Bounds) halo(p *geo.Plan, i int) Bounds {
	life, level := (&item{bounds: bounds{start: a.start, end: a.end}}).life(), levelOf(p.Box(i))
	first, quarter := int64(a.start), int64(1)<<periodBits(life)
	return Bounds{
		saturate(first - quarter), saturate(first + quarter + 1<<lifeBits(life)), math.MinInt16, math.MaxInt16,
		padded(p.Box(i), level, 2<<sizeBits(level)),
	}
}

func padded(b geo.Box, level int, steps int64) geo.Box {
	south, north := int32(max(int64(b.South)-steps, southPole)), int32(min(int64(b.North)+steps, -southPole))
	if level == globe {
		return geo.Box{Width: math.MaxUint32, South: south, North: north}
	}
	return geo.Box{West: b.West - uint32(steps), Width: b.Width + uint32(2*steps), South: south, North: north}
}

// Shape is a binary tree of bounds over a plan's runs, in their own order, which
// follows the route. It lets two plans be compared with no index. It never changes.
type Shape struct {
	Plan  *geo.Plan
	runs  []uint16 // run k has the volumes from runs[k] up to runs[k+1]
	nodes []node   // each comes before its left branch, and that before its right
	// Stacks is how many volumes lead one.
	Stacks int
	// fewRuns holds runs, if they fit.
	fewRuns [8]uint16
}

type node struct{ tight, halo Bounds }

// ShapeWork is the work of NewShape for each volume.
const ShapeWork = 60

// branch is node n of a shape, over the runs [lo, hi).
type branch struct{ n, lo, hi int }

func (b branch) size() int { return b.hi - b.lo }

func (b branch) halves() (left, right branch) {
	mid := (b.lo + b.hi) / 2
	return branch{b.n + 1, b.lo, mid}, branch{b.n + 2*(mid-b.lo), mid, b.hi}
}

// NewShape returns the shape of p.
func NewShape(p *geo.Plan) *Shape {
	var room [2 * runVolumes]uint16
	runs := append(room[:0], 0)
	for from := 0; from < p.Len(); {
		from = nextRun(p, from, p.Len(), true).to
		runs = append(runs, uint16(from))
	}
	sh := &Shape{Plan: p, nodes: make([]node, 2*len(runs)-3)}
	sh.runs = append(sh.fewRuns[:0], runs...)
	sh.build(sh.root())
	return sh
}

// Runs is how many searches of the index the plan takes.
func (sh *Shape) Runs() int { return len(sh.runs) - 1 }

// Bounds hold the whole plan.
func (sh *Shape) Bounds() Bounds { return sh.nodes[0].tight }

// Halo holds every volume whose search of an index costs more for this plan being in it.
func (sh *Shape) Halo() Bounds { return sh.nodes[0].halo }

func (sh *Shape) root() branch { return branch{0, 0, sh.Runs()} }

func (a node) union(b node) node { return node{a.tight.union(b.tight), a.halo.union(b.halo)} }

func (sh *Shape) build(b branch) (all node) {
	if b.size() > 1 {
		left, right := b.halves()
		all = sh.build(left).union(sh.build(right))
	} else {
		var room [runVolumes]leader
		for k, l := range sh.leaders(room[:0], b) {
			if one := (node{l.Bounds, l.halo(sh.Plan, l.volume)}); k == 0 {
				all = one
			} else {
				all = all.union(one)
			}
			sh.Stacks++
		}
	}
	sh.nodes[b.n] = all
	return all
}

type leader struct {
	Bounds
	volume int
}

// leaders appends those of a branch that is one run.
func (sh *Shape) leaders(dst []leader, b branch) []leader {
	for i := int(sh.runs[b.lo]); i < int(sh.runs[b.hi]); i++ {
		if sh.Plan.Leads(i) {
			dst = append(dst, leader{BoundsOf(sh.Plan, i), i})
		}
	}
	return dst
}

// Pairs calls visit with the leaders, i of sh and j of other, of the stacks that may
// meet once those of sh last longer µs more. It misses none that Seek would give
// for an index that held other, and with longer at zero it pays at least as much.
// It returns false as soon as visit does, or m is over.
func (sh *Shape) Pairs(other *Shape, longer int64, m *geo.Meter, visit func(i, j int) bool) bool {
	return (&pairing{sh, other, longer, m}).descend(sh.root(), other.root(), visit)
}

type pairing struct {
	mine, theirs *Shape
	longer       int64
	meter        *geo.Meter
}

func (p *pairing) descend(a, b branch, visit func(i, j int) bool) bool {
	const nodeWork = 10
	mine, theirs := p.mine.nodes[a.n].tight.Longer(p.longer), &p.theirs.nodes[b.n]
	switch meets := mine.Meets(&theirs.tight); {
	case !p.meter.Spend(nodeWork):
		return false
	case !meets && (!p.meter.Replicated() || !mine.Meets(&theirs.halo)):
		return true
	case a.size() > 1 && a.size() >= b.size():
		left, right := a.halves()
		return p.descend(left, b, visit) && p.descend(right, b, visit)
	case b.size() > 1:
		left, right := b.halves()
		return p.descend(a, left, visit) && p.descend(a, right, visit)
	case !meets:
		return p.meter.Spend(runVolumes * keptWork)
	}
	return p.runs(a, b, visit)
}

func (p *pairing) runs(a, b branch, visit func(i, j int) bool) bool {
	var room [2][runVolumes]leader
	mine, theirs := p.mine.leaders(room[0][:0], a), p.theirs.leaders(room[1][:0], b)
	passed := int(p.mine.runs[a.hi]-p.mine.runs[a.lo]) + int(p.theirs.runs[b.hi]-p.theirs.runs[b.lo])
	if !p.meter.Spend(passed + VolumeWork*(len(mine)+len(theirs))) {
		return false
	}
	for _, v := range mine {
		reach := v.Longer(p.longer)
		for k := range theirs {
			if w := &theirs[k]; reach.Meets(&w.Bounds) && (!p.meter.Spend(candidateWork) || !visit(v.volume, w.volume)) {
				return false
			}
		}
	}
	return true
}
