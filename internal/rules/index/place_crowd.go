package index

import (
	"cmp"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
)

// A show has thousands of drones in one field. A search for each of a plan's volumes would meet them all, again and
// again, and cannot stop half way, since every node's tree has another order. But nearly all of those places are booked,
// and block nothing. So a plan that meets a crowd goes through the places once instead, and then looks only at the rest.

const (
	// maxCrowdSteps bounds the boxes that are compared for those, and placeScanWork is the price of going past one place.
	maxCrowdSteps = 16 * maxPlacePairs
	placeScanWork = 60
)

// pairsInCrowd is pairs for such a plan. If there are still too many, it returns the first of them, and false.
func (t *placeTest) pairsInCrowd(p *geo.Plan) (pairs []placePair, ok bool) {
	steps := 0
	defer func() { t.work += int64(placePairWork * steps) }()
	for _, found := range t.blockersAround(p) {
		around := found.Space.BoxAround(0, found.Space.Len())
		for i := range p.Len() {
			mine := p.Extent(i)
			if steps++; !t.isGuarded(mine) || !p.Box(i).Meets(around) {
				continue
			}
			for j := range found.Space.Len() {
				if steps++; found.isBeside(j, p, i) && t.mayBlock(found, j, mine) {
					pairs = append(pairs, placePair{found, i, j})
				}
			}
		}
		if steps > maxCrowdSteps || len(pairs) > maxPlacePairs {
			return pairs, false
		}
	}
	return pairs, true
}

// blockersAround returns the places in the box round a plan that can block anything, in an order that every node shares.
func (t *placeTest) blockersAround(p *geo.Plan) (found []placed) {
	t.places.mu.RLock()
	defer t.places.mu.RUnlock()
	around := p.BoxAround(0, p.Len())
	for _, h := range t.places.handles {
		last := h.Space.Len() - 1 // That is the fringe, if there is one.
		if t.mayBlock(h.placed, last, geo.Extent{Start: geo.Always}) && around.Meets(h.Space.BoxAround(0, last+1)) {
			found = append(found, h.placed)
		}
	}
	t.work += int64(placeScanWork * len(t.places.handles))
	slices.SortFunc(found, func(a, b placed) int {
		return cmp.Or(a.compare(b), cmp.Compare(a.seq, b.seq), cmp.Compare(a.owner, b.owner))
	})
	return found
}
