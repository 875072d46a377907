package detour

// This file draws the ways by which a drone may leave the closures that have come over it. The index decides which
// it may have (index/way_out.go), so these are only proposals: straight and level to just outside, or straight down.
//
// A way out is the granted route with another path. It has that route's speeds and margins, or says which it breaks.
// A flight with no route has told nothing of its speed or its ground, so it can only be sent straight down.

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/airpact/airpact/client"
	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
	"github.com/airpact/airpact/internal/rules/route"
)

const (
	// An exit hovers for exitHoverS while its operator files the rest.
	exitHoverS = 120
	// usualDescentMS is the autopilots' default, for a flight that has given no rate.
	usualDescentMS = 1.5
	// The order takes time to reach the drone. So a way out keeps the old volumes that open within keptAhead, for keptFor or until the drone is back.
	keptAhead, keptFor = 15 * time.Second, time.Minute
	// A closure has room for margins of roomyMarginM and roomyVerticalM, and for a landing that takes roomyLanding, wherever the drone is in it.
	roomyMarginM, roomyVerticalM, roomyLanding = 45, 30, 175 * time.Second
)

// Caught is a drone inside some closures.
type Caught struct {
	At        geo.LngLat
	AltitudeM float64
	Now       time.Time
	Plan      *geo.Plan
	// Route is the last that the flight was granted, or nil. LeftItsGround says that it has since had a plan that may be over other ground.
	Route         *client.Route
	LeftItsGround bool
	Closures      []*geo.Plan
	Terrain       *heights.Terrain
}

// WayOut is a proposal. Its own Volumes are left empty.
type WayOut struct {
	client.WayOut
	Plan *geo.Plan
}

// WaysOut yields exits from the best on, and then landings. It yields none for a route whose aircraft may be unable to hover.
// It finds no more exits once m is over.
func (c *Caught) WaysOut(m *geo.Meter) iter.Seq[*WayOut] {
	return func(yield func(*WayOut) bool) {
		s := c.newEscape()
		if !s.bounds.Hovers || !s.propose(m, yield) {
			return
		}
		if s.narrow() {
			s.propose(m, yield)
		}
	}
}

// escape is the search for a way out with one set of margins.
type escape struct {
	*Caught
	bounds route.Bounds
	site   heights.Site
	chart  *route.Chart
	habits
	// line has the granted route's options, and no path. Its margins are all given.
	line client.Route
	// breaks is what line has given up.
	breaks []string
}

func (c *Caught) newEscape() *escape {
	s, own := &escape{Caught: c, bounds: route.Bounds{Hovers: true, SlowsAtM: math.Inf(-1)}, chart: route.NewChart(c.At)}, cmp.Or(c.Route, new(client.Route))
	if c.Route != nil {
		s.bounds = route.BoundsOf((*route.Request)(own), c.Terrain)
	}
	if s.site.Terrain = c.Terrain; !c.LeftItsGround {
		s.site.Datum = client.Datum{GeoidM: own.GeoidM, GroundM: own.GroundM, GroundElevationM: own.GroundElevationM}
	}
	s.line = client.Route{
		Above: client.AboveEllipsoid, Depart: c.Now.Truncate(time.Second), TakesOff: new(false),
		ClimbMS: cmp.Or(own.ClimbMS, new(usualDescentMS)), DescentMS: own.DescentMS, SpeedTolerance: own.SpeedTolerance,
		MarginM: cmp.Or(own.MarginM, new(route.DefaultMarginM)), VerticalMarginM: cmp.Or(own.VerticalMarginM, new(route.DefaultVerticalMarginM)),
		// The drone flies on until the order reaches it, and must then come back.
		TimeMarginS: new(max(route.DefaultTimeMarginS, *cmp.Or(own.TimeMarginS, new(0.0)))),
	}
	if s.habits = s.habitsHere(); s.speedMS > 0 {
		s.line.SpeedMS = &s.speedMS
	}
	return s
}

// narrow cuts margins for which a closure may have no room, and reports whether there were any.
func (s *escape) narrow() bool {
	for margin, most := range map[**float64]float64{
		&s.line.MarginM: roomyMarginM, &s.line.VerticalMarginM: roomyVerticalM, &s.line.TimeMarginS: route.DefaultTimeMarginS,
	} {
		if **margin > most {
			*margin, s.breaks = &most, []string{client.BreaksMargins}
		}
	}
	return s.breaks != nil
}

