package space

// Go has no prefetch instruction, so these read one word in each cache line, and
// their results mean nothing.

// keyReads bounds what is read ahead of a crowded cell's keys.
const keyReads = 16

//go:noinline
func readKeys(cells []*cell) (sum uint64) {
	for _, c := range cells {
		sum += uint64(len(c.lows))
	}
	for _, c := range cells {
		for k, stride := 0, max(4, len(c.lows)/keyReads); k < len(c.lows); k += stride {
			sum += c.lows[k].order
		}
	}
	return sum
}

//go:noinline
func readPages(pages []*page) (sum int) {
	for _, p := range pages {
		sum += int(p.start) + len(p.items)
	}
	return sum
}

//go:noinline
func readItems(pages []*page) (sum uint32) {
	for _, p := range pages {
		for k := 0; k < len(p.items); k += 2 {
			sum += p.items[k].start
		}
	}
	return sum
}
