package space

import "github.com/airpact/airpact/internal/geo"

const (
	finestBits = 18 // the finest cells are 2^18 of geo.Box's steps: 2.4 km from south to north
	// globe is the last grid. It has one cell and ignores longitude, for shapes over
	// 22° wide, which happens only round a pole.
	globe = (29-finestBits)/2 + 1
	// southPole makes latitudes count up from zero.
	southPole = -1 << 30
)

type grids [globe + 1]grid

type grid struct {
	cells         map[square]*cell // none is empty
	width, height int64            // of the largest items since the grid was last empty
}

// square is a cell's column and row.
type square struct{ x, y uint32 }

// visitor is told of each candidate, and reports whether to go on.
type visitor func(h Handle, volume int) bool

// sizeBits returns the logarithm of the width of a grid's cells.
func sizeBits(level int) uint { return uint(finestBits + 2*level) }

func height(box geo.Box) int64 { return int64(box.North) - int64(box.South) }

// locate returns volume i as an item, with no band, and where it belongs.
func locate(p *geo.Plan, i int, h Handle) (level int, at square, it item) {
	box := p.Box(i)
	for level < globe && max(int64(box.Width), height(box)) >= 1<<sizeBits(level) {
		level++
	}
	if level == globe {
		box.West, box.Width = 0, 0
	}
	size, south := sizeBits(level), int64(box.South)-southPole
	x, y, unit := int64(box.West)&(1<<size-1), south&(1<<size-1), size-cellBits
	start, end := p.Times(i)
	it = item{bounds: ranges(p, i, start, end), handle: h, volume: uint16(i)}
	it.west, it.east = uint16(x>>unit), uint16((x+int64(box.Width))>>unit)
	it.south, it.north = uint16(y>>unit), uint16((y+height(box))>>unit)
	return level, square{box.West >> size, uint32(south >> size)}, it
}

func (gs *grids) insert(p *geo.Plan, i int, h Handle) {
	level, at, it := locate(p, i, h)
	it.setBand(p.Band(i), sizeBits(level)-cellBits)
	g := &gs[level]
	c := g.cells[at]
	if c == nil {
		if g.cells == nil {
			g.cells = map[square]*cell{}
		}
		c = &cell{}
		g.cells[at] = c
	}
	g.width, g.height = max(g.width, int64(p.Box(i).Width)), max(g.height, height(p.Box(i)))
	c.insert(&it)
}

func (gs *grids) remove(p *geo.Plan, i int, h Handle) {
	level, at, it := locate(p, i, h)
	g := &gs[level]
	c := g.cells[at]
	if c.remove(&it); len(c.pages) == 0 {
		if delete(g.cells, at); len(g.cells) == 0 {
			*g = grid{}
		}
	}
}

func (gs *grids) search(p *geo.Plan, i int, start, end int64, visit visitor) {
	q := query{bounds: ranges(p, i, start, end), box: p.Box(i), band: p.Band(i)}
	for level := range gs {
		if len(gs[level].cells) == 0 {
			continue
		}
		q.size = sizeBits(level)
		if level == globe {
			q.box.Width, q.band = 1<<32-1, geo.Band{}
		}
		if !gs[level].search(&q, visit) {
			return
		}
	}
}

// search looks up each square that the query reaches or, if those are more, goes
// through the cells that exist. It reports whether the search should go on.
func (g *grid) search(q *query, visit visitor) bool {
	west, south := int64(q.box.West), int64(q.box.South)-southPole
	firstX, lastX := (west-g.width)>>q.size, (west+int64(q.box.Width))>>q.size
	firstY, lastY := max(0, south-g.height)>>q.size, (south+height(q.box))>>q.size
	if q.everyLongitude() || (lastX-firstX+1)*(lastY-firstY+1) > int64(len(g.cells)) {
		for at, c := range g.cells {
			if q.moveTo(at, g) && !c.search(q, visit) {
				return false
			}
		}
		return true
	}
	for y := firstY; y <= lastY; y++ {
		for x := firstX; x <= lastX; x++ {
			at := square{uint32(x<<q.size) >> q.size, uint32(y)} // wraps at the prime meridian
			if !q.moveTo(at, g) {
				continue
			}
			if c := g.cells[at]; c != nil && !c.search(q, visit) {
				return false
			}
		}
	}
	return true
}
