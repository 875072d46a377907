package space

import (
	"math"

	"github.com/airpact/airpact/internal/rules/geo"
)

// query is what is searched for, as seen from the current grid and cell.
type query struct {
	bounds // in the current cell's units
	box    geo.Box
	band   geo.Band
	size   uint  // the current grid's sizeBits
	x, y   int64 // steps from box's south-west corner to the current cell's
	// width and height are the most by which the grid's items reach beyond their cells.
	width, height int64
}

// everyLongitude reports whether the query is too wide to tell east from west.
func (q *query) everyLongitude() bool { return q.box.Width > 1<<30 }

// enter makes a grid the current one. The globe must be the last. A replicated
// search cannot go by the sizes of the items that this copy has happened to hold.
func (q *query) enter(g *grid, replicated bool) {
	q.size, q.width, q.height = sizeBits(g.level), g.width.Load(), g.height.Load()
	if replicated {
		q.width, q.height = 1<<q.size, 1<<q.size
	}
	if g.level == globe {
		q.box.Width, q.band = 1<<32-1, geo.Band{}
	}
}

// moveTo makes a cell the current one, and reports whether the query reaches it.
func (q *query) moveTo(at square) bool {
	q.x, q.y = int64(int32(at.x<<q.size-q.box.West)), int64(at.y)<<q.size+southPole-int64(q.box.South)
	west, east, south, north := -q.x, int64(q.box.Width)-q.x, -q.y, height(q.box)-q.y
	if q.everyLongitude() {
		west, east = 0, math.MaxUint32
	}
	width, height := 1<<q.size+q.width, 1<<q.size+q.height
	local := func(steps int64) uint16 { return uint16(max(0, min(steps>>(q.size-cellBits), math.MaxUint16))) }
	q.west, q.east, q.south, q.north = local(west), local(east), local(south), local(north)
	return east >= 0 && north >= 0 && west < width && south < height && q.band.Meets(q.x, q.y, q.x+width, q.y+height)
}

func (q *query) bandMeets(b *bounds) bool {
	unit := (q.size - cellBits) & 63
	return q.band.Meets(q.x+int64(b.west)<<unit, q.y+int64(b.south)<<unit, q.x+(int64(b.east)+1)<<unit, q.y+(int64(b.north)+1)<<unit)
}
