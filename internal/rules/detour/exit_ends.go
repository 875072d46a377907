package detour

// This file finds the places to which an exit may lead.
//
// Only the route's own path is known to be clear of unknown ground, and to lie inside the fence that its mission was given.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/golang/geo/r2"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/route"
)

const (
	exitHeadings = 32
	// mostExits is how many are proposed before a landing, and mostAlong how many headings are taken from the route.
	mostExits, mostAlong = 16, 8
	// An exit ends at least leastBeyondM outside.
	leastBeyondM, longestExitM = 50, 20_000
)

// exitEnd is where an exit hovers, on a chart that has the drone at its origin.
type exitEnd struct {
	r2.Point
	isOnRoute bool
}

// exitEnds returns those that are safe, from the best on. A flight that has given no speed has none.
func (s *escape) exitEnds(m *geo.Meter) (ends []exitEnd) {
	if s.line.SpeedMS == nil || s.bounds.HasOddFence {
		return nil
	}
	isClosed, fences, tracks := s.closedTest(m), fencesOf(s.bounds.Fences, s.chart), s.tracks()
	var headings []r2.Point
	for _, t := range tracks[:min(len(tracks), mostAlong)] {
		headings = append(headings, t.to.Normalize())
	}
	for k := range exitHeadings {
		east, north := math.Sincos(2 * math.Pi * float64(k) / exitHeadings)
		headings = append(headings, r2.Point{X: east, Y: north})
	}
	for _, along := range headings {
		aheadM := float64(leastBeyondM)
		for aheadM <= longestExitM && isClosed(along.Mul(aheadM)) {
			aheadM += 5 + aheadM/50
		}
		end := along.Mul(aheadM)
		if aheadM > longestExitM || m.Over() || !s.keeps(fences, end) {
			continue
		}
		routeM, isOnRoute := s.routeTopTo(tracks, end)
		if s.clearsGround(end, isOnRoute && s.AltitudeM >= routeM-*s.line.VerticalMarginM) {
			ends = append(ends, exitEnd{end, isOnRoute})
		}
	}
	cost := func(end exitEnd) float64 {
		if s.bounds.IsForMAVLink && !end.isOnRoute {
			return longestExitM + end.Norm()
		}
		return end.Norm()
	}
	slices.SortStableFunc(ends, func(a, b exitEnd) int { return cmp.Compare(cost(a), cost(b)) })
	return ends[:min(len(ends), mostExits)]
}

// closedTest returns a test of whether a hover, with its margin, would be in a closure.
func (s *escape) closedTest(m *geo.Meter) func(r2.Point) bool {
	now, verticalM := s.Now.UnixMicro(), *s.line.VerticalMarginM
	there := geo.Extent{FloorM: s.AltitudeM - s.hangsM - verticalM, CeilingM: s.AltitudeM + verticalM, Start: now, End: now + time.Hour.Microseconds()}
	var shapes []*shape
	for _, closure := range s.Closures {
		for i := range closure.Len() {
			if closure.Extent(i).Meets(there) && m.Spend(obstacleWork) {
				v := closure.Volume(i)
				shapes = append(shapes, shapeOf(&v, s.chart))
				m.Spend(vertexWork * len(v.Polygon))
			}
		}
	}
	beyondM := max(leastBeyondM, 1.5**s.line.MarginM+5) // A volume's corners reach further than its margin.
	return func(at r2.Point) bool {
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
}

// track is a stretch of the route on the chart, taken in one direction.
type track struct {
	from, to   r2.Point
	fromM, toM float64
}

// abreastOf returns how far a place is from the track, and how high the route is there.
func (t track) abreastOf(at r2.Point) (offM, altitudeM float64) {
	along := t.to.Sub(t.from)
	share := max(0, min(1, at.Sub(t.from).Dot(along)/along.Dot(along)))
	return distance(at, t.from.Add(along.Mul(share))), t.fromM + share*(t.toM-t.fromM)
}

// tracks returns the stretches that the drone is on, in each direction that leads far enough for an exit.
func (s *escape) tracks() (tracks []track) {
	for _, stretch := range s.bounds.Stretches {
		from, to := s.chart.Point(stretch.From), s.chart.Point(stretch.To)
		for _, t := range []track{{from, to, stretch.FromM, stretch.ToM}, {to, from, stretch.ToM, stretch.FromM}} {
			if offM, _ := t.abreastOf(r2.Point{}); offM <= *s.line.MarginM && t.to.Norm() >= leastBeyondM && !slices.Contains(tracks, t) {
				tracks = append(tracks, t)
			}
		}
	}
	return tracks
}

// routeTopTo reports whether the way to a place follows the route, and if so, how high the route has flown it.
// A route that goes out and back at two heights has shown the lower to be safe.
func (s *escape) routeTopTo(tracks []track, end r2.Point) (topM float64, isOnRoute bool) {
	topM = math.Inf(1)
	for _, t := range tracks {
		const onTrackM = 1
		startOffM, startM := t.abreastOf(r2.Point{})
		if endOffM, endM := t.abreastOf(end); endOffM <= max(startOffM, onTrackM) {
			topM, isOnRoute = min(topM, max(startM, endM)), true
		}
	}
	return topM, isOnRoute
}

// keeps reports whether the way to a place, and a hover there, keep a mission's fences. The way
// has no margin, since a drone that is caught close by a fence must still be able to fly away from it.
func (s *escape) keeps(fences []fence, end r2.Point) bool {
	for _, f := range fences {
		for _, part := range []route.Slice{{B: end}, {A: end, B: end, ReachM: *s.line.MarginM}} {
			if isKept, _ := f.isKeptBy(&part); !isKept {
				return false
			}
		}
	}
	return true
}

// clearsGround reports whether a level flight to a place is high enough over the ground.
// It may cross unknown ground only if the route does, at no greater height.
func (s *escape) clearsGround(end r2.Point, isAsTheRouteFlies bool) bool {
	const stepM = 100
	steps := math.Ceil(end.Norm() / stepM)
	for k := 0.5; k < steps; k++ {
		ground, isKnown := s.groundUnder(&geo.Volume{Center: s.chart.Position(end.Mul(k / steps)), RadiusM: stepM/2 + *s.line.MarginM})
		if isKnown && s.AltitudeM-ground.HighM < route.LowestCruiseM || !isKnown && !isAsTheRouteFlies {
			return false
		}
	}
	return true
}
