package check

// This file cuts the ground into shares, one for each load machine to judge.

import (
	"cmp"
	"math"
	"slices"
)

// surveyPoints is about how many of its plans a survey places.
const surveyPoints = 2000

// ground is a range of longitudes and one of latitudes, in degrees.
type ground struct{ Least, Most [2]float64 }

var everywhere = ground{[2]float64{math.Inf(-1), math.Inf(-1)}, [2]float64{math.Inf(1), math.Inf(1)}}

// groundOf holds a volume's outline.
func groundOf(v *volume) ground {
	const metresPerDegree = 110_000 // or more, going north
	g := ground{everywhere.Most, everywhere.Least}
	for i, degrees := range v.Outline {
		g.Least[i%2], g.Most[i%2] = min(g.Least[i%2], degrees), max(g.Most[i%2], degrees)
	}
	width := g.Most[0] - g.Least[0]
	north := 1e-5 + v.RadiusM/metresPerDegree + width*width/50 // An edge bulges towards the pole.
	east := north / math.Cos(min(90, north+max(-g.Least[1], g.Most[1]))*math.Pi/180)
	g = g.widened([2]float64{east, north})
	if len(v.Outline) == 0 || width > 180 || max(-g.Least[0], g.Most[0]) > 180 {
		return ground{[2]float64{-180, -90}, [2]float64{180, 90}}
	}
	return g
}

func (g ground) widened(by [2]float64) ground {
	return ground{[2]float64{g.Least[0] - by[0], g.Least[1] - by[1]}, [2]float64{g.Most[0] + by[0], g.Most[1] + by[1]}}
}

func (g ground) middle() [2]float64 {
	return [2]float64{(g.Least[0] + g.Most[0]) / 2, (g.Least[1] + g.Most[1]) / 2}
}

func (g ground) meets(other ground) bool {
	along := func(axis int) bool { return g.Least[axis] <= other.Most[axis] && other.Least[axis] <= g.Most[axis] }
	return along(0) && along(1)
}

// holds says whether an area's middle is in g. It is so for exactly one share.
func (g ground) holds(area *volume) bool {
	middle := groundOf(area).middle()
	along := func(axis int) bool { return g.Least[axis] <= middle[axis] && middle[axis] < g.Most[axis] }
	return along(0) && along(1)
}

// Survey is what a Cut needs to know of one load machine's history.
type Survey struct {
	Points [][2]float64 // where some of its plans start
	// Reach is how far the area of any query or subscription extends from its middle, east and north, in degrees.
	Reach [2]float64
	// Resumed has the cursors that its streams began from.
	Resumed []uint64
}

// Survey surveys the history.
func (h *History) Survey() (s Survey) {
	for i := 0; i < len(h.data.Calls); i += 1 + len(h.data.Calls)/surveyPoints {
		if a := h.data.Calls[i].Ask; a != nil && len(a.Plan.Volumes) > 0 {
			s.Points = append(s.Points, groundOf(&a.Plan.Volumes[0]).middle())
		}
	}
	reach := func(area *volume) {
		g := groundOf(area)
		s.Reach = [2]float64{max(s.Reach[0], (g.Most[0]-g.Least[0])/2), max(s.Reach[1], (g.Most[1]-g.Least[1])/2)}
	}
	for _, chunk := range h.data.Queries {
		eachQuery(chunk, func(q *query) { reach(&q.area) })
	}
	for _, w := range h.data.Watches {
		if w.Area != nil {
			reach(w.Area)
		}
	}
	for _, c := range h.data.Streams {
		if c.After != 0 {
			s.Resumed = append(s.Resumed, c.After)
		}
	}
	return s
}

// Cut is a share of the ground for each load machine.
type Cut struct {
	shares  []ground
	reach   [2]float64
	resumed map[uint64]bool
}

// NewCut makes a share for each survey, with about as many plans as any other. The same surveys give the same cut.
func NewCut(surveys []Survey) *Cut {
	c := &Cut{resumed: map[uint64]bool{}}
	var points [][2]float64
	for _, s := range surveys {
		points, c.reach = append(points, s.Points...), [2]float64{max(c.reach[0], s.Reach[0]), max(c.reach[1], s.Reach[1])}
		for _, cursor := range s.Resumed {
			c.resumed[cursor] = true
		}
	}
	c.shares = halve(everywhere, points, len(surveys))
	return c
}

// halve cuts across the longer side of the points' range, again and again.
func halve(g ground, points [][2]float64, shares int) []ground {
	if shares == 1 {
		return []ground{g}
	}
	if len(points) == 0 {
		return append(make([]ground, shares-1), g) // The others hold nothing.
	}
	var spread [2]float64
	for axis := range spread {
		along := func(a, b [2]float64) int { return cmp.Compare(a[axis], b[axis]) }
		spread[axis] = slices.MaxFunc(points, along)[axis] - slices.MinFunc(points, along)[axis]
	}
	axis := slices.Index(spread[:], max(spread[0], spread[1]))
	slices.SortStableFunc(points, func(a, b [2]float64) int { return cmp.Compare(a[axis], b[axis]) })
	at, low, high := len(points)*(shares/2)/shares, g, g
	low.Most[axis], high.Least[axis] = points[at][axis], points[at][axis]
	return append(halve(low, points[:at], shares/2), halve(high, points[at:], shares-shares/2)...)
}

// holding returns the number of the share that judges an area.
func (c *Cut) holding(area *volume) int {
	return max(0, slices.IndexFunc(c.shares, func(g ground) bool { return g.holds(area) }))
}

// mark marks each share that has a volume in it, or may have an area that overlaps the volume.
func (c *Cut) mark(shares []bool, v *volume) {
	near := groundOf(v).widened(c.reach)
	for i, g := range c.shares {
		shares[i] = shares[i] || g.meets(near)
	}
}
