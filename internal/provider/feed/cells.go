package feed

import (
	"iter"

	"github.com/airpact/airpact/internal/rules/geo"
)

// finestBits makes the cells of level 0 about 1.2 km from south to north. Each
// level's are four times as wide as the last one's, and the top level's are half a turn.
const finestBits, levels = 17, 8

// cell is a square of longitude and latitude.
type cell struct {
	x, y  int16
	level int32
}

// span is the cells of one level that a box touches.
type span struct {
	west, south, columns, rows int64
	level                      int32
}

func spanOf(b geo.Box, level int32) span {
	bits := finestBits + 2*level
	west, south := int64(b.West)>>bits, int64(b.South)>>bits
	return span{west, south, (int64(b.West)+int64(b.Width))>>bits - west + 1, int64(b.North)>>bits - south + 1, level}
}

func (s span) count() int64 { return s.columns * s.rows }

// cells may yield a column twice for a box that goes round a pole.
func (s span) cells() iter.Seq[cell] {
	return func(yield func(cell) bool) {
		turn := int64(1) << (32 - finestBits - 2*s.level)
		for x := range s.columns {
			for y := range s.rows {
				if !yield(cell{int16((s.west + x) & (turn - 1)), int16(s.south + y), s.level}) {
					return
				}
			}
		}
	}
}
