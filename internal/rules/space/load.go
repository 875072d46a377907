package space

// This file builds an index all at once, as from a snapshot. Inserting three million volumes one by one takes
// seconds of one processor. Here each processor locates a share of the plans, and then sorts and pages whole cells.

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/airpact/airpact/internal/rules/geo"
)

// A loaded page has at most loadedItems, and room for a few more, as after many changes. Full pages would all move in the first minute.
const loadedItems, loadedSpare = 48, 2

// Load fills an empty index. The handle of values[n] is n+1.
func (x *Index[T]) Load(values []T, planOf func(T) *geo.Plan) {
	slots := make([]slot[T], len(values))
	for n, value := range values {
		slots[n] = x.slotFor(planOf(value), value)
	}
	x.slots.Store(&slots)
	x.used = Handle(len(values))

	shares := make([]heaps, min(runtime.GOMAXPROCS(0), len(values)))
	inParallel(len(shares), func(k int) {
		shares[k] = heaps{}
		for n := k * len(values) / len(shares); n < (k+1)*len(values)/len(shares); n++ {
			shares[k].add(planOf(values[n]), Handle(n+1))
		}
	})
	x.grids.load(shares)
}

// inParallel calls do with each number below n, on every processor.
func inParallel(n int, do func(int)) {
	var taken atomic.Int64
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), n) {
		workers.Go(func() {
			for k := int(taken.Add(1)); k <= n; k = int(taken.Add(1)) {
				do(k - 1)
			}
		})
	}
	workers.Wait()
}

// address names a cell of some grid.
type address struct {
	level int
	at    square
}

// heap is some of a cell's items, in no order, with the largest width and height of their boxes.
type heap struct {
	items         []item
	width, height int64
}

type heaps map[address]*heap

func (all heaps) add(p *geo.Plan, h Handle) {
	var last address
	var into *heap
	for i := range p.Len() {
		if !p.Leads(i) {
			continue
		}
		l, box := locate(p, i, h), p.Box(i)
		l.setBand(p.Band(i), sizeBits(l.level)-cellBits)
		if here := (address{l.level, l.at}); into == nil || here != last {
			if all[here] == nil {
				all[here] = new(heap)
			}
			last, into = here, all[here]
		}
		into.items = append(into.items, l.item)
		into.width, into.height = max(into.width, int64(box.Width)), max(into.height, height(box))
	}
}

func (gs *grids) load(shares []heaps) {
	var cells []*cell
	parts := map[*cell][][]item{}
	for _, share := range shares {
		for a, h := range share {
			g, c := gs.provide(a.level, a.at)
			raise(&g.width, h.width)
			raise(&g.height, h.height)
			if parts[c] == nil {
				cells = append(cells, c)
			}
			parts[c] = append(parts[c], h.items)
		}
	}
	inParallel(len(cells), func(k int) { cells[k].load(parts[cells[k]]) })
}

// load fills an empty cell. Its pages share one block, from which the stock may later take any.
func (c *cell) load(parts [][]item) {
	type keyed struct {
		epoch epoch
		key
		item *item
	}
	count := 0
	for _, part := range parts {
		count += len(part)
	}
	sorted := make([]keyed, 0, count)
	for _, part := range parts {
		for i := range part {
			sorted = append(sorted, keyed{part[i].epoch(), part[i].key(), &part[i]})
			c.lives |= 1 << part[i].life()
		}
	}
	slices.SortFunc(sorted, func(a, b keyed) int {
		if a.epoch != b.epoch {
			return cmp.Compare(a.epoch, b.epoch)
		}
		return a.compare(b.key)
	})
	var shares [][]keyed
	words := 0
	wordsFor := func(some []keyed) int { return sizeFor(len(some)+min(len(some)-1, loadedSpare)) * itemWords }
	for len(sorted) > 0 {
		n := 1
		for n < min(len(sorted), loadedItems) && sorted[n].epoch == sorted[0].epoch {
			n++
		}
		shares, words, sorted = append(shares, sorted[:n]), words+wordsFor(sorted[:n]), sorted[n:]
	}
	c.baseM = baseFor(shares[0][0].item)
	c.epochs, c.pages, c.lows = make([]epoch, len(shares)), make([]page, len(shares)), make([]key, len(shares))
	block := make([]tag, words)
	for n, some := range shares {
		c.epochs[n], c.lows[n], c.pages[n] = some[0].epoch, some[0].key, newPage(block[:wordsFor(some)])
		block = block[wordsFor(some):]
		for _, k := range some {
			c.pages[n].add(k.item, c.tagOf(k.item, k.epoch))
		}
	}
}
