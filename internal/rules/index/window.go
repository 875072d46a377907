package index

import (
	"cmp"
	"slices"
	"sort"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/space"
)

// A sweep finds the earliest clear delay in a window. Its course, and so its cost,
// depends only on the plans in the sky, since obstacles are sorted before they are looked at.
//
// Each volume in the sky blocks a range of delays for a volume of the plan. The sweep cuts those
// ranges out of the window. What is left are gaps, and the first gap that all volumes leave is the answer.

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

// longestWindow is the longest Window that a commit of p may carry.
func longestWindow(p *geo.Plan) int64 {
	return min(MaxWindow, min(shortest(p), MaxWindow)*int64(maxWindowSearches/p.Len()))
}

// sweep is what a survey must remember of its sweep, to tell whether the delay still holds.
type sweep struct {
	// to is the delay up to which it looked, or zero if there was none.
	to       int64
	searches int
	// solidTo is a delay up to which the first volume alone is blocked.
	solidTo int64
	// witnesses are the slots that blocked some delay. If one leaves, an earlier delay may be clear.
	witnesses []*slot
	// displacing has, for each hold that was met, the delays at which the plan outranks its flight.
	displacing map[*slot][]delays
}

// delays is a half-open range of delays.
type delays struct{ from, to int64 }

// meeting returns the delays at which the times of mine overlap those of theirs.
func meeting(mine, theirs geo.Extent) delays {
	return delays{theirs.Start - mine.End + 1, theirs.End - mine.Start}
}

// obstacle is a candidate, and the delays that it blocks if the outlines overlap.
type obstacle struct {
	delays
	candidate
}

// appendLess appends what is left of o without some delays, which are in order of their starts.
func (o obstacle) appendLess(to []obstacle, without []delays) []obstacle {
	for _, d := range without {
		if end := min(d.from, o.to); o.from < end {
			to = append(to, obstacle{delays{o.from, end}, o.candidate})
		}
		o.from = max(o.from, d.to)
	}
	if o.from < o.to {
		to = append(to, o)
	}
	return to
}

func inTurn(a, b obstacle) int {
	if a.from != b.from {
		return cmp.Compare(a.from, b.from)
	}
	return cmp.Or(cmp.Compare(b.to, a.to), a.slot.compare(b.slot), a.volume-b.volume)
}

// sweep returns the earliest clear delay. It takes ever longer stretches of the window. One volume,
// the lead, is cut out of each stretch first, and the others then try ever longer portions of the gaps.
// A lead that leaves over half gives way to the volume that closed the last portion. So at a busy
// pad the pad's own volume cuts nearly everything, and the others search only its gaps.
func (v *survey) sweep(q *searcher) (delay int64, found bool) {
	stretch := min(shortest(v.asked), MaxWindow)
	portion, lead, closer := stretch, 0, 0
	v.swept.solidTo = v.from
	for from := v.skipSolid(max(v.from, v.barred)); from <= v.window && !v.meter.Over(); from, stretch = v.skipSolid(v.swept.to), 4*stretch {
		v.swept.to = min(from+stretch, v.window+1)
		gaps, left := v.cut(q, lead, []delays{{from, v.swept.to}}), int64(0)
		if lead == 0 && from == v.swept.solidTo {
			v.swept.solidTo = v.swept.to
			if len(gaps) > 0 {
				v.swept.solidTo = gaps[0].from
			}
		}
		gaps = without(gaps, v.barredLater)
		for _, gap := range gaps {
			left += gap.to - gap.from
		}
		for len(gaps) > 0 && !v.meter.Over() {
			var some []delays
			some, gaps = splitGaps(gaps, portion)
			for k, first := 0, closer; k < v.asked.Len() && len(some) > 0; k++ {
				if i := (first + k) % v.asked.Len(); i != lead && v.asked.Leads(i) {
					some, closer = v.cut(q, i, some), i
				}
			}
			if len(some) > 0 {
				return some[0].from, true
			}
			portion = min(4*portion, MaxWindow)
		}
		if left > stretch/2 {
			lead = closer
		}
	}
	return 0, false
}

