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
	level         int
	width, height int64 // of the largest items since the grid was last empty
}

// square is a cell's column and row.
type square struct{ x, y uint32 }

// sizeBits returns the logarithm of the width of a grid's cells.
func sizeBits(level int) uint { return uint(finestBits + 2*level) }

func height(box geo.Box) int64 { return int64(box.North) - int64(box.South) }

// reach returns a box that holds every item of a cell.
func (g *grid) reach(at square) geo.Box {
	size := sizeBits(g.level)
	south := int64(at.y)<<size + southPole
	return geo.Box{West: at.x << size, Width: uint32(1<<size + g.width), South: int32(south), North: int32(min(south+1<<size+g.height, -southPole))}
}

// located is a volume as an item, and where it belongs.
type located struct {
	item
	level int
	at    square
}

// locate leaves out the item's band.
func locate(p *geo.Plan, i int, h Handle) located {
	level := 0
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
	it := item{bounds: ranges(p, i, start, end), handle: h, volume: uint16(i)}
	it.west, it.east = uint16(x>>unit), uint16((x+int64(box.Width))>>unit)
	it.south, it.north = uint16(y>>unit), uint16((y+height(box))>>unit)
	return located{it, level, square{box.West >> size, uint32(south >> size)}}
}

// change calls do for a batch of p's volumes, having read ahead the pages that they belong in.
func (gs *grids) change(p *geo.Plan, from, count int, h Handle, do func(*grids, *geo.Plan, located)) {
	var places [batch]located
	var homes [batch]*located
	var cells [batch]*cell
	var pages [batch]*page
	some, n := places[:count], 0
	for k := range some {
		some[k] = locate(p, from+k, h)
		if l := &some[k]; k == 0 || l.at != some[k-1].at {
			if c := gs[l.level].cells[l.at]; c != nil {
				cells[n], homes[n] = c, l
				n++
			}
		}
	}
	readKeys(cells[:n])
	for k, c := range cells[:n] {
		pages[k] = &c.pages[c.find(homes[k].key())]
	}
	readPages(pages[:n])
	readItems(pages[:n])
	for _, l := range some {
		do(gs, p, l)
	}
}

func (gs *grids) insert(p *geo.Plan, l located) {
	g, box := &gs[l.level], p.Box(int(l.volume))
	l.setBand(p.Band(int(l.volume)), sizeBits(l.level)-cellBits)
	c := g.cells[l.at]
	if c == nil {
		if g.cells == nil {
			g.cells, g.level = map[square]*cell{}, l.level
		}
		c = &cell{}
		g.cells[l.at] = c
	}
	g.width, g.height = max(g.width, int64(box.Width)), max(g.height, height(box))
	c.insert(&l.item)
}

func (gs *grids) remove(_ *geo.Plan, l located) {
	g := &gs[l.level]
	c := g.cells[l.at]
	if c.remove(&l.item); len(c.pages) == 0 {
		if delete(g.cells, l.at); len(g.cells) == 0 {
			*g = grid{}
		}
	}
}

func (gs *grids) search(s *search, r run, to receiver) {
	for level := range gs {
		if g := &gs[level]; len(g.cells) > 0 && !s.stopped {
			r.enter(g)
			g.search(s, &r, to)
		}
	}
}

// search looks up each square that the run reaches or, if those are more, goes
// through the cells that exist.
func (g *grid) search(s *search, q *run, to receiver) {
	west, south := int64(q.box.West), int64(q.box.South)-southPole
	firstX, lastX := (west-g.width)>>q.size, (west+int64(q.box.Width))>>q.size
	firstY, lastY := max(0, south-g.height)>>q.size, (south+height(q.box))>>q.size
	if q.everyLongitude() || (lastX-firstX+1)*(lastY-firstY+1) > int64(len(g.cells)) {
		for at, c := range g.cells {
			if s.stopped {
				return
			} else if q.moveTo(at, g) {
				s.add(probe{*q, c, g, at}, to)
			}
		}
		return
	}
	for y := firstY; y <= lastY && !s.stopped; y++ {
		for x := firstX; x <= lastX; x++ {
			at := square{uint32(x<<q.size) >> q.size, uint32(y)} // wraps at the prime meridian
			if !q.moveTo(at, g) {
				continue
			}
			if c := g.cells[at]; c != nil {
				s.add(probe{*q, c, g, at}, to)
			}
		}
	}
}
