package feed

// This file lets a reader pass over most changes without searching.
//
// A provider has hundreds of readers, and an operator's areas lie all over a metro, so one box round
// them rules out nothing. Each reader would search its areas for every change of the pool. Instead a
// change's cells are listed once for all readers, and each tests a few bits.

import (
	"math/bits"
	"slices"
)

const (
	// A sieve is made with sieveRoom bits or more for each cell, and made again once it has under half of that.
	sieveRoom = 64
	// Areas that touch over sieveCells cells get no sieve, since most changes are near them.
	sieveCells = 1 << 12
)

// sieve is a set of cells that may hold more than was added. The zero sieve holds every cell.
type sieve struct {
	words []uint64 // a power of two of them
	// added counts the cells that were added, or that made the sieve give up. Areas that are removed stay in it.
	added int64
}

func (s *sieve) bit(c cell) (word *uint64, mask uint64) {
	hash := (uint64(uint16(c.x))<<16 | uint64(uint16(c.y))) * 0x9e3779b97f4a7c15 >> 32
	return &s.words[hash>>6&uint64(len(s.words)-1)], 1 << (hash & 63)
}

func (s *sieve) add(cells span) {
	for c := range cells.cells() {
		word, mask := s.bit(c)
		*word |= mask
	}
}

func (s *sieve) holds(c cell) bool {
	word, mask := s.bit(c)
	return *word&mask != 0
}

// mayHoldAny takes nil for cells that are too many to list.
func (s *sieve) mayHoldAny(cells []cell) bool {
	return s.words == nil || cells == nil || slices.ContainsFunc(cells, s.holds)
}

// sift puts a site that has just joined the matcher in its sieve.
func (m *matcher) sift(joined *site) {
	cells := spanOf(joined.area.Box(0))
	m.sieve.added += cells.count()
	switch {
	case m.sieve.added > m.siftAgainAt:
		m.siftAll()
	case m.sieve.words != nil:
		m.sieve.add(cells)
	}
}

// siftAll makes the sieve afresh. That is due each time that the cells have doubled, so it costs little for each site.
func (m *matcher) siftAll() {
	m.sieve = sieve{}
	for _, s := range m.byArea {
		m.sieve.added += spanOf(s.area.Box(0)).count()
	}
	m.siftAgainAt = 2 * m.sieve.added
	if m.sieve.added > sieveCells {
		return
	}
	m.sieve.words = make([]uint64, 1<<bits.Len64(uint64(m.sieve.added*sieveRoom/64-1)))
	for _, s := range m.byArea {
		m.sieve.add(spanOf(s.area.Box(0)))
	}
}

// listCells returns the cells that a change touches, or nil if they are over narrowCells.
func (c *record) listCells() []cell {
	listed := make([]cell, 0, narrowCells)
	for box := range c.boxes {
		for at := range spanOf(box).cells() {
			switch {
			case slices.Contains(listed, at):
			case len(listed) == narrowCells:
				return nil
			default:
				listed = append(listed, at)
			}
		}
	}
	return append([]cell{}, listed...)
}
