package detour

// This file draws the ways by which a drone may leave the closures that have come over it. The index decides which
// it may have (index/way_out.go), so these are only proposals: straight and level to just outside, or straight down.

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/golang/geo/r2"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
	"github.com/airpact/airpact/internal/rules/route"
)

const (
	exitHeadings = 32
	// mostExits is how many are proposed before a landing.
	mostExits = 16
	// An exit ends beyondM outside, which leaves room for its margin, and hovers there while its operator files the rest.
	beyondM, exitHoverS = 50, 120
	longestExitM        = 20_000
	// For a flight that was filed as volumes, the aircraft is taken to have these speeds.
	usualSpeedMS, usualDescentMS = 10.0, 1.5
	// unknownDropM is how far a landing goes down if the ground is unknown.
	unknownDropM = 150
	// The order takes time to reach the drone. So a way out keeps the old volumes that open within keptAhead, until keptFor has passed.
	keptAhead, keptFor = 15 * time.Second, time.Minute
)

// Caught is a drone inside some closures.
type Caught struct {
	At        geo.LngLat
	AltitudeM float64
	Now       time.Time
	// Plan is the flight's, and Route is what that was made from, or nil.
	Plan     *geo.Plan
	Route    *client.Route
	Closures []*geo.Plan
	Terrain  *heights.Terrain
}

// WayOut is a proposal. Its own Volumes are left empty.
type WayOut struct {
	client.WayOut
	Plan *geo.Plan
}

// WaysOut yields exits from the shortest on, and then a landing. It yields none for an aircraft that may be unable to hover.
// It finds no more exits once m is over.
func (c *Caught) WaysOut(m *geo.Meter) iter.Seq[*WayOut] {
	return func(yield func(*WayOut) bool) {
		bounds := route.Bounds{Hovers: true}
		if c.Route != nil {
			bounds = route.BoundsOf((*route.Request)(c.Route), c.Terrain)
		}
		if !bounds.Hovers {
			return
		}
		own := cmp.Or(c.Route, new(client.Route))
		site := heights.Site{Terrain: c.Terrain, Datum: client.Datum{
			GeoidM: own.GeoidM, TakeoffElevationM: own.TakeoffElevationM, GroundM: own.GroundM, GroundElevationM: own.GroundElevationM,
		}}
		chart, here := route.NewChart(c.At), []float64{c.At.Lng, c.At.Lat, c.AltitudeM}
		line := client.Route{
			Above: client.AboveEllipsoid, Depart: c.Now.Truncate(time.Second), TakesOff: new(false),
			SpeedMS: cmp.Or(own.SpeedMS, new(usualSpeedMS)), ClimbMS: cmp.Or(own.DescentMS, new(usualDescentMS)), DescentMS: own.DescentMS,
		}
		fences := fencesOf(bounds.Fences, chart)
		ends := slices.DeleteFunc(c.exitEnds(chart, m), func(end r2.Point) bool {
			return bounds.HasOddFence || !exitKeeps(fences, end) || !c.clearsGround(&site, &bounds, chart, end)
		})
		for _, end := range ends[:min(len(ends), mostExits)] {
			exit, at := line, chart.Position(end)
			exit.Waypoints, exit.Lands = [][]float64{here, {at.Lng, at.Lat, c.AltitudeM}}, new(false)
			exit.Stops = []client.Stop{{Waypoint: 1, HoverS: exitHoverS}}
			if way := c.fly(&exit, client.WayOut{Kind: client.WayExit, HoverS: exitHoverS, DistanceM: math.Round(end.Norm())}); way != nil && !yield(way) {
				return
			}
		}
		line.Waypoints, line.Lands, line.GroundM = [][]float64{here, here}, new(true), slices.Repeat([]float64{c.lowestGroundM(&site)}, 2)
		if way := c.fly(&line, client.WayOut{Kind: client.WayLanding}); way != nil {
			yield(way)
		}
	}
}