// propose returns false once yield has.
func (s *escape) propose(m *geo.Meter, yield func(*WayOut) bool) bool {
	for _, end := range s.exitEnds(m) {
		if way := s.exitTo(end); way != nil && !yield(way) {
			return false
		}
	}
	return !slices.ContainsFunc(s.landings(), func(way *WayOut) bool { return way != nil && !yield(way) })
}

func (s *escape) waypoint(at geo.LngLat) []float64 {
	return []float64{at.Lng, at.Lat, math.Round(100*s.AltitudeM) / 100}
}

func (s *escape) exitTo(end exitEnd) *WayOut {
	line := s.line
	line.Waypoints, line.Lands = [][]float64{s.waypoint(s.At), s.waypoint(s.chart.Position(end.Point))}, new(false)
	line.Stops = []client.Stop{{Waypoint: 1, HoverS: exitHoverS}}
	way := client.WayOut{Kind: client.WayExit, Waypoints: line.Waypoints, HoverS: exitHoverS, DistanceM: math.Round(end.Norm())}
	if !end.isOnRoute {
		way.Breaks = []string{client.BreaksFence}
	}
	return s.offer(way, s.volumesOf(&line))
}

// landings returns one that has the time to reach the lowest ground, and if that is too long for a closure, one that must hurry.
// Where the ground is unknown, both hold all the sky beneath the drone.
func (s *escape) landings() []*WayOut {
	line, here := s.line, s.waypoint(s.At)
	line.Waypoints, line.Lands = [][]float64{here, here}, new(true)
	if ground, isKnown := s.groundUnder(&geo.Volume{Center: s.At, RadiusM: max(1, *line.MarginM)}); isKnown {
		line.GroundM = []float64{min(here[2]-1, ground.LowM-ground.ErrorM), min(here[2]-1, ground.HighM+ground.ErrorM)}
	}
	way, volumes := client.WayOut{Kind: client.WayLanding, Waypoints: [][]float64{here}}, s.volumesOf(&line)
	s.allowForCrawl(&line, volumes)
	ways, limit := []*WayOut{s.offer(way, volumes)}, line.Depart.Add(roomyLanding).UnixMicro()
	if !slices.ContainsFunc(volumes, func(v geo.Volume) bool { return v.End > limit }) {
		return ways
	}
	for i := range volumes {
		volumes[i].Start, volumes[i].End = volumes[0].Start, limit
	}
	way.Breaks = []string{client.BreaksDescent}
	return append(ways, s.offer(way, volumes))
}

func (s *escape) groundUnder(outline *geo.Volume) (_ heights.Level, isKnown bool) {
	ground, lacking := s.site.Level(client.AboveGround, outline)
	return ground, lacking == ""
}

// volumesOf returns none if a line cannot be flown.
func (s *escape) volumesOf(line *client.Route) []geo.Volume {
	flights, err := route.FlyAloft((*route.Request)(line), nil)
	if err != nil {
		return nil
	}
	volumes, laterS := flights[0].Plan.Volumes(), max(0, s.wayBackS()-*line.TimeMarginS)
	for i := range volumes {
		volumes[i].FloorM = max(geo.MinAltitudeM, volumes[i].FloorM-s.hangsM)
		volumes[i].End += wholeSeconds(laterS)
	}
	return volumes
}

// offer gives a way its plan, which has some volumes of its own. It returns nil if there can be no such plan.
func (s *escape) offer(way client.WayOut, own []geo.Volume) *WayOut {
	now := s.Now.UnixMicro()
	volumes := slices.DeleteFunc(s.Plan.Volumes(), func(v geo.Volume) bool { return v.End <= now || v.Start > now+keptAhead.Microseconds() })
	for i := range volumes {
		volumes[i].End = min(volumes[i].End, now+max(keptFor.Microseconds(), wholeSeconds(s.wayBackS())))
	}
	plan, err := geo.NewPlan(append(volumes, own...))
	if err != nil || own == nil {
		return nil
	}
	way.SpeedMS, way.MarginM, way.VerticalMarginM = s.speedMS, *s.line.MarginM, *s.line.VerticalMarginM
	way.Until, way.Breaks = untilOf(plan), slices.Concat(way.Breaks, s.breaks)
	return &WayOut{way, plan}
}
