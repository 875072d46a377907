package index

import (
	"cmp"
	"slices"

	"github.com/airpact/airpact/internal/geo"
	"github.com/airpact/airpact/internal/space"
)

// A sweep finds the earliest clear delay in a window. Its course, and so its cost,
// depends only on the plans in the sky: obstacles are taken in an order of their own.

const (
	// maxWindowSearches bounds the searches that one window can cost. Whatever
	// blocks a volume does so for at least that volume's own duration, so a window
	// falls into at most window / shortest duration gaps, and each gap is searched
	// once for each volume.
	maxWindowSearches = 1 << 21
	// obstacleWork is what an obstacle costs to sort, and pairWork what two volumes cost to compare.
	obstacleWork, pairWork = 30, 2
)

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

// sweep is what a survey must remember of one, to tell whether it still holds.
type sweep struct {
	// to is the delay up to which it looked, or zero if there was none.
	to       int64
	searches int
	// witnesses are the slots that blocked some delay.
	witnesses []*slot
}

// delays is a half-open range of delays.
type delays struct{ from, to int64 }

// obstacle is a candidate, and the delays that it blocks if the outlines overlap.
type obstacle struct {
	delays
	candidate
}

func inTurn(a, b obstacle) int {
	if a.from != b.from {
		return cmp.Compare(a.from, b.from)
	}
	return cmp.Or(cmp.Compare(b.to, a.to), a.slot.entry.Load().ID.Compare(b.slot.entry.Load().ID), a.volume-b.volume)
}

// sweep takes ever longer stretches of the window. The volume that last closed one
// cuts what it must out of the next, and the others then try ever longer portions of
// what is left. At a busy pad one volume cuts everything, and the others are searched once.
func (v *survey) sweep(q *searcher) (delay int64, found bool) {
	stretch := min(shortest(v.asked), MaxWindow)
	portion, lead := stretch, 0
	for from := v.from; from <= v.window && !v.meter.Over(); from, stretch = v.swept.to, 4*stretch {
		v.swept.to = min(from+stretch, v.window+1)
		gaps, done := v.cut(q, lead, []delays{{from, v.swept.to}}), lead
		for len(gaps) > 0 && !v.meter.Over() {
			var some []delays
			some, gaps = take(gaps, portion)
			for k, first := 0, lead; k < v.asked.Len() && len(some) > 0; k++ {
				if i := (first + k) % v.asked.Len(); i != done && v.asked.Leads(i) {
					some, lead = v.cut(q, i, some), i
				}
			}
			if len(some) > 0 {
				return some[0].from, true
			}
			portion = min(4*portion, MaxWindow)
		}
	}
	return 0, false
}

// take splits gaps after the first length of delays.
func take(gaps []delays, length int64) (some, rest []delays) {
	for ; len(gaps) > 0 && length > 0; gaps = gaps[1:] {
		gap := gaps[0]
		if gap.to-gap.from > length {
			gaps[0].from += length
			return append(some, delays{gap.from, gap.from + length}), gaps
		}
		some, length = append(some, gap), length-(gap.to-gap.from)
	}
	return some, gaps
}

// cut returns the parts of gaps, which it uses up, in which the stack that volume i
// leads is clear. Gaps so close that the stack would span them share one search.
func (v *survey) cut(q *searcher, i int, gaps []delays) (left []delays) {
	whole := v.asked.StackExtent(i)
	for len(gaps) > 0 && !v.meter.Over() {
		n := 1
		for n < len(gaps) && gaps[n].from-gaps[n-1].to <= 2*(whole.End-whole.Start) {
			n++
		}
		some := gaps[:n]
		v.gather(q, i, during(whole, some))
		for _, k := range v.asked.Stack(i) {
			if len(some) == 0 || len(q.found) == 0 || v.meter.Over() {
				break
			}
			v.listObstacles(q, v.asked.Extent(int(k)), some)
			some = v.cutObstacles(i, q.obstacles, some)
		}
		left, gaps = append(left, some...), gaps[n:]
	}
	return left
}

// during returns all that e covers at the delays from the first gap to the last.
func during(e geo.Extent, gaps []delays) geo.Extent {
	e.Start, e.End = e.Start+gaps[0].from, e.End+gaps[len(gaps)-1].to-1
	return e
}

// gather fills q.found with the stacks within e that may block the one that volume i leads.
func (v *survey) gather(q *searcher, i int, e geo.Extent) {
	clear(q.found)
	q.found = q.found[:0]
	v.swept.searches++
	q.SeekOne(&v.s.sky.index, v.asked, i, e, v.meter, func(c space.Candidate[*slot]) {
		t, j := c.Value, int(c.Leader)
		if other := t.entry.Load(); t.born > v.mark || !v.concerns(other) || !v.rivalry.blocks(other) || !e.Meets(t.plan.StackExtent(j)) {
			return
		}
		// Two lone volumes are tested only if that comes to matter.
		if len(v.asked.Stack(i))+len(t.plan.Stack(j)) == 2 || v.meter.LikelyOverlap(v.asked, i, t.plan, j) {
			q.found = append(q.found, candidate{t, j})
		}
	})
}

// listObstacles fills q.obstacles with the volumes of q.found that one with this extent may meet in the gaps.
func (v *survey) listObstacles(q *searcher, mine geo.Extent, gaps []delays) {
	clear(q.obstacles)
	q.obstacles = q.obstacles[:0]
	reach := during(mine, gaps)
	for _, c := range q.found {
		stack, before := c.slot.plan.Stack(c.volume), len(q.obstacles)
		for _, j := range stack {
			if e := c.slot.plan.Extent(int(j)); e.Meets(reach) {
				q.obstacles = append(q.obstacles, obstacle{delays{e.Start - mine.End + 1, e.End - mine.Start}, c})
			}
		}
		if !v.meter.Spend(pairWork*len(stack) + obstacleWork*(len(q.obstacles)-before)) {
			return
		}
	}
	slices.SortFunc(q.obstacles, inTurn)
}

// cutObstacles returns what the obstacles of outline i leave of gaps, which it uses up.
func (v *survey) cutObstacles(i int, obstacles []obstacle, gaps []delays) (left []delays) {
	v.meter.Spend(pairWork * len(gaps))
	for _, o := range obstacles {
		for len(gaps) > 0 && gaps[0].to <= o.from {
			left, gaps = append(left, gaps[0]), gaps[1:]
		}
		if len(gaps) == 0 || v.meter.Over() {
			break
		}
		from := gaps[0].from
		if o.to <= from || !v.meter.LikelyOverlap(v.asked, i, o.slot.plan, o.volume) {
			continue
		}
		v.swept.witnesses = append(v.swept.witnesses, o.slot)
		if o.from > from {
			left = append(left, delays{from, o.from})
		}
		for len(gaps) > 0 && gaps[0].to <= o.to {
			gaps = gaps[1:]
		}
		if len(gaps) > 0 {
			gaps[0].from = max(gaps[0].from, o.to)
		}
	}
	return append(left, gaps...)
}
