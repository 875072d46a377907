package index

import (
	"cmp"
	"slices"

	"github.com/airpact/airpact/internal/geo"
)

// maxWindowSearches bounds the searches that one window can cost. Whatever
// blocks a volume does so for at least that volume's own duration, so a window
// falls into at most window / shortest duration gaps, and each gap is searched
// once for each volume.
const maxWindowSearches = 1 << 21

func shortest(p *geo.Plan) int64 {
	least := geo.Forever
	for i := range p.Len() {
		start, end := p.Times(i)
		least = min(least, end-start)
	}
	return least
}

// LongestWindow is the longest Window that a commit of p may carry.
func LongestWindow(p *geo.Plan) int64 {
	return min(MaxWindow, min(shortest(p), MaxWindow)*int64(maxWindowSearches/p.Len()))
}

// delays is a half-open range of delays.
type delays struct{ from, to int64 }

// witness is a slot that blocks some delays, none of them before from.
type witness struct {
	slot *slot
	from int64
}

// obstacle is a candidate, and the delays that it blocks if it overlaps in space.
type obstacle struct {
	candidate
	delays
}

// sweep finds the earliest clear delay that is not before from. It takes ever
// longer stretches of the window, and lets each volume cut what it must out of
// what the others left. At a busy pad one volume cuts everything, and the
// others are never searched.
func (v *survey) sweep(q *searcher, from int64) {
	var obstacles []obstacle
	n, first := v.asked.Len(), 0
	for stretch := min(shortest(v.asked), MaxWindow); from <= v.window; stretch *= 4 {
		gaps := []delays{{from, min(from+stretch, v.window+1)}}
		from = gaps[0].to
		for k := 0; k < n && len(gaps) > 0; k++ {
			i, left := (first+k)%n, []delays(nil)
			for _, gap := range gaps {
				obstacles = v.obstacles(obstacles[:0], q, i, gap)
				left = v.cut(left, i, gap, obstacles)
			}
			if gaps = left; len(gaps) == 0 {
				first = i
			}
		}
		if len(gaps) > 0 {
			v.delay, v.full = gaps[0].from, false
			return
		}
	}
	v.delay, v.full = 0, true
}

// obstacles appends what may block volume i during gap, earliest first.
func (v *survey) obstacles(dst []obstacle, q *searcher, i int, gap delays) []obstacle {
	start, end := v.asked.Times(i)
	q.each(v.asked, i, start+gap.from, end+gap.to-1, func(c candidate) bool {
		begins, ends := c.slot.plan.Times(c.volume)
		dst = append(dst, obstacle{c, delays{begins - end + 1, ends - start}})
		return true
	})
	slices.SortFunc(dst, func(a, b obstacle) int { return cmp.Compare(a.from, b.from) })
	return dst
}

// cut appends the parts of gap in which volume i is clear.
func (v *survey) cut(dst []delays, i int, gap delays, obstacles []obstacle) []delays {
	for _, o := range obstacles {
		if o.to <= gap.from {
			continue
		}
		if e := o.slot.entry.Load(); !v.concerns(e) || !v.blocks(e) || !geo.OverlapInSpace(v.asked, i, o.slot.plan, o.volume) {
			continue
		}
		v.witnesses = append(v.witnesses, witness{o.slot, max(o.from, gap.from)})
		if o.from > gap.from {
			dst = append(dst, delays{gap.from, o.from})
		}
		if gap.from = o.to; gap.from >= gap.to {
			return dst
		}
	}
	return append(dst, gap)
}

// recallWitnesses drops those that have left. It returns the delay before which
// the rest still block everything, and whether that is as far as it was.
func (v *survey) recallWitnesses() (proved int64, holds bool) {
	needed := v.delay
	if v.full {
		needed = v.window + 1
	}
	proved = needed
	v.witnesses = slices.DeleteFunc(v.witnesses, func(w witness) bool {
		if w.slot.liveAt(v.mark) {
			return false
		}
		proved = min(proved, w.from)
		return true
	})
	return proved, proved == needed
}
