// This file says where the ground is. It is a range or it is unknown, and is never taken to be at one likely height.
//
// The only ground that is known exactly is the take-off that the route states, and that says nothing of any other place.
// Unknown ground is a doubt. So a flight that has yet to take off is refused, and a drone in the air holds all the sky beneath it.

package route

import (
	"cmp"
	"slices"

	"github.com/airpact/airpact/internal/rules/geo"
	"github.com/airpact/airpact/internal/rules/heights"
	"github.com/airpact/airpact/internal/rules/route/mission"
)

// LowestGroundM is beneath all the land and water on Earth, in metres above the ellipsoid. The shore of the Dead Sea is at about -420.
const LowestGroundM = -500

// samePadM allows for a ground station that keeps positions with seven digits in all. Any further off may be over the edge of a roof.
const samePadM = 2

func isSamePad(a, b geo.LngLat) bool { return geo.DistanceM(a, b) < samePadM }

func (p place) outline() *geo.Volume {
	return &geo.Volume{Center: p.at, RadiusM: min(p.radiusM, maxRadiusM)}
}

func (f *flight) knowsGround(under *geo.Volume) bool {
	_, known := f.level(mission.Ground, under)
	return known
}

// lacksGround reports whether the flight has wanted ground that is unknown.
func (f *flight) lacksGround() bool {
	return slices.ContainsFunc(f.doubts.Needs, func(n Need) bool { return n.Option == string(heights.NoGround) })
}

// groundAt returns the ground on which a mission may come down.
func (f *flight) groundAt(p place) span {
	if ground, known := f.level(mission.Ground, p.outline()); known {
		return ground
	}
	ground := f.homeAltitude()
	if f.isAtAHome(p) && p.radiusM <= samePadM { // An aeroplane may glide or circle out over other ground.
		return ground
	}
	f.doubts.ask(string(heights.NoGround), "the aircraft may come down away from home, where the ground is unknown; give its lowest and highest, in metres above sea level")
	if f.aloft {
		return ground.with(exactly(LowestGroundM))
	}
	return ground // The route is refused, and should be told of its doubt, and not that its landing is too large.
}

// landingGround is groundAt for a landing, where landing_elevation_m stands in for unknown ground. It says nothing of any other place.
func (f *flight) landingGround(p place) span {
	if f.request.LandingElevationM != nil && !f.knowsGround(p.outline()) {
		return f.homeAltitude()
	}
	return f.groundAt(p)
}

// isAtAHome reports whether the middle of a place is over the take-off.
func (f *flight) isAtAHome(p place) bool {
	home := f.homePosition()
	if !f.gaps.StartsAloft {
		home = cmp.Or(home, f.firstAt)
	}
	return home != nil && isSamePad(*home, p.at)
}

// isLinesTakeOff reports whether a position is that of the take-off from which a line's heights are measured.
func (f *flight) isLinesTakeOff(at geo.LngLat) bool {
	r, first := f.request, &f.mission.Items[0]
	if f.hasLeft || mission.Reference(r.Above) != mission.Takeoff || !isSamePad(*first.At, at) {
		return false
	}
	surface, heightM := f.asWritten(first, f.choiceM)
	switch {
	case r.takesOff():
		return true
	case surface != mission.Takeoff:
		return false
	case r.TakesOff != nil:
		return heightM == 0
	}
	return heightM >= 0 && heightM <= or(r.VerticalMarginM, DefaultVerticalMarginM)
}

// surfaceUnder returns what gives the ground beneath a place on a line, or false if nothing does.
func (f *flight) surfaceUnder(p place) (_ mission.Reference, known bool) {
	if f.isLinesTakeOff(p.at) {
		f.trustsTakeOff = true
		return mission.Takeoff, true
	}
	return mission.Ground, f.knowsGround(&geo.Volume{Center: p.at})
}

// lowestUnder returns the lowest altitude at which the aircraft may stand beneath a place on a line.
func (f *flight) lowestUnder(p place) float64 {
	switch surface, known := f.surfaceUnder(p); {
	case surface == mission.Takeoff:
		return f.homeAltitude().low
	case known:
		return f.neededLevel(surface, &geo.Volume{Center: p.at}).low
	}
	f.doubts.ask(string(heights.NoGround), "the line may take off or land where the ground is unknown; give its lowest and highest, in metres above sea level, "+
		"or for an end that is in the air, give takes_off=false or lands=false")
	return min(p.altitude.low, LowestGroundM)
}
