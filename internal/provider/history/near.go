package history

// This file opens only so much of a minute as one question needs: see parts.go.

import (
	"context"

	"github.com/airpact/airpact/internal/rules/geo"
)

// mostOpened is the share of a page's leaves past which it is all opened, and so kept for the next question.
const mostOpened = 0.5

// openAround is openNear for the page that has a time, unless that is open already.
func (h *History) openAround(ctx context.Context, at int64, area *geo.Plan) (*opened, *page) {
	h.mu.RLock()
	defer h.mu.RUnlock()
	chain, err := h.chainFor(at)
	if last := h.last.Load(); err != nil || last != nil && last.until == chain[len(chain)-1].until {
		return nil, nil
	}
	return openNear(ctx, chain, h.shelfOf, area)
}

// openNear opens the blocks that meet an area in a chain's last page, and returns that too. It returns nil if that cannot be
// done, or is not worth it. The caller then opens the whole page, which also finds and reports any damage.
func openNear(ctx context.Context, chain []label, shelfOf func(label) *shelf, area *geo.Plan) (*opened, *page) {
	last, err := shelfOf(chain[len(chain)-1]).head(chain[len(chain)-1])
	if err != nil || last.partedIn == "" || last.readParts(spans{}.meet, 0) != nil || len(last.blocks) == 0 {
		return nil, nil
	}
	near, gaps, leaves := divide(last.blocks, area)
	if leaves > 1<<blockLevel && float64(leaves) > mostOpened*float64(last.Holdings) {
		return nil, nil
	}
	pages := make([]*page, len(chain))
	for n, l := range chain {
		if pages[n], err = shelfOf(l).near(l, near); err != nil || ctx.Err() != nil {
			return nil, nil
		}
	}
	o, _ := openWithin(pages, near.meet, gaps)
	return o, last
}

// divide returns the keys of the blocks that meet an area, and how many leaves those have. Gaps stand for the rest.
func divide(blocks []block, area *geo.Plan) (near spans, gaps []gap, leaves int64) {
	var first int64
	for _, b := range blocks {
		if b.Box.Meets(area.Box(0)) {
			near, leaves = append(near, b.Keys), leaves+1<<b.Level
		} else {
			gaps = append(gaps, gap{first, int(b.Level), b.Hash})
		}
		first += 1 << b.Level
	}
	return near, gaps, leaves
}

// near returns a page with at least the holdings that have some keys.
func (s *shelf) near(l label, keys spans) (*page, error) {
	p, err := s.head(l)
	switch {
	case err != nil:
		return nil, err
	case p.partedIn == "":
		return s.read(l)
	}
	return p, p.readParts(keys.meet, 0)
}
