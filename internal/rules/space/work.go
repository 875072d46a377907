package space

import "github.com/airpact/airpact/internal/rules/geo"

// The index's pages depend on the order of past changes, so a replicated rule cannot
// count them. A search under a replicated meter instead pays for things that depend
// only on which plans the index holds, and that bound its real work between them:
//
//   - each run of volumes, and each square of the finest grid that it reaches;
//   - each item that is kept in a cell that a run reaches, and starts in a period for the run's time;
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
	freeItems = 128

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

// payFor pays for the items that are kept where p looks, which are on pages that hold so many in all. It reports
// whether m may go on. Counting them exactly reads pages that the search may pass over, so a meter that allows it
// pays for all. That may be three times too much, which in a crowded cell would use up a command's free work.
func (p *probe) payFor(onPages int, m *geo.Meter) bool {
	const crowdedItems = 4096
	exact := !m.Generous() || onPages > crowdedItems
	if exact && onPages > freeItems && m.Replicated() {
		onPages = p.cell.population(&p.bounds)
	}
	return m.Spend(keptWork * max(0, onPages-freeItems))
}

// population counts the items whose periods allow the time of b.
func (c *cell) population(b *bounds) (count int) {
	var room [lives]stretch
	for _, pages := range c.during(room[:0], b) {
		first, last := periodsDuring(c.epochs[pages.from].life(), b)
		for n := pages.from; n < pages.to; n++ {
			e, tags := c.epochs[n], c.pages[n].tags()
			if e != c.epochs[pages.from] && e != c.epochs[pages.to-1] {
				count += len(tags)
				continue
			}
			for _, t := range tags {
				if t.period(e)-first <= last-first {
					count++
				}
			}
		}
	}
	return count
}