// exitEnds returns the first place on each heading that is well outside the closures, from the nearest on.
func (c *Caught) exitEnds(chart *route.Chart, m *geo.Meter) (ends []r2.Point) {
	now := c.Now.UnixMicro()
	there := geo.Extent{
		FloorM: c.AltitudeM - route.DefaultVerticalMarginM, CeilingM: c.AltitudeM + route.DefaultVerticalMarginM, Start: now, End: now + time.Hour.Microseconds(),
	}
	var shapes []*shape
	for _, closure := range c.Closures {
		for i := range closure.Len() {
			if closure.Extent(i).Meets(there) && m.Spend(obstacleWork) {
				v := closure.Volume(i)
				shapes = append(shapes, shapeOf(&v, chart))
				m.Spend(vertexWork * len(v.Polygon))
			}
		}
	}
	isClosed := func(at r2.Point) bool {
		p := probeOf(&route.Slice{A: at, B: at, ReachM: beyondM}, 0)
		return slices.ContainsFunc(shapes, func(sh *shape) bool {
			if !m.Spend(glanceWork) || !sh.box.meets(p.box) {
				return false
			}
			meets, steps := p.meets(sh)
			m.Spend(edgeWork * steps)
			return meets
		})
	}
	for heading := range exitHeadings {
		east, north := math.Sincos(2 * math.Pi * float64(heading) / exitHeadings)
		along, aheadM := r2.Point{X: east, Y: north}, float64(beyondM)
		for aheadM <= longestExitM && isClosed(along.Mul(aheadM)) {
			aheadM += 5 + aheadM/50
		}
		if aheadM <= longestExitM && !m.Over() {
			ends = append(ends, along.Mul(aheadM))
		}
	}
	slices.SortStableFunc(ends, func(a, b r2.Point) int { return cmp.Compare(a.Norm(), b.Norm()) })
	return ends
}

// exitKeeps reports whether the way to a place, and a hover there, keep a mission's fences. The way
// has no margin, since a drone that is caught close by a fence must still be able to fly away from it.
func exitKeeps(fences []fence, end r2.Point) bool {
	for _, f := range fences {
		for _, part := range []route.Slice{{B: end}, {A: end, B: end, ReachM: route.DefaultMarginM}} {
			if isKept, _ := f.isKeptBy(&part); !isKept {
				return false
			}
		}
	}
	return true
}

// clearsGround reports whether a level flight to a place is high enough over the ground. If that is
// unknown, it goes by the take-off's elevation, or else by the route's nearest pad, if there is either.
func (c *Caught) clearsGround(site *heights.Site, bounds *route.Bounds, chart *route.Chart, end r2.Point) bool {
	const stepM = 100
	steps := math.Ceil(end.Norm() / stepM)
	padM, hasPad := bounds.NearestPadM(c.At)
	for k := 0.5; k < steps; k++ {
		under := &geo.Volume{Center: chart.Position(end.Mul(k / steps)), RadiusM: stepM/2 + route.DefaultMarginM}
		level, lacking := site.Level(client.AboveGround, under)
		if lacking != "" {
			level, lacking = site.Level(client.AboveTakeoff, under)
		}
		if lacking != "" && hasPad {
			level.HighM, lacking = padM, ""
		}
		if lacking == "" && c.AltitudeM-level.HighM < route.LowestCruiseM {
			return false
		}
	}
	return true
}

// lowestGroundM returns how far down a landing may go.
func (c *Caught) lowestGroundM(site *heights.Site) float64 {
	if level, lacking := site.Level(client.AboveGround, &geo.Volume{Center: c.At, RadiusM: route.DefaultMarginM}); lacking == "" {
		return min(c.AltitudeM-1, level.LowM-level.ErrorM)
	}
	return c.AltitudeM - unknownDropM
}

// fly gives a way its waypoints and its plan. It returns nil if there can be no such plan.
func (c *Caught) fly(line *client.Route, way client.WayOut) *WayOut {
	flights, err := route.Fly((*route.Request)(line), nil)
	if err != nil {
		return nil
	}
	now := c.Now.UnixMicro()
	volumes := slices.DeleteFunc(c.Plan.Volumes(), func(v geo.Volume) bool { return v.End <= now || v.Start > now+keptAhead.Microseconds() })
	for i := range volumes {
		volumes[i].End = min(volumes[i].End, now+keptFor.Microseconds())
	}
	plan, err := geo.NewPlan(append(volumes, flights[0].Plan.Volumes()...))
	if err != nil {
		return nil
	}
	way.Waypoints, way.SpeedMS = slices.CompactFunc(line.Waypoints, slices.Equal), *line.SpeedMS
	return &WayOut{way, plan}
}