// skipSolid returns the delay from which to go on sweeping. What fills a pad may
// overlap a stay only in the past, so no delay is skipped at which the stay has begun.
func (v *survey) skipSolid(from int64) int64 {
	if start, _ := v.asked.Times(0); from >= v.from+v.skip || start+from < v.past() {
		return from
	}
	if v.swept.solidTo == from {
		v.swept.solidTo = v.from + v.skip
	}
	return v.from + v.skip
}

// without returns what is left of gaps without some delays, which are in order of their starts.
func without(gaps, barred []delays) (left []delays) {
	if len(barred) == 0 {
		return gaps
	}
	for _, gap := range gaps {
		for _, rest := range (obstacle{delays: gap}).appendLess(nil, barred) {
			left = append(left, rest.delays)
		}
	}
	return left
}

// splitGaps splits gaps after the first length of delays.
func splitGaps(gaps []delays, length int64) (some, rest []delays) {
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
			v.listObstacles(q, int(k), some)
			// Those that plainly overlap go first. At a pad they leave few gaps in which to test the rest.
			plain, rest := v.partPlain(i, q.obstacles)
			some = v.cutObstacles(plain, some, func(obstacle) bool { return true })
			rest = slices.DeleteFunc(rest, func(o obstacle) bool { return !o.meetsAny(some) })
			some = v.cutObstacles(rest, some, func(o obstacle) bool { return v.meter.RecallOverlap(v.asked, i, o.slot.plan, o.volume) })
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
		if other := t.entry.Load(); t.born > v.lastMove || !v.concerns(other) || !v.rivalry.blocks(other) || !e.Meets(t.plan.StackExtent(j)) {
			return
		}
		// Two lone volumes are tested only if that comes to matter.
		if len(v.asked.Stack(i))+len(t.plan.Stack(j)) == 2 || v.meter.RecallOverlap(v.asked, i, t.plan, j) {
			q.found = append(q.found, candidate{t, j})
		}
	})
}

// listObstacles fills q.obstacles with the volumes of q.found that volume i may meet in the gaps.
func (v *survey) listObstacles(q *searcher, i int, gaps []delays) {
	clear(q.obstacles)
	q.obstacles = q.obstacles[:0]
	mine := v.asked.Extent(i)
	reach := during(mine, gaps)
	for _, c := range q.found {
		stack, before := c.slot.plan.Stack(c.volume), len(q.obstacles)
		mayKeep := v.rivalry.booked != nil && c.slot.entry.Load().isHold()
		passes := v.displacing(c.slot)
		for _, j := range stack {
			parts := []geo.Extent{c.slot.plan.Extent(int(j))}
			if mayKeep {
				parts = v.unbooked(i, c.slot.plan, int(j))
			}
			for _, e := range parts {
				if e.Start = max(e.Start, v.past()); e.Start < e.End && e.Meets(reach) {
					q.obstacles = obstacle{meeting(mine, e), c}.appendLess(q.obstacles, passes)
				}
			}
		}
		if !v.meter.Spend(pairWork*len(stack)*(1+len(passes)) + obstacleWork*(len(q.obstacles)-before)) {
			return
		}
	}
}

// partPlain puts first the obstacles that plainly overlap outline i.
func (v *survey) partPlain(i int, obstacles []obstacle) (plain, rest []obstacle) {
	n := 0
	for k, o := range obstacles {
		if v.meter.PlainlyOverlap(v.asked, i, o.slot.plan, o.volume) {
			obstacles[n], obstacles[k] = o, obstacles[n]
			n++
		}
	}
	return obstacles[:n], obstacles[n:]
}

func (d delays) meetsAny(gaps []delays) bool {
	at := sort.Search(len(gaps), func(k int) bool { return gaps[k].to > d.from })
	return at < len(gaps) && gaps[at].from < d.to
}

// cutObstacles returns what those of the obstacles that overlap leave of gaps, which it uses up.
func (v *survey) cutObstacles(obstacles []obstacle, gaps []delays, overlaps func(obstacle) bool) (left []delays) {
	if !v.meter.Spend(pairWork * len(gaps)) {
		return nil
	}
	slices.SortFunc(obstacles, inTurn)
	for _, o := range obstacles {
		for len(gaps) > 0 && gaps[0].to <= o.from {
			left, gaps = append(left, gaps[0]), gaps[1:]
		}
		if len(gaps) == 0 || v.meter.Over() {
			break
		}
		from := gaps[0].from
		if o.to <= from || !overlaps(o) {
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
