package space

import (
	"math/bits"

	"github.com/airpact/airpact/internal/rules/geo"
)

// The index's pages depend on the order of past changes, so a replicated rule cannot
// count them. A search under a replicated meter instead pays for things that depend
// only on which plans the index holds, and that bound its real work between them:
//
//   - each run of volumes, and each square of the finest grid that it reaches;
//   - each item that is kept in a cell that a run reaches, under a key for the run's time;
//   - each item that meets a run's bounds;
//   - each candidate.
//
// More plans never make a search cheaper, and Shape.Pairs charges for one plan at
// least what it adds. So a search that was made while plans came and went, plus
// Pairs with each that has come since, costs no less than a search made now.
const (
	runWork, squareWork = 200, 100
	keptWork            = 2
	nearWork            = 12
	candidateWork       = 100
	// freeItems is how many of a cell's items cost a run nothing, so that few need counting.
	freeItems = 4 * pageItems

	// VolumeWork is the most that one more volume in the index adds to a run that it does not meet.
	VolumeWork = keptWork + nearWork
)

// work is what a run costs in an empty index.
func (r *run) work() int {
	squares := (int64(r.box.Width)>>finestBits + 2) * (height(r.box)>>finestBits + 2)
	// Past the size of a metro, as round a pole, most squares are empty, and cost only a look-up.
	const metroSquares, lookUpWork = 4096, 20
	return runWork + int(squareWork*min(squares, metroSquares)+lookUpWork*max(0, squares-metroSquares))
}

// payFor pays for the items that are kept where p looks, as it comes to the nth page
// there, and reports whether m may go on. Counting them exactly is a third of a search
// at a hub, so a meter that allows it pays for whole pages.
func (p *probe) payFor(pg *page, n int, m *geo.Meter) bool {
	const freePages = freeItems / pageItems
	switch {
	case n <= freePages || m == nil:
	case m.Generous() || !m.Replicated():
		m.Spend(keptWork * len(pg.items))
	case n == freePages+1:
		p.cell.population(&p.bounds, m)
	}
	return !m.Over()
}

// population pays for the items whose keys allow the time of b.
func (c *cell) population(b *bounds, m *geo.Meter) {
	n := -freeItems
	for left := c.lives; left != 0; left &= left - 1 {
		low, high := keysDuring(bits.TrailingZeros8(left), b)
		first, last := c.find(key{order: low}), c.find(key{high, 1<<64 - 1})
		for at := first; at <= last; at++ {
			items := c.pages[at].items
			if at > first && at < last {
				n += len(items)
				continue
			}
			for k := range items {
				if order := period(items[k].life(), items[k].start); order >= low && order <= high {
					n++
				}
			}
		}
	}
	m.Spend(keptWork * max(0, n))
}
