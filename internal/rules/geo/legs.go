package geo

import (
	"cmp"
	"slices"
)

// A flight has left a region once a volume is wholly strayM outside it, or has
// its middle strayMiddleM outside. Less than that is flying along the border.
const (
	strayM       = 100
	strayMiddleM = 500
)

// Leg is a stretch of a flight in one region; "" is outside every region.
type Leg struct {
	Region     string
	Start, End int64
}

// stop is one volume on a flight's way.
type stop struct {
	volume int
	time   int64 // when the flight is taken to enter it
	middle vec
	region int // the one that holds middle
}

// Legs splits a plan by region. The legs are in time order, none is empty, and
// they cover the plan's span with no gap. A flight that follows a border keeps
// to one region; one that then leaves it changes where it last crossed.
func (r *Regions) Legs(p *Plan) []Leg {
	stops := r.stops(p)
	first, last := stops[0], stops[len(stops)-1]
	current := first.region
	legs := []Leg{{r.id(current), p.start, p.end}}
	enter := func(region int, time int64) {
		current = region
		if n := len(legs); time <= legs[n-1].Start {
			time, legs = legs[n-1].Start, legs[:n-1]
		}
		if n := len(legs); n > 0 {
			if legs[n-1].Region == r.id(region) {
				legs[n-1].End = p.end
				return
			}
			legs[n-1].End = time
		}
		legs = append(legs, Leg{r.id(region), time, p.end})
	}
	if len(stops) > 1 {
		if origin, ok := r.farEnd(p, first, stops[1:2], current); ok {
			enter(origin, p.start)
			enter(first.region, first.time+(stops[1].time-first.time)/2)
		}
	}
	crossed := first // the first of the latest run of stops in one region
	for k, s := range stops {
		if s.region != crossed.region {
			crossed = s
		}
		if s.region != current && r.hasLeft(current, p, s, k == len(stops)-1) {
			enter(s.region, crossed.time)
		}
	}
	if goal, ok := r.farEnd(p, last, stops[max(0, len(stops)-2):len(stops)-1], current); ok {
		enter(goal, last.time+(p.volumes[last.volume].end-last.time)/2)
	}
	return legs
}

// stops lists the volumes by start. Those that start together share out the time
// until the next start, in the order in which they were sent.
func (r *Regions) stops(p *Plan) []stop {
	stops := make([]stop, p.Len())
	for i := range stops {
		o := p.outline(i, new(room))
		middle := o.middle()
		if !r.version6 {
			middle = o.ownPointNear(middle)
		}
		stops[i] = stop{i, p.volumes[i].start, middle, r.holding(middle, p.Box(i))}
	}
	slices.SortStableFunc(stops, func(a, b stop) int { return cmp.Compare(a.time, b.time) })
	for rest := stops; len(rest) > 0; {
		start, end, n := rest[0].time, rest[0].time, 0
		for ; n < len(rest) && rest[n].time == start; n++ {
			end = max(end, p.volumes[rest[n].volume].end)
		}
		if n < len(rest) {
			end = min(end, rest[n].time)
		}
		for k := range n {
			rest[k].time += (end - start) / int64(n) * int64(k)
		}
		rest = rest[n:]
	}
	return stops
}

// ownPointNear returns p if the outline holds it, and otherwise the nearest corner. The mean of a
// bent corridor's corners lies off the corridor, perhaps in the very region that it goes round.
func (o *outline) ownPointNear(p vec) vec {
	if o.isCircle() || o.holds(p) {
		return p
	}
	return slices.MaxFunc(o.ring, func(a, b vec) int { return cmp.Compare(a.dot(p), b.dot(p)) })
}

// hasLeft reports whether a flight that was in a region is out of it at s, whose
// middle is elsewhere. Landing just over the border is leaving.
func (r *Regions) hasLeft(region int, p *Plan, s stop, landing bool) bool {
	box := p.Box(s.volume)
	if region == outside || !r.near(region, s.middle, box, strayMiddleM) {
		return true
	}
	if r.yields && r.isOverlaid(region, s, box) {
		return true
	}
	if landing {
		return !r.overlaps(region, p, s.volume)
	}
	return !r.anyOf(region, box.Grown(strayM+1), func(area *Plan) bool { return outlinesWithin(p, s.volume, area, 0, strayM) })
}

// isOverlaid reports whether s is where its own region lies over another, as a hub's polygon does over a rival's city.
func (r *Regions) isOverlaid(region int, s stop, box Box) bool {
	if r.version6 {
		return r.anyOf(s.region, box, func(area *Plan) bool { return area.kept[0].holdsAllWithin(s.middle, strayMiddleM) })
	}
	return r.near(region, s.middle, box, 0)
}

// farEnd finds where a flight begins or ends when its first or last volume, s,
// straddles a border: a region that a corner of s reaches, well clear of the
// current one, and that the volume beside s (if any) does not overlap.
func (r *Regions) farEnd(p *Plan, s stop, beside []stop, current int) (region int, ok bool) {
	if current == outside {
		return outside, false
	}
	ring := p.outline(s.volume, new(room)).ring
	for k := 0; k < len(ring); k += 1 + len(ring)/treeCorners {
		region = r.holding(ring[k], p.Box(s.volume))
		if region == current || region == outside || r.near(current, ring[k], p.Box(s.volume), strayM) {
			continue
		}
		if len(beside) == 0 || !r.overlaps(region, p, beside[0].volume) {
			return region, true
		}
	}
	return outside, false
}
