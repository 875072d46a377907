package registry

import (
	"math"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/standard/wire"
)

const (
	// marginM is how near an outline must be to match.
	marginM = 50
	// A probe has up to maxGroups rectangles, or maxProbes where some will not do.
	maxGroups, maxProbes = 32, 128

	degreesPerStep = 360.0 / (1 << 32)
	// A rectangle stands for a box of up to 2° by 2°, short of 85° of latitude.
	widestSteps, polarSteps = (1 << 32) / 180, (1 << 32) * 85 / 360
)

// extent is the least box, altitudes and times that hold a plan.
type extent struct {
	box              geo.Box
	floorM, ceilingM float64
	start, end       int64
}

func extentOf(p *geo.Plan) extent {
	x := reachOf(p)
	x.floorM, x.ceilingM = math.Inf(1), math.Inf(-1)
	for i := range p.Len() {
		floorM, ceilingM := p.Altitudes(i)
		x.floorM, x.ceilingM = min(x.floorM, floorM), max(x.ceilingM, ceilingM)
	}
	return x
}

func fromWire(x *wire.Extent) extent {
	box := geo.Box{West: x.GetWest(), Width: x.GetWidth(), South: x.GetSouth(), North: x.GetNorth()}
	return extent{box, x.GetFloorM(), x.GetCeilingM(), x.GetStart(), x.GetEnd()}
}

func (x extent) wire() *wire.Extent {
	return &wire.Extent{
		West: x.box.West, Width: x.box.Width, South: x.box.South, North: x.box.North,
		FloorM: x.floorM, CeilingM: x.ceilingM, Start: x.start, End: x.end,
	}
}

func (x extent) union(y extent) extent {
	return extent{x.box.Union(y.box), min(x.floorM, y.floorM), max(x.ceilingM, y.ceilingM), min(x.start, y.start), max(x.end, y.end)}
}

// stretch gives a volume the extent's altitudes and times.
func (x extent) stretch(v geo.Volume) geo.Volume {
	v.FloorM, v.CeilingM, v.Start, v.End = x.floorM, x.ceilingM, x.start, x.end
	return v
}

// envelopeOf returns a plan's envelope: its outlines, each with the altitudes and times of the whole.
// Standard searches match a standard reference by its envelope, and not by its exact volumes.
func envelopeOf(p *geo.Plan, x extent) (*geo.Plan, error) {
	if p.Len() == 1 {
		return p, nil
	}
	var volumes []geo.Volume
	for i := range p.Len() {
		if p.Leads(i) {
			volumes = append(volumes, x.stretch(p.Volume(i)))
		}
	}
	return geo.NewPlan(volumes)
}

// probe is the coarse shape with which a standard caller's volumes are matched:
// rectangles that hold its outlines with a margin, through all its altitudes and times.
type probe struct {
	extent
	areas []*geo.Plan
}

// newProbe returns the probe of a plan or an area.
func newProbe(p *geo.Plan) (*probe, error) {
	q := &probe{extent: extentOf(p)}
	size := (p.Len() + maxGroups - 1) / maxGroups
	var steps uint64
	for from := 0; from < p.Len(); from += size {
		steps += area(p.BoxAround(from, min(from+size, p.Len())))
	}
	if steps >= area(q.box) && fits(q.box) { // One rectangle is less to search.
		size = p.Len()
	}
	for from := 0; from < p.Len(); from += size {
		if err := q.cover(p, from, min(from+size, p.Len())); err != nil {
			return nil, err
		}
	}
	q.box = q.areas[0].Box(0)
	for _, a := range q.areas {
		q.box = q.box.Union(a.Box(0))
	}
	return q, nil
}

// area is in square steps, and stops growing for boxes that no rectangle stands for.
func area(b geo.Box) uint64 {
	return uint64(min(b.Width, widestSteps)) * uint64(min(int64(b.North)-int64(b.South), widestSteps))
}

func fits(b geo.Box) bool {
	return b.Width <= widestSteps && int64(b.North)-int64(b.South) <= widestSteps && max(b.North, -b.South) <= polarSteps
}

func (q *probe) cover(p *geo.Plan, from, to int) error {
	var v geo.Volume
	switch box := p.BoxAround(from, to); {
	case len(q.areas) == maxProbes:
		return &geo.FieldError{Field: "extents", Problem: "are too many for volumes so large, so scattered or so near a pole"}
	case fits(box):
		v.Polygon = rectangle(box.Grown(marginM))
	case to-from == 1:
		v = p.Volume(from)
	default:
		if err := q.cover(p, from, (from+to)/2); err != nil {
			return err
		}
		return q.cover(p, (from+to)/2, to)
	}
	a, err := geo.NewArea(q.stretch(v))
	q.areas = append(q.areas, a)
	return err
}

// rectangle returns a polygon that holds the box, although its edges bow towards the pole.
func rectangle(b geo.Box) []geo.LngLat {
	bow := int32(uint64(b.Width) * uint64(b.Width) >> 32) // in steps; more than an eighth of the width squared, in radians
	degrees := func(steps int32) float64 { return float64(steps) * degreesPerStep }
	west, east, south, north := degrees(int32(b.West)), degrees(int32(b.West+b.Width)), degrees(b.South-bow), degrees(b.North+bow)
	return []geo.LngLat{{Lng: west, Lat: south}, {Lng: east, Lat: south}, {Lng: east, Lat: north}, {Lng: west, Lat: north}}
}

// plan returns the probe as one plan, or nil if it has open altitudes or times.
func (q *probe) plan() *geo.Plan {
	volumes := make([]geo.Volume, len(q.areas))
	for i, a := range q.areas {
		volumes[i] = a.Volume(0)
	}
	p, _ := geo.NewPlan(volumes)
	return p
}

// meets reports whether the probe overlaps any volume of p.
func (q *probe) meets(p *geo.Plan) bool {
	if start, end := p.Span(); end <= q.start || q.end <= start {
		return false
	}
	for i := range p.Len() {
		if !q.box.Meets(p.Box(i)) {
			continue
		}
		for _, a := range q.areas {
			if geo.Overlap(a, 0, p, i) {
				return true
			}
		}
	}
	return false
}
