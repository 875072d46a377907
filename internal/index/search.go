package index

import (
	"sync"

	"github.com/airpact/airpact/internal/geo"
)

// gatherBudget is the most candidates that are gathered at a time.
const gatherBudget = 1 << 14

// candidate is a volume in the sky that may overlap another.
type candidate struct {
	slot   *slot
	volume int
}

// searcher gathers candidates while it holds their cells, for testing once it has let go.
type searcher struct {
	s     *state
	found []candidate
	// sought holds, for each that eachOf has found, the volume that it may overlap.
	sought []int
	seen   []sighting
}

var searchers = sync.Pool{New: func() any { return new(searcher) }}

func (s *state) searcher() *searcher {
	q := searchers.Get().(*searcher)
	q.s = s
	return q
}

func (q *searcher) release() {
	clear(q.found)
	clear(q.seen)
	q.s, q.found, q.seen = nil, q.found[:0], q.seen[:0]
	searchers.Put(q)
}

// gather fills q.found, and returns false if there are over limit.
func (q *searcher) gather(p *geo.Plan, i int, start, end int64, limit int) bool {
	clear(q.found)
	q.found = q.found[:0]
	q.s.sky.index.Search(p, i, start, end, func(t *slot, volume int) bool {
		q.found = append(q.found, candidate{t, volume})
		return len(q.found) <= limit
	})
	return len(q.found) <= limit
}

// each calls visit, with no lock held, once for each candidate for volume i of
// p whose time meets [start, end). It misses none that had arrived by the
// sky's mark beforehand and is still there, and returns false as soon as visit does.
func (q *searcher) each(p *geo.Plan, i int, start, end int64, visit func(candidate) bool) bool {
	return q.eachDuring(p, i, start, start, end, gatherBudget, visit)
}

// eachOf is each for every volume i of p, during its own time and for longer after.
func (q *searcher) eachOf(p *geo.Plan, longer int64, visit func(i int, c candidate) bool) bool {
	if longer == 0 && q.gatherEach(p) {
		for k, c := range q.found {
			start, end := p.Times(q.sought[k])
			if begins, ends := c.slot.plan.Times(c.volume); begins < end && start < ends && !visit(q.sought[k], c) {
				return false
			}
		}
		return true
	}
	for i := range p.Len() {
		if start, end := p.Times(i); !q.each(p, i, start, end+longer, func(c candidate) bool { return visit(i, c) }) {
			return false
		}
	}
	return true
}

// gatherEach fills q.found and q.sought, and returns false if there are too many.
func (q *searcher) gatherEach(p *geo.Plan) bool {
	clear(q.found)
	q.found, q.sought = q.found[:0], q.sought[:0]
	q.s.sky.index.SearchEach(p, func(i int, t *slot, volume int) bool {
		q.found, q.sought = append(q.found, candidate{t, volume}), append(q.sought, i)
		return len(q.found) <= gatherBudget
	})
	return len(q.found) <= gatherBudget
}

// eachDuring visits the candidates that are first met during [from, to), a part
// of a search from start. Too many to gather are split by time.
// The limit grows as it splits, because long-lived volumes are in every part.
func (q *searcher) eachDuring(p *geo.Plan, i int, start, from, to int64, limit int, visit func(candidate) bool) bool {
	if !q.gather(p, i, from, to, limit) {
		first, last, spanning := q.spread(from, to)
		if mid := first + (last-first+1)/2; spanning < limit/2 && first < last {
			return q.eachDuring(p, i, start, from, mid, limit, visit) && q.eachDuring(p, i, start, mid, to, limit, visit)
		}
		return q.eachDuring(p, i, start, from, to, 4*limit, visit)
	}
	for _, c := range q.found {
		begins, ends := c.slot.plan.Times(c.volume)
		if met := max(begins, start); met >= from && met < to && met < ends && !visit(c) {
			return false
		}
	}
	return true
}

// spread returns the range within [from, to) over which the gathered candidates
// begin, and how many of them a split in its middle would leave in both parts.
func (q *searcher) spread(from, to int64) (first, last int64, spanning int) {
	first, last = to-1, from
	for _, c := range q.found {
		begins, _ := c.slot.plan.Times(c.volume)
		first, last = min(first, max(begins, from)), max(last, min(begins, to-1))
	}
	for _, c := range q.found {
		if begins, ends := c.slot.plan.Times(c.volume); begins <= (first+last)/2 && ends > (first+last)/2 {
			spanning++
		}
	}
	return first, last, spanning
}
