package feed

// This file holds the grid by which the dispatcher knows which readers are near a change.

import (
	"iter"

	"github.com/airpact/airpact/internal/rules/geo"
)

// cellBits makes a cell about 1.2 km from south to north.
const cellBits = 17

// cell is a square of longitude and latitude.
type cell struct{ x, y int16 }

// span is the cells that a box touches.
type span struct{ west, south, columns, rows int64 }

func spanOf(b geo.Box) span {
	west, south := int64(b.West)>>cellBits, int64(b.South)>>cellBits
	return span{west, south, (int64(b.West)+int64(b.Width))>>cellBits - west + 1, int64(b.North)>>cellBits - south + 1}
}

func (s span) count() int64 { return s.columns * s.rows }

// cells may yield a column twice for a box that goes round a pole.
func (s span) cells() iter.Seq[cell] {
	return func(yield func(cell) bool) {
		const turn = 1 << (32 - cellBits)
		for x := range s.columns {
			for y := range s.rows {
				if !yield(cell{int16((s.west + x) % turn), int16(s.south + y)}) {
					return
				}
			}
		}
	}
}
