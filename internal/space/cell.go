package space

import "slices"

const (
	pageItems  = 32 // a full page splits in two
	mergeItems = 24 // neighbours that together hold no more than this become one
	fewPages   = 8  // a search tries this many faster than it could bisect them
)

// cell holds the items whose south-west corner is in one square of a grid.
type cell struct {
	pages []page // in key order; none is empty
	lives uint8  // a bit for each class of life that the cell has held
}

// page holds the items from its low key up to the next page's, in no order.
type page struct {
	bounds     // holds every item's; removal leaves it loose until a split or merge
	low    key // ignored on a cell's first page
	items  []item
}

// find returns the page that k belongs in.
func (c *cell) find(k key) int {
	low, high := 0, len(c.pages)
	for high-low > 1 {
		if mid := (low + high) / 2; k.less(c.pages[mid].low) {
			high = mid
		} else {
			low = mid
		}
	}
	return low
}

func (c *cell) insert(it *item) {
	c.lives |= 1 << it.life()
	if len(c.pages) == 0 {
		c.pages = []page{{bounds: it.bounds}}
	}
	k := it.key()
	n := c.find(k)
	if len(c.pages[n].items) == pageItems {
		if c.split(n); !k.less(c.pages[n+1].low) {
			n++
		}
	}
	p := &c.pages[n]
	if len(p.items) == cap(p.items) {
		p.items = roomy(p.items, nil)
	}
	p.items = append(p.items, *it)
	p.include(&it.bounds)
}

// roomy joins items in a new slice with a little room, where append would double it.
func roomy(a, b []item) []item {
	n := len(a) + len(b)
	return append(append(make([]item, 0, min(pageItems, n+min(n+2, 8))), a...), b...)
}

func (c *cell) split(n int) {
	items := c.pages[n].items
	var keys [pageItems]key
	for i := range items { // insertion sort, computing each key once
		it, k, j := items[i], items[i].key(), i
		for ; j > 0 && k.less(keys[j-1]); j-- {
			items[j], keys[j] = items[j-1], keys[j-1]
		}
		items[j], keys[j] = it, k
	}
	const half = pageItems / 2
	c.pages = slices.Insert(c.pages, n+1, page{low: keys[half]})
	c.pages[n].fill(roomy(items[:half], nil))
	c.pages[n+1].fill(roomy(items[half:], nil))
}

func (p *page) fill(items []item) {
	p.items, p.bounds = items, items[0].bounds
	for i := range items {
		p.include(&items[i].bounds)
	}
}

// remove takes out the item with the same key, which must be there.
func (c *cell) remove(it *item) {
	n := c.find(it.key())
	p := &c.pages[n]
	i, last := 0, len(p.items)-1
	for p.items[i].handle != it.handle || p.items[i].volume != it.volume {
		i++
	}
	p.items[i], p.items = p.items[last], p.items[:last]
	switch {
	case last == 0:
		c.pages = slices.Delete(c.pages, n, n+1)
	case n > 0 && last+len(c.pages[n-1].items) <= mergeItems:
		c.merge(n - 1)
	case n+1 < len(c.pages) && last+len(c.pages[n+1].items) <= mergeItems:
		c.merge(n)
	}
}

func (c *cell) merge(n int) {
	c.pages[n].fill(roomy(c.pages[n].items, c.pages[n+1].items))
	c.pages = slices.Delete(c.pages, n+1, n+2)
}

// search reports whether the search should go on.
func (c *cell) search(q *query, visit visitor) bool {
	if len(c.pages) <= fewPages {
		return q.scan(c.pages, visit)
	}
	next := 0 // a page may hold two classes, and must be read once
	for life := range lives {
		if c.lives&(1<<life) == 0 {
			continue
		}
		earliest := uint32(max(0, int64(q.start)-1<<lifeBits(life)))
		from, last := max(next, c.find(key{order: period(life, earliest)})), period(life, q.end)|periodMask
		for next = from; next < len(c.pages) && (next == 0 || c.pages[next].low.order <= last); {
			next++
		}
		if !q.scan(c.pages[from:next], visit) {
			return false
		}
	}
	return true
}
