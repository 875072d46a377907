package index

import (
	"context"
	"sync"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/space"
)

// This file holds what surveys, sweeps and queries share: room to search in, and
// the comparison of one plan with another.

// candidate is a volume in the sky that may overlap another.
type candidate struct {
	slot   *slot
	volume int
}

// searcher is room for one goroutine's searches.
type searcher struct {
	space.Seeker[*slot]
	s         *state
	found     []candidate
	obstacles []obstacle
	seen      []shownVolume
	order     []int32
}

var searchers = sync.Pool{New: func() any { return new(searcher) }}

func (s *state) searcher() *searcher {
	q := searchers.Get().(*searcher)
	q.s = s
	return q
}

func (q *searcher) release() {
	clear(q.found)
	clear(q.obstacles)
	clear(q.seen)
	q.s, q.found, q.obstacles, q.seen = nil, q.found[:0], q.obstacles[:0], q.seen[:0]
	searchers.Put(q)
}

type shape = space.Shape

func newShape(p *geo.Plan) *shape { return space.NewShape(p) }

// unmetered returns a meter that is never over.
func unmetered() *geo.Meter { return geo.LocalMeter(context.Background()) }

// eachOverlap calls visit with each overlapping pair of volumes, i of sh and j of
// other. It returns false as soon as visit does, or m is over.
func eachOverlap(sh *shape, other *geo.Plan, m *geo.Meter, visit func(i, j int) bool) bool {
	return m.Spend(space.ShapeWork*other.Len()) && sh.Pairs(newShape(other), 0, m, func(mine, theirs int) bool {
		if _, overlap := m.StacksOverlap(sh.Plan, mine, other, theirs); !overlap {
			return true
		}
		for _, i := range sh.Plan.Stack(mine) {
			if !m.Spend(pairWork * len(other.Stack(theirs))) {
				return false
			}
			for _, j := range other.Stack(theirs) {
				if sh.Plan.Extent(int(i)).Meets(other.Extent(int(j))) && !visit(int(i), int(j)) {
					return false
				}
			}
		}
		return true
	})
}
